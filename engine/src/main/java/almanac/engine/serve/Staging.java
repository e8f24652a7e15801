package almanac.engine.serve;

import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.cluster.Call;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.PointerStore;
import almanac.engine.task.Signal;
import almanac.format.Address;
import almanac.format.FileRef;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Has a table's copies fetch large files before the swap that brings them in. It is only a prefetch: a copy that misses
 * it fetches the files afterwards, so nothing waits long for one that is down or stuck.
 */
public final class Staging {
    private static final long STALL_MILLIS = 10_000;
    private static final long DEADLINE_MILLIS = 30_000;
    /** The deadline allows for a copy that fetches at least this fast. */
    private static final long BYTES_PER_MILLI = 20_000;

    /** Asks a serving node to fetch a file, and to keep it until the record that guards it is gone. */
    @JsonTypeName("stage")
    public record Stage(TableName table, PointerStore.Condition guard, FileRef file, MappedFiles.Route route)
            implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    private final Node node;
    private final TableName table;
    private final PointerStore.Condition guard;
    private final Set<FileRef> sent = new HashSet<>();
    private final Spread spread;
    private final Signal ended = new Signal();
    private long bytes;

    public Staging(Node node, TableName table, PointerStore.Condition guard) {
        this.node = node;
        this.table = table;
        this.guard = guard;
        this.spread = new Spread(node.members()::isLive);
    }

    public void add(List<FileRef> files) {
        for (FileRef file : files) {
            if (file.address() instanceof Address.Stored && sent.add(file)) {
                bytes += file.length();
                spread.add(file, node.placement(table).holders());
            }
        }
        dispatch();
    }

    /** Waits for the copies that are making progress, up to a deadline that holds whatever they do. */
    public void await() {
        long deadline = node.nowMillis() + DEADLINE_MILLIS + bytes / BYTES_PER_MILLI;
        BooleanSupplier over = () -> !spread.isProgressingSince(node.nowMillis() - STALL_MILLIS);
        while (!ended.awaitUntil(node.scheduler(), over, 100) && node.nowMillis() < deadline) {
            dispatch();
        }
        spread.giveUp();
    }

    /** As {@link #await}, but only if the copies are passing files on, which needs this node for each. */
    public void awaitPassingOn() {
        if (node.placement(table).holders().size() > Spread.FEW_COPIES) {
            await();
        }
    }

    private void dispatch() {
        for (Spread.Fetch fetch : spread.next(node.nowMillis())) {
            Stage stage = new Stage(table, guard, fetch.piece().file, fetch.route());
            CompletableFuture<Boolean> reply = node.calls().send(fetch.holder(), stage, 3_600_000);
            node.scheduler().start("stage", () -> {
                boolean arrived = node.await(reply.exceptionally(_ -> false));
                spread.ended(fetch, arrived, node.nowMillis());
                dispatch();
                ended.raise();
            });
        }
    }
}
