package almanac.server.resp;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.ErrorCode;
import almanac.engine.TableName;
import almanac.server.resp.Reads.Part;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a connection's replies from going back in a table's history. Its reads run side by side, and one that has found
 * something older than an earlier one did is run again, after that one. It belongs to the connection's event loop.
 */
final class OpenReads {
    /** In place of a version, for a table that wasn't found. It can't be told whether rows are from before or after that. */
    private static final long ABSENT = Long.MAX_VALUE;

    /** Each completes with the newest version found, once the table's reads so far have all ended. */
    private final Map<TableName, CompletableFuture<Long>> newest = new HashMap<>(0);

    boolean isEmpty() {
        return newest.isEmpty();
    }

    boolean has(TableName table) {
        return newest.containsKey(table);
    }

    /** Only while none of the connection's later reads has looked for its rows. */
    void forgetEnded() {
        if (!newest.isEmpty()) {
            newest.values().removeIf(CompletableFuture::isDone);
        }
    }

    /** Completes once the part has its last word. {@code first} and {@code again} settle it, and never fail. */
    CompletableFuture<?> add(
            TableName table, Part part, CompletableFuture<?> first, Supplier<CompletableFuture<?>> again) {
        CompletableFuture<Long> ended = newest.getOrDefault(table, completedFuture(0L))
                .thenCombine(first, (before, _) -> before)
                .thenCompose(before -> {
                    CompletableFuture<?> last = mayGoBack(part, before) ? again.get() : first;
                    return last.thenApply(_ -> newestOf(part, before));
                });
        newest.put(table, ended);
        return ended;
    }

    private static boolean mayGoBack(Part part, long before) {
        return part.answer != null ? part.answer.version() < before : isAbsent(part) && before > 0 && before != ABSENT;
    }

    private static long newestOf(Part part, long before) {
        if (part.answer == null) {
            return isAbsent(part) ? ABSENT : before;
        }
        return Math.max(part.answer.version(), before == ABSENT ? 0 : before);
    }

    private static boolean isAbsent(Part part) {
        return part.problem != null && part.problem.code() == ErrorCode.TABLE_NOT_FOUND;
    }
}
