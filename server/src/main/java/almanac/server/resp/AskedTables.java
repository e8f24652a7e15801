package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.TableName;
import almanac.format.cells.KeyHash;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Finds tables by the bytes of their names, with no parsing and no allocation for the busy ones. One for each loop. */
final class AskedTables {
    private static final int SLOT_BITS = 13;

    /** Longer than any name. */
    private static final int MOST_BYTES = 260;

    private final RespMetrics metrics;
    private final KeyHash hash = new KeyHash(ThreadLocalRandom.current().nextLong());
    private final @Nullable AskedTable[] slots = new AskedTable[1 << SLOT_BITS];
    private int lastSlot;

    AskedTables(RespMetrics metrics) {
        this.metrics = metrics;
    }

    AskedTable named(byte[] bytes, int from, int length) {
        int to = from + Math.min(length, MOST_BYTES);
        AskedTable table = slots[lastSlot];
        if (table != null && table.spelling.length == to - from && Bytes.areAt(table.spelling, bytes, from)) {
            return table;
        }
        lastSlot = slotOf(bytes, from, to - from);
        table = slots[lastSlot];
        if (table == null || !Arrays.equals(bytes, from, to, table.spelling, 0, table.spelling.length)) {
            table = parse(Arrays.copyOfRange(bytes, from, to));
            slots[lastSlot] = table;
        }
        return table;
    }

    /** The table of {@code tenant/table:key}, or null if the key isn't of that shape. */
    @Nullable
    AskedTable startOf(byte[] bytes, int from, int length) {
        AskedTable last = slots[lastSlot];
        if (last != null && last.starts(bytes, from, length)) {
            return last;
        }
        boolean hasSlash = false;
        for (int at = from; at < from + length; at++) {
            if (bytes[at] == ':' && hasSlash) {
                return named(bytes, from, at - from);
            }
            hasSlash |= bytes[at] == '/';
        }
        return null;
    }

    /** Its tenant may have been made or deleted since the table was first asked for. */
    void renewTally(AskedTable table) {
        if (table.tally.isNobodys && table.name != null) {
            table.tally = metrics.tallyOf(table.name.tenant());
        }
    }

    /** For a missing table. Those are so many that parsing a name again is quicker than fetching it from memory. */
    void forget(AskedTable table) {
        slots[slotOf(table.spelling, 0, table.spelling.length)] = null;
    }

    private int slotOf(byte[] bytes, int from, int length) {
        return KeyHash.partition(hash.of(bytes, from, length), SLOT_BITS);
    }

    private AskedTable parse(byte[] spelling) {
        try {
            TableName name = TableName.parse(new String(spelling, UTF_8));
            return new AskedTable(spelling, name, metrics.tallyOf(name.tenant()));
        } catch (AlmanacException _) {
            return new AskedTable(spelling, null, metrics.strangers());
        }
    }
}
