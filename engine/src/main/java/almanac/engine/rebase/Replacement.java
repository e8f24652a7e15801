package almanac.engine.rebase;

import almanac.engine.port.SkippedLines;
import almanac.format.bytes.Address;
import almanac.format.cells.Columns;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Run;
import almanac.format.rows.RowSet;
import almanac.format.rule.Presumptions;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What takes a base's place: columns and a file. A restore also carries the edits, notes and presumptions that its version had.
 *
 * @param changes unless this is null, {@code file} has only a difference from the previous file
 * @param compared the same counts for a whole file, if it was compared with the previous one
 * @param merged null unless it is a merge
 * @param skipped the lines that were left out of the file that was sent, if that is known
 * @param isLastAgain whether a whole file has just the rows of the previous one
 */
public record Replacement(
        Columns columns,
        FileLayer file,
        @Nullable FileChanges changes,
        List<Run> carried,
        List<Run> notes,
        Presumptions presumed,
        @Nullable Merged merged,
        @Nullable SkippedLines skipped,
        Overlaid overlaid,
        @Nullable FileChanges compared,
        boolean isLastAgain) {
    /** One that has not been compared. */
    public Replacement(
            Columns columns,
            FileLayer file,
            @Nullable FileChanges changes,
            List<Run> carried,
            List<Run> notes,
            Presumptions presumed,
            @Nullable Merged merged,
            @Nullable SkippedLines skipped,
            Overlaid overlaid) {
        this(columns, file, changes, carried, notes, presumed, merged, skipped, overlaid, null, false);
    }

    public static Replacement of(Columns columns, FileLayer file) {
        return new Replacement(columns, file, null, List.of(), List.of(), Presumptions.NONE, null, null, Overlaid.NONE);
    }

    /** A file of so many rows, as its difference from the previous one. */
    public static Replacement ofDifference(
            Columns columns, Run run, FileChanges changes, long rows, boolean endsWithLineBreak) {
        List<Run> runs = run.isEmpty() ? List.of() : List.of(run);
        FileLayer file = new FileLayer(FileSet.EMPTY, RowSet.EMPTY, runs, rows, endsWithLineBreak);
        return new Replacement(
                columns, file, changes, List.of(), List.of(), Presumptions.NONE, null, null, Overlaid.NONE);
    }

    public Schema schema() {
        return columns.schema();
    }

    /** For a file that has turned out to be the previous one. */
    public Replacement unchanged() {
        FileLayer same = new FileLayer(
                FileSet.EMPTY, RowSet.EMPTY, List.of(), file.rows(), file.endsWithLineBreak(), file.erasedRows());
        return new Replacement(columns, same, FileChanges.NONE, carried, notes, presumed, merged, skipped, overlaid);
    }

    public Replacement skipping(@Nullable SkippedLines lines) {
        return new Replacement(
                columns, file, changes, carried, notes, presumed, merged, lines, overlaid, compared, isLastAgain);
    }

    public Replacement comparedAs(@Nullable FileChanges counts) {
        return new Replacement(
                columns, file, changes, carried, notes, presumed, merged, skipped, overlaid, counts, isLastAgain);
    }

    /** As {@link #unchanged}, for a file that takes the previous one's place all the same, to be served in other shards. */
    public Replacement lastAgain() {
        return new Replacement(
                columns, file, changes, carried, notes, presumed, merged, skipped, overlaid, FileChanges.NONE, true);
    }

    /** The same file, as the result of a merge that leaves so many {@linkplain FileLayer#erasedRows erased rows}. */
    public Replacement from(@Nullable Merged merge, long erasedRows) {
        return new Replacement(
                columns, file.withErasedRows(erasedRows), changes, carried, notes, presumed, merge, skipped, overlaid);
    }

    /** For a file that was built without so many of its rows, which later merges have removed. */
    public Replacement lacking(long rows) {
        return new Replacement(
                columns,
                file,
                changes,
                carried,
                notes,
                presumed,
                merged,
                skipped,
                new Overlaid(0, -rows, 0, 0, 0, List.of(), false, UnsureKeys.NONE, MetMerges.NONE));
    }

    public Replacement with(MetMerges met) {
        return new Replacement(
                columns,
                file,
                changes,
                carried,
                notes,
                presumed,
                merged,
                skipped,
                overlaid.with(met),
                compared,
                isLastAgain);
    }

    /** For a new file that only later merges have made equal to the table's. */
    public Replacement hidingChanges() {
        return new Replacement(
                columns,
                file,
                changes,
                carried,
                notes,
                presumed,
                merged,
                skipped,
                overlaid.hidingChanges(),
                compared,
                isLastAgain);
    }

    /** Whether it is a merge or may be a repeat, so that the table's trail must tell what it does to the edits. */
    public boolean leavesTraces() {
        return merged != null || isLastAgain || FileChanges.NONE.equals(changes);
    }

    /** Its file's, before merges were put in. */
    public long rowsSent() {
        return file.rows() - overlaid.rows();
    }

    /** Against the previous file, if the two were compared. */
    public @Nullable FileChanges knownChanges() {
        return merged != null ? merged.changes() : changes != null ? changes : compared;
    }

    /** All of its file. The table's may be moved and merged during an upload, so a difference doesn't name that itself. */
    public FileLayer fileOver(Table table) {
        if (changes == null) {
            return file;
        }
        // The rows of merges may have taken back all that it had.
        return (changes.equals(FileChanges.NONE) ? file.withDifferences(List.of()) : file)
                .over(table.base().file());
    }

    public MergedRows mergedRows() {
        return merged != null
                ? new MergedRows(0, 0, merged.superseded())
                : overlaid.merges().counts();
    }

    public long inlineBytes() {
        return file.files().stream()
                .filter(file -> file.address() instanceof Address.Inline)
                .mapToLong(FileRef::length)
                .sum();
    }
}
