package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.Limits;
import almanac.format.cells.Columns;
import almanac.format.cells.Key;
import almanac.format.cells.Projection;
import almanac.format.cells.Row;
import almanac.format.keyed.Layer;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Value;
import almanac.format.rule.Fate;
import almanac.format.rule.MergeStamp;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a file and the merged keys of one partition meet, and what is to be written for that. docs/promises.md has the rule in
 * words. Keys come in order, and a row is its cells, or null where the key has none. Rows come and go as they are stored, and are compared as they are shown. One thread at a time.
 */
final class MergeMeetings {
    private static final Value REMOVED = new Value(Layer.Kind.REMOVED, new byte[0]);

    /** A merge of release 0.3.0 had the columns that were there before any got an id. */
    private static final MergeStamp UNSTAMPED = new MergeStamp(1, MergeStamp.State.ROW, 0, List.of(), List.of());

    final RunBuffer rows = new RunBuffer();
    final RunBuffer stamps = new RunBuffer();
    final RunBuffer fates = new RunBuffer();

    // These five are only for an undo.
    final RunBuffer entries = new RunBuffer();
    final RunBuffer notes = new RunBuffer();
    final RunBuffer revived = new RunBuffer();
    long namedErased;
    UnsureKeys unsure = UnsureKeys.NONE;

    /** To be added to the upload's own. */
    FileChanges changes = FileChanges.NONE;

    long moreRows;

    private final boolean isDifference;
    private final Projection ofTable;
    private final Projection ofUpload;
    private final int tableCells;

    /** For each cell that the upload shows, its position among those that the table shows, or -1. */
    private final int[] sources;

    private final boolean keepsPositions;
    private final boolean keepsShape;

    /** The id of each of the cells that the upload shows. No merge has had a new one. */
    private final List<Long> columns;

    private final long newestColumn;
    private final long endedMillis;

    private long kept;
    private long overwritten;
    private long leftOutPrevious;
    private long leftOutSent;
    private long leftOutRemoved;

    /**
     * A key's rows.
     *
     * @param previous in the file that the upload was last set against, in the table's columns
     * @param merged in the table's file as it is now, in the same columns
     * @param built in the upload's file so far
     * @param sent in the file as it was sent
     * @param isOwn whether a difference has the key itself, and so would hide the table's row
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Rows(
            byte @Nullable [] previous,
            byte @Nullable [] merged,
            byte @Nullable [] built,
            byte @Nullable [] sent,
            boolean isOwn) {}

    MergeMeetings(Table table, Replacement replacement) {
        Columns from = table.columns();
        Columns to = replacement.columns();
        isDifference = replacement.changes() != null;
        ofTable = from.projection();
        ofUpload = to.projection();
        tableCells = from.schema().cellCount();
        sources = to.shownCellsIn(from);
        keepsPositions = Arrays.equals(sources, IntStream.range(0, tableCells).toArray());
        keepsShape = from.hasShapeOf(to);
        columns = to.plain().cellIds();
        newestColumn = columns.stream().reduce(0L, Math::max);
        endedMillis = table.standing().endedMillis();
    }

    private Rows shown(Rows stored) {
        if (ofTable.isNone() && ofUpload.isNone()) {
            return stored;
        }
        return new Rows(
                ofTable.shownIfAny(stored.previous()),
                ofTable.shownIfAny(stored.merged()),
                ofUpload.shownIfAny(stored.built()),
                ofUpload.shownIfAny(stored.sent()),
                stored.isOwn());
    }

    /** Whether a file that has the very bytes of a merge's row agrees with it. */
    boolean keepsPositions() {
        return keepsPositions && ofTable.isNone() && ofUpload.isNone();
    }

    MergedRows counts() {
        return new MergedRows(kept, overwritten, 0);
    }

    LeftOut leftOut() {
        return new LeftOut(leftOutPrevious, leftOutSent, leftOutRemoved);
    }

    /** Takes a key of a merge up to the base that is kept out of the guards' counts. */
    void leaveOut(MergeStamp stamp, boolean isSent) {
        boolean wasThere = stamp.state() == MergeStamp.State.ROW;
        leftOutPrevious += wasThere ? 1 : 0;
        leftOutSent += isSent ? 1 : 0;
        leftOutRemoved += wasThere && !isSent ? 1 : 0;
    }

    /** For a key whose last merge came up to a replace's base. */
    void meetEarlier(Key key, MergeStamp found, Rows stored, MergeTerms terms) {
        Rows of = shown(stored);
        MergeStamp stamp = found.carryingAfter(endedMillis);
        byte[] result = terms.keeps(stamp) ? result(key, terms.unlapsed(stamp), of.merged(), of.sent()) : of.sent();
        if (!Arrays.equals(result, of.sent())) {
            take(key, of, result);
            list(key, Fate.Merge.KEPT_EARLIER, of.sent(), result);
        } else if (contradicts(key, of, stamp)) {
            list(key, Fate.Merge.OVERWRITTEN, result(key, stamp, of.merged(), null), of.sent());
            if (terms.overwrites() && stamp.isInFile(terms.lapsedMillis())) {
                restamp(key, contradicts(key, of, stamp.alone()) ? stamp.in(MergeStamp.State.ENDED) : stamp.alone());
            }
        }
    }

    private boolean contradicts(Key key, Rows of, MergeStamp stamp) {
        return !Arrays.equals(result(key, stamp, of.merged(), of.sent()), of.sent());
    }

    /**
     * For a key whose last merge came after a replace's base. A merge of release 0.3.0 has no stamp.
     *
     * @param listed what the replace has made of an earlier merge of the key
     */
    void meetLater(Key key, @Nullable MergeStamp found, Rows stored, @Nullable Fate listed, MergeTerms terms) {
        Rows of = shown(stored);
        boolean wasKept = listed != null && listed.keptMerged();
        byte[] sent = listed != null && wasKept ? cellsOf(listed.before()) : of.sent();
        MergeStamp stamp = (found != null ? found : UNSTAMPED).carryingAfter(endedMillis);
        MergeStamp later = stamp.carryingAfter(terms.baseMillis());
        if (terms.overwrites()
                && !Arrays.equals(result(key, later, of.merged(), sent), result(key, stamp, of.merged(), sent))) {
            stamp = later;
        }
        byte[] result = result(key, terms.unlapsed(stamp), of.merged(), sent);
        take(key, of, result);
        kept -= wasKept ? 1 : 0;
        overwritten -= listed != null && listed.overwrittenMerged() ? 1 : 0;
        if (terms.overwrites() && found != null) {
            // Even an unchanged one, since a stamp that an earlier round has written would hide it.
            restamp(key, stamp);
        }
        if (!Arrays.equals(result, sent)) {
            list(key, Fate.Merge.KEPT_LATER, sent, result);
        } else if (listed != null) {
            list(key, Fate.Merge.NONE, null, null);
        }
    }

    /** For a key that a merge has named since the upload that is undone. Returns its row from now on. */
    byte @Nullable [] meetUndone(Key key, @Nullable MergeStamp stamp, Rows stored) {
        Rows of = shown(stored);
        byte[] result = cellsOf(moved(of.merged()));
        restamp(key, stamp);
        take(key, of, result);
        return result == null ? null : ofUpload.stored(result);
    }

    private void restamp(Key key, @Nullable MergeStamp stamp) {
        if (stamp != null) {
            stamps.add(key, stamp.encode());
        }
    }

    /** A row that would be too large with the file's other cells goes without them, since a merge refuses no replace. */
    private byte @Nullable [] result(Key key, MergeStamp stamp, byte @Nullable [] merged, byte @Nullable [] sent) {
        if (merged == null || (keepsPositions && stamp.lacking().isEmpty() && stamp.has(newestColumn))) {
            return merged;
        }
        Row own = requireNonNull(moved(merged));
        Row row = stamp.laidOver(own, Row.decode(sent, sources.length), columns);
        return (row.bytes() + key.bytes().length > Limits.ROW_BYTES ? stamp.laidOver(own, null, columns) : row)
                .encode();
    }

    private static byte @Nullable [] cellsOf(@Nullable Row row) {
        return row == null ? null : row.encode();
    }

    private void take(Key key, Rows of, byte @Nullable [] cells) {
        if (isDifference ? of.isOwn() || !Arrays.equals(cells, of.merged()) : !Arrays.equals(cells, of.built())) {
            rows.add(key, cells == null ? REMOVED : new Value(Layer.Kind.CHANGED, ofUpload.stored(cells)));
        }
        moreRows += (cells == null ? 0 : 1) - (of.built() == null ? 0 : 1);
        changes = changes.minus(change(of.previous(), of.built())).plus(change(of.merged(), cells));
    }

    /** In other columns, every row that stays is a changed one. */
    private FileChanges change(byte @Nullable [] inTable, byte @Nullable [] inUpload) {
        if (inTable == null || inUpload == null || keepsPositions) {
            return FileChanges.ofRow(inTable, inUpload);
        }
        boolean isSame = keepsShape && Objects.equals(moved(inTable), Row.decode(inUpload, sources.length));
        return new FileChanges(0, isSame ? 0 : 1, 0);
    }

    private void list(Key key, Fate.Merge merge, byte @Nullable [] before, byte @Nullable [] after) {
        fates.add(key, Fate.encodeMerged(merge, before, after, sources.length));
        kept += merge == Fate.Merge.KEPT_EARLIER || merge == Fate.Merge.KEPT_LATER ? 1 : 0;
        overwritten += merge == Fate.Merge.OVERWRITTEN ? 1 : 0;
    }

    /** In the upload's columns. */
    private @Nullable Row moved(byte @Nullable [] inTable) {
        Row row = Row.decode(inTable, tableCells);
        return row == null ? null : row.moved(sources);
    }
}
