package almanac.engine.upload;

import almanac.engine.AlmanacException;
import almanac.engine.Node;
import almanac.engine.port.Body;
import almanac.engine.port.Encoding;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.RowSorter;
import almanac.engine.rewrite.Replacement;
import almanac.format.FileLayer;
import almanac.format.FileRef;
import almanac.format.FileSet;
import almanac.format.Schema;
import almanac.format.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Builds {@link SmallFile}s. It decides nothing: a file that it can't build goes the long way, and is judged there. */
final class SmallFiles {
    /** A sender that is slower than this has its base recorded first, as a large file does. */
    private static final long ARRIVAL_MILLIS = 20;

    private final Node node;
    private final UploadLog log;
    private final RowSorter sorter;

    SmallFiles(Node node, UploadLog log, RowSorter sorter) {
        this.node = node;
        this.log = log;
        this.sorter = sorter;
    }

    @Nullable
    SmallFile build(Upload draft, Body body, Encoding encoding) {
        if (encoding.compression() != Encoding.Compression.NONE) {
            return null;
        }
        CompletableFuture<Body> whole = body.unasked().orElse(null);
        if (whole == null || draft.options().dryRun() || !node.scheduler().awaitDone(whole, ARRIVAL_MILLIS)) {
            return null;
        }
        try (Intake intake =
                new Intake(node, sorter, node.await(whole), draft.options().dialectOfFile(encoding), 1)) {
            return build(draft, intake);
        } catch (AlmanacException | MissingObjectException _) {
            return null;
        }
    }

    private @Nullable SmallFile build(Upload draft, Intake intake) {
        long roomBytes = Math.min(log.checkRoom(draft.table()), node.sizes().inlineBytes());
        List<String> header = intake.header();
        Table table = node.table(draft.table());
        Schema schema = draft.schemaFor(table, header);
        RowSorter.Spill spill = node.await(intake.spill(schema, table.hash()));
        RowSorter.Sort sort = sorter.sort(List.of(spill), draft.options().duplicates());
        if (spill.rows() == 0 || sort.partitionBits() > 0) {
            return null;
        }
        FileRef file = FileRef.inlineKeyed(node.await(sort.file(0)));
        Replacement built = Replacement.of(
                schema, draft.renames(table), new FileLayer(new FileSet(List.of(file)), !spill.endsInsideLine()));
        return file.length() > roomBytes
                ? null
                : new SmallFile(header, table.snapshot().seed(), built, spill.digest());
    }
}
