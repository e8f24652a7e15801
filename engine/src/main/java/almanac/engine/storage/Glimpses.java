package almanac.engine.storage;

import almanac.engine.port.Scheduler;
import almanac.engine.task.Permits;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.codec.Stripes;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a few keys that edits wait for, while the shards that no holder answers for are still being opened. Each glimpse
 * opens just its keys' stripes, and lets go of them at once. Only the rows are kept, for the edits to read again in their batch. Tasks only.
 */
final class Glimpses {
    /** A glimpse is worth it if the rest is at least so many times as much. */
    private static final int GAIN = 4;

    /** More would starve the opening of the rest. Each also takes a mapping for every file of its set. */
    private static final int AT_ONCE = 2;

    /** Past this, more come than can have one. A longer line would make each of those late too. */
    private static final long PATIENCE_MILLIS = 500;

    /** An edit's batch reads its rows again within this time. */
    private static final long KEPT_MILLIS = 3000;

    private record Asked(long set, Key key) {}

    private record Seen(byte @Nullable [] cells) {}

    private final Scheduler scheduler;
    private final OpenRowSets sets;
    private final Function<RowSetHost.Find, Rows> openAndFind;
    private final Permits turns;
    private final Map<Asked, Seen> seen = new HashMap<>();
    private long seenBytes;

    /** {@code openAndFind} keeps nothing open. */
    Glimpses(Scheduler scheduler, OpenRowSets sets, Function<RowSetHost.Find, Rows> openAndFind) {
        this.scheduler = scheduler;
        this.sets = sets;
        this.openAndFind = openAndFind;
        this.turns = new Permits(scheduler, AT_ONCE);
    }

    /** Null if the keys had better wait for that opening. */
    @Nullable
    Rows find(RowSetHost.Find find, RowSetHost.Opening opening) {
        KeyHash hash = new KeyHash(find.subject().seed());
        Keys keys = find.keys();
        List<Asked> all = IntStream.range(0, keys.count())
                .mapToObj(index -> Arrays.copyOfRange(keys.bytes(), keys.start(index), keys.ends()[index]))
                .map(key -> new Asked(find.subject().id(), Key.of(hash, key)))
                .toList();
        @Nullable Seen[] rows = all.stream().map(seen::get).toArray(Seen[]::new);
        int[] unseen = IntStream.range(0, rows.length)
                .filter(index -> rows[index] == null)
                .toArray();
        Rows found = unseen.length == 0 ? null : glimpse(find, keys.at(unseen), opening);
        for (int index = 0; found != null && index < found.count(); index++) {
            Seen row = new Seen(found.stored(index));
            rows[unseen[index]] = row;
            keep(all.get(unseen[index]), row);
        }
        return firstOf(rows, find.replyBytes());
    }

    private @Nullable Rows glimpse(RowSetHost.Find find, Keys keys, RowSetHost.Opening opening) {
        RowSetHost.Subject whole = find.subject();
        StripeSet few = StripeSet.of(keys, new KeyHash(whole.seed()));
        if (GAIN * few.count() > opening.stripes().count()
                || opening.files().files().stream().anyMatch(RowFile::needsUpgrade)) {
            return null;
        }
        // With a shard for each stripe, each has its own partition of the index.
        RowSet finest = opening.files().inShards(Stripes.COUNT);
        RowSetHost.Subject part = new RowSetHost.Subject(
                whole.table(), finest.id(), whole.seed(), few, new RowSetHost.Opening(finest, few, true));
        long deadlineMillis = scheduler.monotonicMillis() + PATIENCE_MILLIS;
        return turns.with(() -> scheduler.monotonicMillis() > deadlineMillis
                                || sets.isOpen(opening.files(), opening.stripes())
                        ? Optional.<Rows>empty()
                        : Optional.of(openAndFind.apply(new RowSetHost.Find(part, keys, false, find.replyBytes()))))
                .orElse(null);
    }

    private void keep(Asked asked, Seen row) {
        long bytes = (long) asked.key().bytes().length + (row.cells() == null ? 0 : row.cells().length);
        if (seenBytes < RowSetHost.REPLY_BYTES && seen.putIfAbsent(asked, row) == null) {
            seenBytes += bytes;
            scheduler.start("forget a glimpse", () -> {
                scheduler.sleep(KEPT_MILLIS);
                seen.remove(asked);
                seenBytes -= bytes;
            });
        }
    }

    private static @Nullable Rows firstOf(@Nullable Seen[] rows, int mostBytes) {
        Encoder bytes = new Encoder(64);
        LongStream.Builder spans = LongStream.builder();
        for (Seen row : rows) {
            if (row == null || bytes.size() > mostBytes) {
                break;
            }
            byte[] cells = row.cells();
            spans.add(cells == null ? Span.ABSENT : Span.of(bytes.size(), cells.length));
            if (cells != null) {
                bytes.raw(cells, 0, cells.length);
            }
        }
        long[] found = spans.build().toArray();
        return found.length == 0 ? null : new Rows(bytes.toBytes(), found);
    }
}
