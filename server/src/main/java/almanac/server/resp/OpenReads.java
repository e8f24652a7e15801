package almanac.server.resp;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection's replies from going back in a table's history. Its reads run side by side, and one that has found
 * something older than an earlier one did is run again, after that one. It belongs to the connection's event loop.
 */
final class OpenReads {
    private static final int REPEATED_AT_ONCE = 256;

    /**
     * What a table's reads so far have found.
     *
     * @param version the newest, or 0
     * @param endsAbsent whether the last found no table. It can't be told whether rows are from before or after that
     */
    private record Found(long version, boolean endsAbsent) {
        static final Found NOTHING = new Found(0, false);

        boolean mayBeAfter(AwaitedTable part) {
            return part.answer != null
                    ? endsAbsent || part.answer.version() < version
                    : isAbsent(part) && version > 0 && !endsAbsent;
        }

        Found and(AwaitedTable part) {
            return part.answer != null
                    ? new Found(Math.max(version, part.answer.version()), false)
                    : new Found(version, endsAbsent || isAbsent(part));
        }
    }

    /** Until the reads before it have ended, only the one of those whose turn it is may repeat it. */
    private static final class Read {
        final AwaitedTable part;
        final Supplier<CompletableFuture<?>> again;
        volatile CompletableFuture<?> attempt;
        volatile @Nullable Read next;

        Read(AwaitedTable part, CompletableFuture<?> first, Supplier<CompletableFuture<?>> again) {
            this.part = part;
            this.attempt = first;
            this.again = again;
        }

        CompletableFuture<Found> endAfter(Found before) {
            return attempt.thenCompose(_ -> {
                if (before.mayBeAfter(part)) {
                    attempt = again.get();
                    repeatNextBelow(before.version);
                }
                return attempt.thenApply(_ -> before.and(part));
            });
        }

        /**
         * A repeated read finds the present version, which leaves all those behind it too old. If each waited for its turn, a table with
         * steady edits would get one read through for each round trip. These are still judged when their turn comes.
         */
        private void repeatNextBelow(long version) {
            Read read = next;
            for (int count = 1; read != null && count < REPEATED_AT_ONCE; count++, read = read.next) {
                if (read.attempt.isDone() && read.part.answer != null && read.part.answer.version() < version) {
                    read.attempt = read.again.get();
                }
            }
        }
    }

    /**
     * @param ended completes once the table's reads so far have all ended
     * @param last null for a run
     */
    private record Line(
            CompletableFuture<Found> ended, @Nullable Read last) {
        static final Line EMPTY = new Line(completedFuture(Found.NOTHING), null);
    }

    private final Map<TableName, Line> newest = new HashMap<>(0);

    boolean isEmpty() {
        return newest.isEmpty();
    }

    boolean has(TableName table) {
        return newest.containsKey(table);
    }

    /** Only while none of the connection's later reads has looked for its rows. */
    void forgetEnded() {
        if (!newest.isEmpty()) {
            newest.values().removeIf(line -> line.ended.isDone());
        }
    }

    /** Completes once the part has its last word. {@code first} and {@code again} settle it, and never fail. */
    CompletableFuture<?> add(
            TableName table, AwaitedTable part, CompletableFuture<?> first, Supplier<CompletableFuture<?>> again) {
        Line line = newest.getOrDefault(table, Line.EMPTY);
        Read read = new Read(part, first, again);
        if (line.last != null) {
            line.last.next = read;
        }
        CompletableFuture<Found> ended = line.ended.thenCompose(read::endAfter);
        newest.put(table, new Line(ended, read));
        return ended;
    }

    /**
     * For a {@linkplain ReadRun run}. Completes with whether the answer stands that {@code first} gives the part. If there is none,
     * or it is too old, {@code apart} first adds each of the reads to what it is handed, on the loop.
     */
    CompletableFuture<Boolean> addRun(
            TableName table, AwaitedTable part, CompletableFuture<?> first, Consumer<OpenReads> apart, Executor loop) {
        CompletableFuture<Found> earlier = newest.getOrDefault(table, Line.EMPTY).ended;
        CompletableFuture<Boolean> stands = first.thenCompose(_ ->
                part.answer == null ? completedFuture(false) : earlier.thenApply(before -> !before.mayBeAfter(part)));
        CompletableFuture<Found> ended = stands.thenCompose(isSo -> isSo
                ? completedFuture(earlier.resultNow().and(part))
                : stands.thenComposeAsync(
                        _ -> {
                            OpenReads each = new OpenReads();
                            each.newest.put(table, new Line(earlier, null));
                            apart.accept(each);
                            return requireNonNull(each.newest.get(table)).ended;
                        },
                        loop));
        newest.put(table, new Line(ended, null));
        return ended.thenCompose(_ -> stands);
    }

    private static boolean isAbsent(AwaitedTable part) {
        return part.problem != null && part.problem.code() == ErrorCode.TABLE_NOT_FOUND;
    }
}
