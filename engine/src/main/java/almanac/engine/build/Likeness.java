package almanac.engine.build;

import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.storage.FileRows;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.cells.Schema;
import almanac.format.rows.PackedFrame;
import almanac.format.rows.Packing;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import almanac.format.view.TableView;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides, while an upload arrives, whether to compare it with the table's previous file. A sample of its rows is looked
 * up at a copy now and then. If most are unchanged, this builder opens the {@link PreviousFile}, or begins a {@link ShardComparison}, and from then on only the
 * rows that differ are saved. Once too many have, the rest is saved whole. Tasks only, but for {@link #viewFor}.
 */
public final class Likeness {
    private static final int SAMPLE_ROWS = 48;
    /** While the previous file is fetched, a chunk goes through this often, so that the sender doesn't give up. */
    private static final long CHUNK_PAUSE_MILLIS = 2000;

    /** It only moves down this list. */
    private sealed interface Stage {}

    private record Sampling() implements Stage {}

    private record Opening() implements Stage {}

    private record Comparing(TableView view) implements Stage {}

    private record AtHolders(ShardComparison holders) implements Stage {}

    private record Over() implements Stage {}

    private final Node node;
    private final Workshop workshop;
    private final Upload upload;
    private final PreviousFile previous;
    private volatile Stage stage;
    private @Nullable CompletableFuture<Boolean> deciding;
    private int samples;
    private long comparedSet;
    private long freshBytes;
    private long nextSampleBytes;

    public Likeness(Node node, Workshop workshop, Upload upload, PreviousFile previous) {
        this.node = node;
        this.workshop = workshop;
        this.upload = upload;
        this.previous = previous;
        // A row that is only marked has no place in the file's order, which the choice among duplicates needs.
        boolean mayMark =
                upload.options().duplicates() == Duplicates.REFUSE && upload.plan() instanceof UploadPlan.Replace;
        this.stage = mayMark ? new Sampling() : new Over();
    }

    /** The previous file, while rows in these columns are being compared with it. Any thread. */
    public @Nullable TableView viewFor(Schema schema) {
        return stage instanceof Comparing(TableView view) && view.schema().equals(schema) ? view : null;
    }

    /** The id of the row set whose numbers the compared chunks have. Any thread that has such a chunk. */
    public long comparedSet() {
        return comparedSet;
    }

    public boolean isComparing() {
        return stage instanceof Opening || stage instanceof Comparing || stage instanceof AtHolders;
    }

    /** Takes each chunk in turn, and returns it compared if that has come to be worth while. */
    public Matched consider(Matched chunk, Schema schema, Packing packing) {
        if (stage instanceof Over) {
            return chunk;
        }
        Table table = node.table(upload.table());
        FileLayer file = table.base().file();
        if (!file.hasRowFiles()
                || !hasSameColumns(table, schema)
                || new NextShards(node, upload).areAskedToChange()
                || freshBytes >= workshop.roomOver(file)) {
            stop();
            return chunk;
        }
        Matched result = chunk.repeated() != null || chunk.fresh().rows() == 0 ? chunk : compare(chunk, table, packing);
        freshBytes += result.fresh().recordBytes();
        return result;
    }

    boolean hasSameColumns(Table table, Schema schema) {
        return schema.equals(table.base().schema())
                && upload.columns().renames(table).isEmpty();
    }

    /** Whether the table's file has most rows of a frame, as they are. False if that can't be found out cheaply. */
    boolean looksAlike(Table table, PackedFrame frame) {
        Map<Key, byte[]> sample = new LinkedHashMap<>();
        frame.sample(SAMPLE_ROWS, at -> {
            while (at.next()) {
                sample.put(Key.of(table.hash(), at.key()), at.value());
            }
        });
        FileRows.Source source = new FileRows.Source(
                upload.table(), table.snapshot().seed(), table.base().file(), false);
        Map<Key, byte[]> old = new HashMap<>();
        if (!Tasks.attempt("sample", () -> old.putAll(node.fileRows().find(source, sample.keySet(), Lane.PROMPT)))) {
            return false;
        }
        long others = sample.entrySet().stream()
                .filter(row -> !Arrays.equals(row.getValue(), old.get(row.getKey())))
                .count();
        return 100 * others <= (long) sample.size() * node.sizes().differencePercent();
    }

    /** The rest of the file is saved whole. */
    public void stop() {
        stage = new Over();
    }

    private Matched compare(Matched chunk, Table table, Packing packing) {

        if (stage instanceof Sampling && (deciding == null || deciding.isDone()) && freshBytes >= nextSampleBytes) {
            samples++;
            nextSampleBytes = 2 * freshBytes + node.sizes().rowFileBytes();
            deciding = node.scheduler()
                    .spawn(() -> looksAlike(table, chunk.fresh().frames().getFirst()) && begin(table));
        }
        // All parts wait for the first sample. A file that didn't start alike seldom becomes so, and waits for no
        // other.
        if (deciding != null && (samples == 1 || stage instanceof Opening)) {
            node.scheduler().awaitDone(deciding, CHUNK_PAUSE_MILLIS);
        }
        Function<PackedFrame, CompletableFuture<@Nullable Matched>> comparing = switch (stage) {
            case Comparing(TableView view) ->
                frame -> node.scheduler().compute(() -> Matched.again(frame, view, packing));
            case AtHolders(ShardComparison holders) ->
                frame -> node.scheduler().spawn(() -> holders.compare(frame, packing));
            default -> null;
        };
        if (comparing == null) {
            return chunk;
        }
        List<CompletableFuture<@Nullable Matched>> asked =
                chunk.fresh().frames().stream().map(comparing).toList();
        List<Matched> pieces =
                asked.stream().map(node::await).filter(Objects::nonNull).toList();
        return pieces.size() < asked.size() ? chunk : Matched.joined(pieces);
    }

    private boolean begin(Table table) {
        if (stage instanceof Sampling) {
            stage = new Opening();
            PreviousFile.Open open = previous.tryToOpen(table);
            comparedSet = open == null ? 0 : open.file().rowSet().id();
            if (open == null || !(stage instanceof Opening)) {
                stage = new Over();
            } else if (open.file().shards() > 1) {
                stage = new AtHolders(new ShardComparison(node, upload.table(), open));
            } else {
                stage = new Comparing(open.local().view());
            }
        }
        return isComparing();
    }
}
