package almanac.engine.upload;

import almanac.engine.AlmanacException;
import almanac.engine.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Damage;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Tasks;
import almanac.format.FileLayer;
import almanac.format.Key;
import almanac.format.RowFile;
import almanac.format.Run;
import almanac.format.Schema;
import almanac.format.Table;
import almanac.format.TableView;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides, while an upload arrives, whether to compare it with the table's previous file. A sample of its rows is looked
 * up at a copy now and then. If most are unchanged, this builder opens the previous file, and from then on only the rows
 * that differ are saved. Once too many have, the rest is saved whole. Tasks only, but for {@link #viewFor}.
 */
final class Likeness implements AutoCloseable {
    private static final int SAMPLE_ROWS = 48;

    /** While the previous file is fetched, a chunk goes through this often, so that the sender doesn't give up. */
    private static final long CHUNK_PAUSE_MILLIS = 2000;

    private final Node node;
    private final Workshop workshop;
    private final Upload upload;
    private @Nullable CompletableFuture<Boolean> deciding;
    private LocalTables.@Nullable Local previous;
    private FileLayer openedFile = FileLayer.EMPTY;
    private volatile @Nullable TableView view;
    private boolean isOpening;
    private boolean isOver;
    private boolean isClosed;
    private long freshBytes;
    private long nextSampleBytes;

    Likeness(Node node, Workshop workshop, Upload upload) {
        this.node = node;
        this.workshop = workshop;
        this.upload = upload;
        // A row that is only marked has no place in the file's order, which the choice among duplicates needs.
        this.isOver = upload.options().duplicates() != Duplicates.REFUSE
                || !upload.options().replaces();
    }

    /** How many bytes of records a difference from this file may have. The upload that has more is stored whole. */
    long roomOver(FileLayer file) {
        long all = (file.rowSet().recordBytes() + file.keyed().bytes())
                * node.sizes().differencePercent()
                / 100;
        long room = all - Run.bytes(file.differences());
        // With little room, most uploads would be compared in vain.
        return room < all / 10 ? 0 : Math.min(room, workshop.differenceBytes());
    }

    /** The previous file, while rows in these columns are being compared with it. Any thread. */
    @Nullable
    TableView viewFor(Schema schema) {
        TableView compared = view;
        return compared != null && compared.schema().equals(schema) ? compared : null;
    }

    boolean isComparing() {
        return view != null || isOpening;
    }

    /** Takes each chunk in turn, and returns it compared if that has come to be worth while. */
    Matched consider(Matched chunk, Schema schema) {
        if (isOver) {
            return chunk;
        }
        Table table = node.table(upload.table());
        FileLayer file = table.base().file();
        if (file.rowSet().isEmpty() || !hasSameColumns(table, schema) || freshBytes >= roomOver(file)) {
            stop();
            return chunk;
        }
        Matched result = chunk.repeated() != null || chunk.fresh().rows() == 0 ? chunk : compare(chunk, table);
        freshBytes += result.fresh().recordBytes();
        return result;
    }

    boolean hasSameColumns(Table table, Schema schema) {
        return schema.equals(table.base().schema()) && upload.renames(table).isEmpty();
    }

    /** Whether the table's file has most rows of the frame at an offset, as they are. False if that can't be found out cheaply. */
    boolean looksAlike(Table table, byte[] packed, int offset) {
        Map<Key, byte[]> sample = new LinkedHashMap<>();
        RowFile.readFrames(packed, offset, offset + RowFile.frameBytes(packed, offset, packed.length - offset), at -> {
            while (sample.size() < SAMPLE_ROWS && at.next()) {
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

    /** Opens the previous file if need be. False if this builder can't, or if the store has lost any of the table. */
    boolean tryToOpen(Table table) {
        return Tasks.attempt("open the previous file", () -> {
            if (previous == null && node.damage().survey(upload.table()) != null) {
                throw Damage.error();
            }
            open(table);
        });
    }

    /** The previous file. It stays open until this is closed. */
    LocalTables.Local open(Table table) {
        if (previous == null) {
            LocalTables.Local opened = workshop.previousFiles().open(upload.table(), table);
            if (previous != null || isClosed) {
                opened.close();
            } else {
                previous = opened;
                openedFile = table.base().file();
            }
        }
        if (previous == null) {
            throw UploadWorkflow.overtaken();
        }
        return previous;
    }

    /** As it was laid out when it was opened. Its differences may have been merged since. */
    FileLayer openedFile() {
        return openedFile;
    }

    /** Has the next use fetch the previous file again, and returns what to tell the upload that met the damage. */
    AlmanacException damaged() {
        AlmanacException failure = previous == null ? UploadWorkflow.overtaken() : previous.damaged();
        stop();
        release();
        return failure;
    }

    /** The rest of the file is saved whole. */
    void stop() {
        isOver = true;
        view = null;
    }

    @Override
    public void close() {
        isClosed = true;
        stop();
        release();
    }

    private Matched compare(Matched chunk, Table table) {
        boolean isFirst = deciding == null;
        if ((deciding == null || deciding.isDone()) && view == null && freshBytes >= nextSampleBytes) {
            nextSampleBytes = 2 * freshBytes + node.sizes().rowFileBytes();
            deciding = node.scheduler()
                    .spawn(() -> looksAlike(table, chunk.fresh().frames().getFirst(), 0) && begin(table));
        }
        // A file that didn't start alike seldom becomes so, and doesn't wait for its later samples.
        if (deciding != null && (isFirst || isOpening)) {
            node.scheduler().awaitDone(deciding, CHUNK_PAUSE_MILLIS);
        }
        TableView compared = view;
        if (compared == null) {
            return chunk;
        }
        List<CompletableFuture<Matched>> pieces = chunk.fresh().frames().stream()
                .map(frame -> node.scheduler().compute(() -> Matched.again(frame, compared)))
                .toList();
        return Matched.joined(pieces.stream().map(node::await).toList());
    }

    private boolean begin(Table table) {
        isOpening = !isOver;
        boolean isOpen = isOpening && tryToOpen(table);
        isOpening = false;
        if (isOpen && !isOver) {
            view = open(table).view();
        } else {
            stop();
        }
        return view != null;
    }

    private void release() {
        if (previous != null) {
            previous.close();
            previous = null;
        }
    }
}
