package almanac.engine.history;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Claims;
import almanac.engine.core.ErrorCode;
import almanac.engine.node.Node;
import almanac.format.keyed.Records;
import almanac.format.snapshot.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes a table a slice at a time. It reads ahead only while its reader keeps up, and there is room. */
public final class Export {
    private static final int MOST_SLICES = 5;
    /** A reader that takes this long over a slice gains nothing from more being ready. */
    private static final long SLOW_MILLIS = 200;
    /** A slice is held as it is stored, as rows, and as text. */
    private static final int COPIES = 3;

    private static final long PIN_CHECK_MILLIS = 5000;

    private final Node node;
    private final Table table;
    private final Charge charge;
    private final long sliceCost;

    /** Charges for the first slice. */
    public Export(Node node, Table table, Charge charge) {
        this.node = node;
        this.table = table;
        this.charge = charge;
        sliceCost = COPIES * Math.min(table.stack().recordBytes(), node.sizes().sliceBytes());
        charge.awaitInTurn(sliceCost);
    }

    public void write(TableScan scan, Claims.Held pin, Reads.Output output) {
        output.begin(table.version(), table.schema());
        Deque<CompletableFuture<byte[]>> ahead = new ArrayDeque<>();
        int depth = 1;
        while (scan.hasNext() || !ahead.isEmpty()) {
            while (scan.hasNext() && ahead.size() < depth) {
                ahead.add(scan.next(rows -> format(rows, output)));
            }

            CompletableFuture<?> written = output.write(node.await(ahead.remove()));
            boolean isSlow = !node.scheduler().awaitDone(written, SLOW_MILLIS);
            do {
                require(pin);
            } while (!node.scheduler().awaitDone(written, PIN_CHECK_MILLIS));
            node.await(written);
            if (isSlow && depth > 1) {
                depth--;
                charge.giveBack(sliceCost);
            } else if (!isSlow && depth < MOST_SLICES && charge.tryAdd(sliceCost)) {
                depth++;
            }
        }
    }

    /** A purge closes the pin, and the scan would keep its rows on this node's disk for as long as the reader likes. */
    private void require(Claims.Held pin) {
        if (!node.catalog().holds(pin.guard())) {
            throw ErrorCode.UNAVAILABLE.because("The export was cut off by a purge or a fault. Try again.");
        }
    }

    private byte[] format(Records rows, Reads.Output output) {
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> cells = new ArrayList<>();
        while (rows.next()) {
            keys.add(rows.key());
            cells.add(rows.value());
        }
        return output.format(table.schema(), keys, cells);
    }
}
