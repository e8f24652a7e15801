package almanac.engine.upload;

import almanac.engine.build.MergeBuilder;
import almanac.engine.port.SkippedLines;
import almanac.engine.rebase.Replacement;
import almanac.format.cells.Key;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What {@link NextFile} has made of an upload's {@link Contents}.
 *
 * @param builtOn the table whose file it is a difference from. Any will do for one that is whole
 * @param sent tells where it differs from the file that was sent
 * @param merge null unless it is a merge
 * @param known what to remember of its bytes once it is committed, if anything
 */
record BuiltFile(
        Replacement replacement,
        Table builtOn,
        Sent sent,
        @Nullable MergeBuilder merge,
        LastFiles.@Nullable Known known) {

    /** A row that an upload only repeats is built as later merges have left it. */
    record Sent(UnaryOperator<List<Key>> unsentAmong, UnaryOperator<List<Key>> unrepeatedAmong) {
        static final Sent AS_BUILT = new Sent(UnaryOperator.identity(), UnaryOperator.identity());
    }

    static BuiltFile of(Replacement replacement, Table builtOn) {
        return new BuiltFile(replacement, builtOn, Sent.AS_BUILT, null, null);
    }

    BuiltFile describedBy(@Nullable SkippedLines skipped, LastFiles.@Nullable Known bytes) {
        return new BuiltFile(replacement.skipping(skipped), builtOn, sent, merge, bytes);
    }

    /** As much of the table as a dry run must compare with it. */
    Table toCompare(Table table) {
        return merge == null ? table : merge.narrowed(table);
    }
}
