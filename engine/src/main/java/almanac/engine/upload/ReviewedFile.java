package almanac.engine.upload;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.rebase.CatchUp;
import almanac.engine.rebase.Prepared;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Replacement;
import almanac.format.snapshot.Table;
import org.jspecify.annotations.Nullable;

/**
 * The file of an upload in review, with the merges up to that table in it. It has met no edit.
 *
 * @param known see {@link BuiltFile}
 * @param before the same file before it took in the merges since its review began, or null if there were none
 */
record ReviewedFile(
        Table table,
        Replacement replacement,
        LastFiles.@Nullable Known known,
        @Nullable ReviewedFile before) {

    /** Each look after a merge adds a run to the file. After so many, one run takes their place. */
    private static final int MOST_LATER_RUNS = 8;

    /** What a file that is not inline takes of the heap. */
    private static final int REFERENCE_BYTES = 200;

    static ReviewedFile of(Prepared work, LastFiles.@Nullable Known known) {
        return new ReviewedFile(work.table(), work.replacement(), known, null);
    }

    Prepared meeting(Rebased nothing) {
        return new Prepared(table, replacement, nothing);
    }

    /** Whether it must be built anew for a later table. */
    boolean isOutdatedBy(Table later) {
        return later.hasOtherColumnsThan(table);
    }

    boolean hasMergesOf(Table later) {
        return later.base().replacedAt() <= table.base().replacedAt();
    }

    /** With the merges up to a later table. */
    ReviewedFile at(Table later, CatchUp catchUp, Rebased nothing) {
        if (hasMergesOf(later)) {
            return new ReviewedFile(later, replacement, known, before);
        }
        ReviewedFile first = requireNonNullElse(before, this);
        ReviewedFile from = runs() - first.runs() < MOST_LATER_RUNS ? this : first;
        return new ReviewedFile(later, catchUp.laterFile(later, from.meeting(nothing)), known, first);
    }

    /** With both of its tables. */
    long heapBytes() {
        return replacement.inlineBytes()
                + 2
                        * (table.baseHeapBytes()
                                + (long) REFERENCE_BYTES
                                        * (table.files().size()
                                                + replacement.file().files().size()));
    }

    private int runs() {
        return replacement.file().differences().size()
                + replacement.overlaid().merges().report().size();
    }
}
