package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Entry.Presence;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What merges and repeats have done to one key. The rule itself never reads it.
 *
 * <pre>
 * the format's version; the newest version in it, or 0 if that is its run's; the age of {@code mergedAt} plus one, or 0;
 *     the number of ended places, and for each its place and flags, its edit's version and the age of its end; then the log
 * </pre>
 *
 * Versions 1 and 2 begin with 0, and have no log. The log of version 3 has no pieces, and before version 5 its terms have no senders.
 *
 * @param mergedAt the last merge that named the key, or 0
 * @param ended for each place, the last edit that one of them ended
 */
public record Trace(long mergedAt, List<Ended> ended, MergeLog log) {
    public static final Trace NONE = new Trace(0, List.of(), MergeLog.EMPTY);

    private static final int FORMAT_VERSION = 5;
    private static final int WITHOUT_SENDERS = 4;
    private static final int WITHOUT_PIECES = 3;

    /** Stands for the version of the upload that is under way. */
    private static final long PENDING = Long.MAX_VALUE;

    /** Of a key that a merge names. */
    public static final Value NAMED = new Trace(PENDING, List.of(), MergeLog.EMPTY).encode();

    private static final int DELETION = 1;
    private static final int BY_MERGE = 2;
    private static final int SETTLED = 4;
    private static final int FLAG_BITS = 3;

    /** @param version that of the edit */
    public record Ended(int place, long version, long endedAt, boolean isDeletion, boolean byMerge, boolean settled) {}

    /** Of a key whose edits an undo may bring back. {@code cells} are its row in the merge, or null. */
    public static Value ofMerge(Terms terms, byte @Nullable [] cells, List<Ended> ended) {
        return new Trace(PENDING, ended, new MergeLog(List.of(new MergeLog.Merge(PENDING, terms, cells)))).encode();
    }

    public static Value ofRepeat(List<Ended> ended) {
        return new Trace(0, ended, MergeLog.EMPTY).encode();
    }

    /** The edits that the rule's last meeting took from an entry. */
    public static List<Ended> endedBy(RebaseRule rule, Entry before, boolean isMerge) {
        Entry left = rule.entry().toValue().entry(before.cells().length, null);
        return IntStream.range(Notes.ROW, before.cells().length)
                .filter(place -> heldSince(before, place) > 0 && heldSince(left, place) == 0)
                .mapToObj(place -> new Ended(
                        place,
                        heldSince(before, place),
                        PENDING,
                        before.presence() == Presence.ABSENT,
                        isMerge,
                        !rule.ends(place)))
                .toList();
    }

    /** An edit ends once. A later merge claims it too if one of its early rounds came before that end. */
    public Trace then(Trace later) {
        Map<Integer, Ended> byPlace = new TreeMap<>();
        Stream.concat(ended.stream(), later.ended.stream())
                .forEach(each ->
                        byPlace.merge(each.place, each, (first, next) -> first.version >= next.version ? first : next));
        return new Trace(
                Math.max(mergedAt, later.mergedAt),
                List.copyOf(byPlace.values()),
                (later.mergedAt > mergedAt ? log.withGapFor(mergedAt, later.log) : log).then(later.log));
    }

    /**
     * Whether merges have named the key after a version, and each took its row out. A patched row that has stayed whole then has
     * copies of the cells of that version's file.
     */
    public boolean isOnlyRemovedAfter(long version) {
        List<MergeLog.Step> steps = log.after(version).steps();
        return !steps.isEmpty()
                && steps.getLast().version() == mergedAt
                && steps.stream()
                        // An earlier release's log doesn't show whether merges before it were left out.
                        .allMatch(step -> step instanceof MergeLog.Merge merge
                                && merge.cells() == null
                                && merge.terms().sender() != Terms.EVERYBODY);
    }

    /**
     * An entry that holds nothing, with copies of a row's cells. It lacks those that an edit after a version wrote, whose value outlasts it.
     *
     * @param sources for each of the row's cells, its position in the table
     */
    public Entry copiesOf(Row row, int[] sources, long version) {
        byte[][] cells = row.cells().clone();
        for (int cell = 0; cell < cells.length; cell++) {
            int place = sources[cell];
            if (ended.stream().anyMatch(edit -> place >= 0 && edit.place == place && edit.version > version)) {
                cells[cell] = null;
            }
        }
        return new Entry(0, Presence.FREE, 0, new long[cells.length], cells);
    }

    /** Without the merges up to a version in its log. */
    public Trace loggedAfter(long version) {
        return new Trace(mergedAt, ended, log.after(version));
    }

    /** With its log {@linkplain MergeLog#cut cut}. Each new piece is a trace with only its merges, and the version of the last. */
    public Trace cut(int pieceBytes, Consumer<Trace> pieces) {
        return new Trace(
                mergedAt,
                ended,
                log.cut(
                        pieceBytes,
                        piece -> pieces.accept(new Trace(piece.steps().getLast().version(), List.of(), piece))));
    }

    /** The last version that ended an edit, or 0. */
    public long endedAt() {
        return ended.stream().mapToLong(Ended::endedAt).max().orElse(0);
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
     * named. It lacks the edits that gave way to a later edit which has ended too.
     *
     * @param now the key's entry. An edit that it holds has not ended, whatever an early round of a merge made of that
     */
    Entry leftOf(Entry restored, long undone, Entry now) {
        List<Ended> since =
                endedAfter(undone, now).filter(edit -> edit.version > undone).toList();
        if (since.stream().anyMatch(edit -> edit.place == Notes.ROW || restored.presence() == Presence.ABSENT)) {
            return Entry.clear(restored.version(), restored.cells().length);
        }
        return without(restored, since.stream());
    }

    /**
     * Such an entry without the edits that merges ended after the last one that it has met again, if there is one. Those that
     * this one agreed with stay if they only settled, since their agreement may have begun with the undone upload.
     */
    Entry withoutEnded(Entry entry, long undone, MergeLog.@Nullable Merge met, Entry now) {
        return without(
                entry,
                endedAfter(met == null ? undone : met.version(), now)
                        .filter(edit -> isMergedAway(edit, entry)
                                && (met == null || !edit.settled || !agrees(met, entry, edit.place))));
    }

    private Stream<Ended> endedAfter(long version, Entry now) {
        return ended.stream().filter(edit -> edit.endedAt > version && heldSince(now, edit.place) != edit.version);
    }

    private static boolean isMergedAway(Ended edit, Entry from) {
        return edit.byMerge && heldSince(from, edit.place) == edit.version;
    }

    private static boolean agrees(MergeLog.Merge merge, Entry entry, int place) {
        Row row = merge.row(entry.cells().length);
        return place == Notes.ROW
                ? (row == null) == (entry.presence() == Presence.ABSENT)
                : row != null && Arrays.equals(row.cells()[place], entry.cell(place));
    }

    /** Their values stay as copies, until the entry meets a file that has the row. */
    private static Entry without(Entry entry, Stream<Ended> edits) {
        Set<Integer> places = edits.map(Ended::place).collect(Collectors.toSet());
        long[] versions = new long[entry.cells().length];
        Arrays.setAll(versions, cell -> places.contains(cell) ? 0 : entry.cellVersions()[cell]);
        return places.contains(Notes.ROW)
                ? new Entry(entry.version(), Presence.FREE, 0, versions, entry.cells(), entry.tags())
                : new Entry(
                        entry.version(), entry.presence(), entry.rowVersion(), versions, entry.cells(), entry.tags());
    }

    public Value encode() {
        long newest = Math.max(mergedAt, endedAt());
        Encoder out = new Encoder(16).number(FORMAT_VERSION).number(newest == PENDING ? 0 : newest);
        out.number(mergedAt == 0 ? 0 : newest - mergedAt + 1);
        out.list(
                ended,
                (each, to) -> to.number((each.place - Notes.ROW) << FLAG_BITS
                                | (each.isDeletion ? DELETION : 0)
                                | (each.byMerge ? BY_MERGE : 0)
                                | (each.settled ? SETTLED : 0))
                        .number(each.version)
                        .number(newest - each.endedAt));
        log.encode(out, newest);
        return new Value(Layer.Kind.INSERTS, out.toBytes());
    }

    public static Trace decode(Value stored, Run run) {
        Decoder in = new Decoder(stored.bytes());
        int format = stored.bytes()[0];
        boolean hasLog = format != 0;
        in.expectFormat(hasLog ? Math.clamp(format, WITHOUT_PIECES, FORMAT_VERSION) : 0, "a trace");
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
                    (flags & SETTLED) != 0);
        });
        long mergedAt = age == 0 ? 0 : newest - age + 1;
        MergeLog unlisted = mergedAt == 0 ? MergeLog.EMPTY : new MergeLog(List.of(new MergeLog.Gap(mergedAt)));
        return new Trace(mergedAt, ended, hasLog ? MergeLog.decode(in, newest, format > WITHOUT_SENDERS) : unlisted);
    }

    /** The version of the edit that holds a place, or 0. */
    static long heldSince(Entry entry, int place) {
        return place != Notes.ROW
                ? entry.cellVersions()[place]
                : entry.presence() == Presence.FREE ? 0 : entry.rowEditedAt();
    }
}
