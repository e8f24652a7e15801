package almanac.engine.serve;

import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.cluster.Call;
import almanac.engine.port.PointerStore;
import almanac.format.Address;
import almanac.format.FileRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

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
    public record Stage(TableName table, PointerStore.Condition guard, FileRef file) implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    private final Node node;
    private final TableName table;
    private final PointerStore.Condition guard;
    private final Set<FileRef> sent = new HashSet<>();
    private final Map<String, List<CompletableFuture<Boolean>>> pending = new TreeMap<>();
    private long bytes;

    public Staging(Node node, TableName table, PointerStore.Condition guard) {
        this.node = node;
        this.table = table;
        this.guard = guard;
    }

    public void add(List<FileRef> files) {
        for (FileRef file : files) {
            if (file.address() instanceof Address.Stored && sent.add(file)) {
                bytes += file.length();
                for (String holder : node.placement(table).holders()) {
                    pending.computeIfAbsent(holder, _ -> new ArrayList<>())
                            .add(node.calls().send(holder, new Stage(table, guard, file), 3_600_000));
                }
            }
        }
    }

    /** Waits for the copies that are making progress, up to a deadline that holds whatever they do. */
    public void await() {
        long deadline = node.nowMillis() + DEADLINE_MILLIS + bytes / BYTES_PER_MILLI;
        pending.forEach((holder, fetches) -> {
            long stalledAt = node.nowMillis() + STALL_MILLIS;
            while (!fetches.isEmpty()
                    && node.members().isLive(holder)
                    && node.nowMillis() < Math.min(deadline, stalledAt)) {
                node.scheduler().awaitDone(fetches.getFirst(), 100);
                if (fetches.removeIf(CompletableFuture::isDone)) {
                    stalledAt = node.nowMillis() + STALL_MILLIS;
                }
            }
        });
        pending.clear();
    }
}
