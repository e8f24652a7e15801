package almanac.engine.build;

import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.DifferenceRoom;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.storage.FileRows;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.cells.Keys;
import almanac.format.cells.Schema;
import almanac.format.rows.PackedFrame;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, while an upload arrives, whether to compare it with the table's previous file. A sample of its rows is looked
 * up at a copy now and then. If most are unchanged, a {@link FrameComparison} begins, and from then on only the
 * rows that differ are saved. Once too many have, the rest is saved whole. Tasks only, but for {@link #packingFor}.
 */
public final class Likeness {
    private static final int SAMPLE_ROWS = 48;
    private static final int SHUFFLED_SAMPLE_ROWS = 4096;
    /** While the first sample takes long, a chunk goes through this often, so that the sender doesn't give up. */
    private static final long CHUNK_PAUSE_MILLIS = 2000;

    /** Such a chunk waits this much longer beside the others, since a few that aren't compared can fill a difference's room. */
    private static final long CHUNK_PATIENCE_MILLIS = 10_000;

    private static final String UNLIKE = "it differs from the last one in more rows than a difference has room for";

    /** It only moves down this list. */
    private sealed interface Stage {}

    private record Sampling() implements Stage {}

    private record Comparing(FrameComparison holders, Schema schema) implements Stage {}

    private record Over() implements Stage {}

    private final Node node;
    private final Workshop workshop;
    private final Upload upload;
    private final PreviousFile previous;
    private volatile Stage stage;
    private @Nullable CompletableFuture<Boolean> deciding;
    private @Nullable FrameComparison comparison;

    /** A file that lacks one of the sampled rows, or has it otherwise. */
    private @Nullable FileLayer unlike;

    private int samples;
    private long comparedSet;
    private long freshBytes;
    private long nextSampleBytes;
    private String whyWhole;

    public Likeness(Node node, Workshop workshop, Upload upload, PreviousFile previous) {
        this.node = node;
        this.workshop = workshop;
        this.upload = upload;
        this.previous = previous;
        // A row that is only marked has no place in the file's order, which the choice among duplicates needs.
        boolean mayMark =
                upload.options().duplicates() == Duplicates.REFUSE && upload.plan() instanceof UploadPlan.Replace;
        this.stage = mayMark ? new Sampling() : new Over();
        this.whyWhole = mayMark ? UNLIKE : "it may have duplicate keys";
    }

    /** How to pack the next chunk, given the upload's own way. Any thread. */
    public Packing packingFor(Schema schema, Packing own) {
        return stage instanceof Comparing comparing && comparing.schema().equals(schema)
                ? Objects.requireNonNullElse(comparing.holders().likePrevious(), own)
                : own;
    }

    /** The id of the row set whose numbers the compared chunks have. Any thread that has such a chunk. */
    public long comparedSet() {
        return comparedSet;
    }

    public boolean isComparing() {
        return stage instanceof Comparing;
    }

    /**
     * Whether a sample has shown that the file which was built from the upload's rows differs from the table's. A part may have
     * been sent again since its sample, and a merge may lie over a sampled row.
     */
    public boolean hasSeenDiffer(FileLayer built, Table table) {
        return !upload.resumable()
                && built.layers().isEmpty()
                && table.base().file().equals(unlike);
    }

    /** Takes each chunk in turn, and has it compared if that has come to be worth while. */
    public CompletableFuture<Matched> consider(RowFile.Frames chunk, Schema schema, Packing packing) {
        if (!(stage instanceof Over) && chunk.rows() > 0) {
            decide(chunk, schema);
        }
        CompletableFuture<Boolean> first = samples == 1 ? deciding : null;
        if (stage instanceof Sampling && first != null && !first.isDone()) {
            return node.scheduler().spawn(() -> {
                if (!node.scheduler().awaitDone(first, CHUNK_PATIENCE_MILLIS)) {
                    whyWhole = "the copies or the store were slow to answer as it arrived";
                }
                return node.await(asDecided(chunk, packing));
            });
        }
        return asDecided(chunk, packing);
    }

    private CompletableFuture<Matched> asDecided(RowFile.Frames chunk, Packing packing) {
        if (stage instanceof Comparing comparing && chunk.rows() > 0) {
            return node.scheduler().spawn(() -> toKeep(compare(chunk, comparing.holders(), packing), packing));
        }
        return hasBorrowedCodec(chunk)
                ? node.scheduler().spawn(() -> toKeep(Matched.notCompared(chunk), packing))
                : CompletableFuture.completedFuture(toKeep(Matched.notCompared(chunk), packing));
    }

    boolean hasSameColumns(Table table, Schema schema) {
        return upload.columns().areLikeTables(table, schema);
    }

    /** Whether the table's file has most rows of a frame, as they are. False if that can't be found out cheaply. */
    boolean looksAlike(Table table, PackedFrame frame) {
        Map<Key, byte[]> sample = sampleOf(table, frame, SAMPLE_ROWS);
        FileRows.Source source = new FileRows.Source(
                upload.table(), table.snapshot().seed(), table.base().file(), false);
        Map<Key, byte[]> old = new HashMap<>();
        // A prompt read soon passes a silent copy, but gives up on busy ones after a second.
        if (Stream.of(Lane.PROMPT, Lane.BULK)
                .noneMatch(lane -> Tasks.attempt(
                        "sample", () -> old.putAll(node.fileRows().find(source, sample.keySet(), lane))))) {
            whyWhole = "no copy answered as it arrived";
            // It says nothing of the file, so the next chunk is sampled too.
            nextSampleBytes = 0;
            return false;
        }
        long changed = changedAmong(sample, old);
        if (changed > 0) {
            unlike = source.file();
        }
        if (100 * changed > (long) sample.size() * node.sizes().differencePercent()) {
            return false;
        }
        if (DifferenceRoom.areLookupsDear(source.file())) {
            Tasks.attempt("sample the order", () -> stopIfShuffled(table, source, frame, List.copyOf(sample.keySet())));
        }
        return true;
    }

    /** A file that may have no change is compared all the same, since only that tells whether it is a repeat. */
    private void stopIfShuffled(Table table, FileRows.Source source, PackedFrame frame, List<Key> sample) {
        Keys keys = Keys.of(sample.size(), index -> sample.get(index).bytes());
        if (node.fileRows().findNumbered(source, keys).areScattered()) {
            Map<Key, byte[]> more = node.compute(() -> sampleOf(table, frame, SHUFFLED_SAMPLE_ROWS));
            if (changedAmong(more, node.fileRows().find(source, more.keySet(), Lane.BULK)) > 0) {
                stopSince("its rows are in another order than the last one's");
            }
        }
    }

    private static Map<Key, byte[]> sampleOf(Table table, PackedFrame frame, int rows) {
        Map<Key, byte[]> sample = new LinkedHashMap<>();
        frame.sample(rows, at -> {
            while (at.next()) {
                sample.put(Key.of(table.hash(), at.key()), at.value());
            }
        });
        return sample;
    }

    private static long changedAmong(Map<Key, byte[]> sample, Map<Key, byte[]> old) {
        return sample.entrySet().stream()
                .filter(row -> !Arrays.equals(row.getValue(), old.get(row.getKey())))
                .count();
    }

    /** The rest of the file is saved whole. */
    public void stop() {
        stage = new Over();
    }

    /** What to say if the file is not stored as a difference. */
    String whyWhole() {
        return whyWhole;
    }

    private void stopSince(String reason) {
        whyWhole = reason;
        stop();
    }

    private void decide(RowFile.Frames chunk, Schema schema) {
        Table table = node.table(upload.table());
        FileLayer file = table.base().file();
        if (!file.hasRowFiles() || freshBytes >= workshop.roomOver(file)) {
            stop();
        } else if (!hasSameColumns(table, schema)) {
            stopSince("its columns have changed");
        } else if (new NextShards(node, upload).areAskedToChange()) {
            stopSince("the table is to have another number of shards");
        }
        if (stage instanceof Over) {
            return;
        }
        if (stage instanceof Sampling && (deciding == null || deciding.isDone()) && freshBytes >= nextSampleBytes) {
            samples++;
            nextSampleBytes = 2 * freshBytes + node.sizes().rowFileBytes();
            // The frame itself may be saved and released meanwhile.
            PackedFrame frame = chunk.frames().getFirst().copy();
            deciding = node.scheduler()
                    .spawn(() -> looksAlike(table, frame) && stage instanceof Sampling && begin(table, schema));
        }
        // All parts wait for the first sample. A file that didn't start alike seldom becomes so, and waits for no
        // other.
        if (deciding != null && samples == 1) {
            node.scheduler().awaitDone(deciding, CHUNK_PAUSE_MILLIS);
        }
    }

    private Matched compare(RowFile.Frames chunk, FrameComparison holders, Packing packing) {
        List<Matched> pieces = new ArrayList<>();
        for (PackedFrame frame : chunk.frames()) {
            Matched piece = holders.compare(frame, packing);
            if (piece == null) {
                whyWhole = "no copy compared some of its rows";
                return Matched.notCompared(chunk);
            }
            pieces.add(piece);
        }
        Matched all = pieces.size() == 1 ? pieces.getFirst() : Matched.joined(pieces);
        // Only a frame that repeats no row is still needed.
        new RowFile.Frames(chunk.frames().stream()
                        .filter(frame -> !all.fresh().frames().contains(frame))
                        .toList())
                .release();
        return all;
    }

    private Matched toKeep(Matched chunk, Packing packing) {
        freshBytes += chunk.fresh().recordBytes();
        return hasBorrowedCodec(chunk.fresh()) ? node.compute(() -> chunk.packedAnew(packing)) : chunk;
    }

    private boolean hasBorrowedCodec(RowFile.Frames rows) {
        return comparison != null && rows.frames().stream().anyMatch(comparison::hasBorrowedCodec);
    }

    /** A repeated row leaves only its number, and is read back from the upload's base. */
    private boolean hasRowFilesOfBase(Table table) {
        Table atBase = table.base().version() <= upload.base() ? table : Origin.tableAtBase(node, upload, table);
        return atBase != null
                && atBase.base().file().sharesRowFilesWith(table.base().file());
    }

    private boolean begin(Table table, Schema schema) {
        if (!previous.seemsSound(table)) {
            stopSince("the store didn't show that it has all of the last one");
        } else if (!hasRowFilesOfBase(table)) {
            stopSince("the last one has been written anew since its base");
        } else if (stage instanceof Sampling) {
            comparedSet = table.base().file().rowSet().id();
            comparison = new FrameComparison(node, upload, table);
            stage = new Comparing(comparison, schema);
            // Builders that only take parts won't build the difference.
            if (upload.progress().builder().equals(node.id())) {
                previous.openAhead(table, workshop.budget());
            }
        }
        return isComparing();
    }
}
