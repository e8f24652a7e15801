package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Entry.Presence;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What merges and repeats have done to one key. The rule itself never reads it.
 *
 * <pre>
 * 0, the newest version in it, or 0 if that is its run's; the age of {@code mergedAt} plus one, or 0;
 *     then the number of ended places, and for each its place and flags, its edit's version and the age of its end;
 *     then, unless all are false, for each of those its {@code mayReturn}. Release 0.3.0-preview wrote none of these
 * </pre>
 *
 * @param mergedAt the last merge that named the key, or 0
 * @param ended for each place, the last edit that one of them ended
 */
public record Trace(long mergedAt, List<Ended> ended) {
    public static final Trace NONE = new Trace(0, List.of());

    /** Stands for the version of the upload that is under way. */
    private static final long PENDING = Long.MAX_VALUE;

    /** Of a key that a merge names. */
    public static final Value NAMED = new Trace(PENDING, List.of()).encode();

    private static final int DELETION = 1;
    private static final int BY_MERGE = 2;
    private static final int SETTLED = 4;
    private static final int FLAG_BITS = 3;

    /**
     * @param version that of the edit
     * @param mayReturn whether it was settled by the first merge of the tenure to name its key, under terms that let a clash stand
     */
    public record Ended(
            int place,
            long version,
            long endedAt,
            boolean isDeletion,
            boolean byMerge,
            boolean settled,
            boolean mayReturn) {
        private Ended returning(boolean may) {
            return new Ended(place, version, endedAt, isDeletion, byMerge, settled, may);
        }

        private Ended after(long mergedAt) {
            return mergedAt > 0 && mergedAt < endedAt ? returning(false) : this;
        }
    }

    /** Of the edits after a version that the rule's last meeting took from an entry. Null if there are none. */
    public static @Nullable Value ofMeeting(RebaseRule rule, Entry before, long after, boolean isMerge) {
        Entry left = rule.entry().toValue().entry(before.cells().length, null);
        List<Ended> ended = IntStream.range(Notes.ROW, before.cells().length)
                .filter(place -> heldSince(before, place) > after && heldSince(left, place) == 0)
                .mapToObj(place -> new Ended(
                        place,
                        heldSince(before, place),
                        PENDING,
                        before.presence() == Presence.ABSENT,
                        isMerge,
                        !rule.ends(place),
                        isMerge && !rule.ends(place) && rule.letsClashesStand()))
                .toList();
        return ended.isEmpty() ? null : new Trace(0, ended).encode();
    }

    /** An edit ends once. A later merge claims it too if one of its early rounds came before that end. */
    public Trace then(Trace later) {
        Map<Integer, Ended> byPlace = new TreeMap<>();
        Stream.concat(ended.stream(), later.ended.stream().map(each -> each.after(mergedAt)))
                .forEach(each ->
                        byPlace.merge(each.place, each, (first, next) -> first.version >= next.version ? first : next));
        return new Trace(Math.max(mergedAt, later.mergedAt), List.copyOf(byPlace.values()));
    }

    public long newest() {
        return ended.stream().mapToLong(Ended::endedAt).reduce(mergedAt, Math::max);
    }

    /** The edits after a version that have settled, as an entry with the values of that row. */
    public Entry settledAfter(long version, Row values) {
        int cellCount = values.cells().length;
        Entry entry = Entry.clear(0, cellCount);
        List<Ended> edits = ended.stream()
                .filter(each -> each.settled && each.version > version)
                .sorted(Comparator.comparingLong(Ended::version).thenComparingInt(Ended::place))
                .toList();
        for (Ended edit : edits) {
            entry = edit.place == Notes.ROW
                    ? new Entry(
                            edit.version,
                            edit.isDeletion ? Presence.ABSENT : Presence.PRESENT,
                            edit.version,
                            new long[cellCount],
                            new byte[cellCount][])
                    : (entry.presence() == Presence.ABSENT ? Entry.clear(entry.version(), cellCount) : entry)
                            .patch(edit.version, Collections.singletonMap(edit.place, values.cells()[edit.place]));
        }
        return entry;
    }

    /** An entry that holds again what has {@linkplain #settledAfter settled}, wherever no later edit has come. */
    public static Entry revive(Entry now, Entry settled) {
        boolean isPut = settled.presence() == Presence.PRESENT && settled.rowVersion() > now.rowVersion();
        long rowVersion = isPut ? settled.rowVersion() : now.rowVersion();
        if (now.presence() == Presence.ABSENT) {
            return Entry.delete(now.version(), rowVersion, now.cells().length).tagged(now.tags());
        }
        long[] versions = now.cellVersions().clone();
        byte[][] cells = now.cells().clone();
        for (int cell = 0; cell < cells.length; cell++) {
            if (!now.holds(cell) && settled.holds(cell) && settled.cellVersions()[cell] >= now.rowVersion()) {
                versions[cell] = settled.cellVersions()[cell];
                cells[cell] = settled.cell(cell);
            }
        }
        return new Entry(
                now.version(), isPut ? Presence.PRESENT : now.presence(), rowVersion, versions, cells, now.tags());
    }

    /**
     * What an undo brings back of the entry from before the upload of version {@code undone}, for a key that a later merge has
     * named. It lacks the edits that those merges ended, and those that gave way to a later edit which has ended too. Their values stay
     * as copies, until the entry meets a file that has the row.
     *
     * <p>An edit that only the undone file had agreed with comes back, if the merge that settled it is the only one to have named
     * its key. What several merges would have made of it is not known, so then it stays ended.
     *
     * @param unagreed what {@code restored} holds without the places that its file agreed with. Nothing, unless that upload began the tenure
     * @param now the key's entry. An edit that it holds has not ended, whatever an early round of a merge made of that
     *
     */
    public Entry leftOf(Entry restored, Entry unagreed, long undone, Entry now) {
        long[] versions = restored.cellVersions().clone();
        byte[][] cells = restored.cells();
        boolean holdsRow = true;
        for (Ended edit : ended) {
            boolean isLater = edit.version > undone;
            // An early round of a merge may have ended an edit that another had taken over by the merge's commit.
            boolean isRestored = edit.byMerge
                    && heldSince(restored, edit.place) == edit.version
                    && !(edit.mayReturn && edit.endedAt == mergedAt && heldSince(unagreed, edit.place) > 0);
            if (edit.endedAt <= undone || !(isRestored || isLater) || heldSince(now, edit.place) == edit.version) {
                continue;
            }
            if (isLater && (edit.place == Notes.ROW || restored.presence() == Presence.ABSENT)) {
                return Entry.clear(restored.version(), cells.length);
            }
            if (edit.place == Notes.ROW) {
                holdsRow = false;
            } else {
                versions[edit.place] = 0;
            }
        }
        return holdsRow
                ? new Entry(
                        restored.version(),
                        restored.presence(),
                        restored.rowVersion(),
                        versions,
                        cells,
                        restored.tags())
                : new Entry(restored.version(), Presence.FREE, 0, versions, cells, restored.tags());
    }

    public Value encode() {
        long newest = newest();
        Encoder out = new Encoder(16).number(0).number(newest == PENDING ? 0 : newest);
        out.number(mergedAt == 0 ? 0 : newest - mergedAt + 1);
        out.list(
                ended,
                (each, to) -> to.number((each.place - Notes.ROW) << FLAG_BITS
                                | (each.isDeletion ? DELETION : 0)
                                | (each.byMerge ? BY_MERGE : 0)
                                | (each.settled ? SETTLED : 0))
                        .number(each.version)
                        .number(newest - each.endedAt));
        if (ended.stream().anyMatch(Ended::mayReturn)) {
            ended.forEach(each -> out.flag(each.mayReturn));
        }
        return new Value(Layer.Kind.INSERTS, out.toBytes());
    }

    public static Trace decode(Value stored, Run run) {
        Decoder in = new Decoder(stored.bytes(), 1);
        long own = in.number();
        long newest = own == 0 ? run.newest() : own;
        long age = in.number();
        List<Ended> ended = in.list(from -> {
            int flags = from.count();
            return new Ended(
                    (flags >> FLAG_BITS) + Notes.ROW,
                    from.number(),
                    newest - from.number(),
                    (flags & DELETION) != 0,
                    (flags & BY_MERGE) != 0,
                    (flags & SETTLED) != 0,
                    false);
        });
        return new Trace(
                age == 0 ? 0 : newest - age + 1,
                in.hasMore()
                        ? ended.stream().map(each -> each.returning(in.flag())).toList()
                        : ended);
    }

    /** The version of the edit that holds a place, or 0. */
    private static long heldSince(Entry entry, int place) {
        return place != Notes.ROW
                ? entry.cellVersions()[place]
                : entry.presence() == Presence.FREE ? 0 : entry.rowEditedAt();
    }
}
