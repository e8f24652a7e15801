package almanac.engine.upload;

import almanac.engine.core.AlmanacException;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.protocol.Upload;
import almanac.engine.rebase.Comparison;
import almanac.engine.rebase.Preview;
import almanac.engine.rebase.Replacement;
import almanac.engine.storage.LocalTables;
import almanac.format.bytes.CorruptFileException;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.function.Supplier;

/** Counts what a file that is stored whole changes in the table's last one. A difference has its counts anyway. Tasks only. */
final class WholeFileChanges {
    /** Larger files are compared only where a guard is in doubt, since that takes as long as a dry run. */
    private static final long SMALL_ROWS = 100_000;

    private WholeFileChanges() {}

    static boolean areCheap(Table table, Replacement whole) {
        return Math.max(table.base().file().rows(), whole.file().rows()) <= SMALL_ROWS;
    }

    /** The replacement, with its counts if they are cheap or needed. Only then does it fail for want of the last file. */
    static Replacement counted(
            Node node, LocalTables local, Upload upload, Table table, Replacement whole, boolean areNeeded) {
        if (whole.knownChanges() != null || !(areNeeded || areCheap(table, whole))) {
            return whole;
        }
        if (table.base().file().files().isEmpty()) {
            return whole.comparedAs(new FileChanges(whole.file().rows(), 0, 0));
        }
        Table unedited = new Table(Snapshot.none(table.snapshot().seed()), table.base());
        Supplier<Preview> compare = () -> Comparison.of(node, local, unedited, whole, List.of(), null);
        try {
            Preview found = areNeeded ? node.damage().explaining(upload.table(), compare) : compare.get();
            return whole.comparedAs(new FileChanges(found.added(), found.changed(), found.removed()));
        } catch (AlmanacException | MissingObjectException | CorruptFileException e) {
            if (areNeeded) {
                throw e;
            }
            return whole;
        }
    }
}
