package almanac.engine.upload;

import almanac.engine.build.FileBuilder;
import almanac.engine.build.Matched;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.Encoding;
import almanac.engine.node.Node;
import almanac.engine.port.Body;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.SmallFile;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.rebase.Replacement;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Builds {@link SmallFile}s. It decides nothing: a file that it can't build goes the long way, and is judged there. */
final class SmallFiles {
    /** A sender that is slower than this has its base recorded first, as a large file does. */
    private static final long ARRIVAL_MILLIS = 20;

    private final Node node;
    private final UploadLog log;
    private final RowParser parser;

    SmallFiles(Node node, UploadLog log, RowParser parser) {
        this.node = node;
        this.log = log;
        this.parser = parser;
    }

    @Nullable
    SmallFile build(Upload draft, Body body, Encoding encoding) {
        if (encoding.compression() != Encoding.Compression.NONE
                || !(draft.plan() instanceof UploadPlan.Replace)
                || draft.savesParts()) {
            return null;
        }
        CompletableFuture<Body> whole = body.unasked().orElse(null);
        if (whole == null || !draft.plan().commits() || !node.scheduler().awaitDone(whole, ARRIVAL_MILLIS)) {
            return null;
        }
        try (Intake intake = new Intake(
                node,
                parser,
                node.await(whole),
                draft.options().dialectOfFile(encoding),
                1,
                log.quotaBytes(draft.table()))) {
            return build(draft, intake);
        } catch (AlmanacException | MissingObjectException _) {
            return null;
        }
    }

    private @Nullable SmallFile build(Upload draft, Intake intake) {
        long roomBytes = Math.min(log.checkRoom(draft), node.sizes().inlineBytes());
        if (!log.workshop().quotas().mayLinger(draft.table())) {
            return null;
        }
        List<String> header = intake.header(draft);
        Table table = node.table(draft.table());
        Schema schema = draft.columns().schemaFor(table, header);
        ColumnRules rules =
                draft.columns().rulesFor(node.placement(draft.table()).policy().effectiveRules(), table, schema);
        Packing packing = new Packing(table.hash());
        RowParser.Reading<RowFile.Frames> reading =
                intake.read(draft, schema, rules, () -> new Matched.Handler(packing.packer()));
        List<RowFile.Frames> frames = new ArrayList<>();
        // A few bytes of Parquet or JSON Lines can hold any amount of rows.
        long leftBytes = Math.min(roomBytes, node.sizes().keyedBytes());
        for (var next = node.await(reading.next()); next.isPresent(); next = node.await(reading.next())) {
            frames.add(next.get().value());
            leftBytes -= frames.getLast().recordBytes();
            if (leftBytes < 0) {
                return null;
            }
        }
        FileRef rows = RowFile.seal(frames);
        if (rows.rows() == 0) {
            return null;
        }
        RowParser.Totals totals = node.await(reading.end());
        FileRef file = new FileBuilder(node, draft, table.snapshot().seed()).sort(List.of(rows));
        Replacement built = Replacement.of(
                        draft.columns().afterReplace(table, schema),
                        FileLayer.keyed(new FileSet(List.of(file)), !totals.endsInsideLine()))
                .skipping(RowParser.Totals.skippedIn(List.of(totals)));
        return file.length() > roomBytes
                ? null
                : new SmallFile(
                        header,
                        table.snapshot().seed(),
                        WholeFileChanges.counted(
                                node,
                                log.workshop().local(),
                                draft,
                                table,
                                built,
                                draft.checks().guardsRemovals(table)),
                        totals.digest(),
                        rules,
                        table.base().version(),
                        table.lineage().purges());
    }
}
