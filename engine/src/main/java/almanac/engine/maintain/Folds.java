package almanac.engine.maintain;

import almanac.engine.build.FileBuilder;
import almanac.engine.build.NextHolders;
import almanac.engine.build.RowFileWriter;
import almanac.engine.build.Staging;
import almanac.engine.build.Workshop;
import almanac.engine.catalog.Claims;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.protocol.DifferenceRoom;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.Fold;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Writes;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Permits;
import almanac.format.cells.KeyKind;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import almanac.format.view.StandingRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a table's file anew with its differences applied, in the background. A fold is committed like a compaction: it
 * changes no row and no version. It gives way to any upload that may replace the file, since that may hold the numbers of
 * the present rows, and may well make the fold needless. Tasks only.
 */
public final class Folds {
    private static final Logger LOG = LoggerFactory.getLogger(Folds.class);

    /** Nobody waits for a fold, so it leaves the cores to those who do. */
    private static final int THREADS = 2;

    private static final long WATCH_MILLIS = 250;

    /** Some of a file's rows, and about how many bytes they have once packed. */
    private record Piece(long bytes, Function<StandingRows, RowFile.Frames> read) {}

    private final Node node;
    private final Writes writes;
    private final Workshop workshop;
    private final Set<TableName> underWay = new HashSet<>();
    /** Small files have turns of their own, so as not to wait minutes for a large one. */
    private final Permits smallFolds;

    private final Permits largeFolds;

    public Folds(Node node, Writes writes, Workshop workshop) {
        this.node = node;
        this.writes = writes;
        this.workshop = workshop;
        this.smallFolds = new Permits(node.scheduler(), 2);
        this.largeFolds = new Permits(node.scheduler(), 1);
    }

    public void start() {
        node.calls().answer(Fold.class, this::answer);
    }

    /**
     * Saves the rows of {@code source}, a file in the table's columns, as a file without differences, and has the copies fetch
     * that. The claim owns its objects, and closing it ends the work. A small file stays inline.
     *
     * @param isPurge whether a full store takes its objects
     */
    public FileLayer rewrite(TableName name, Table table, FileLayer source, Claims.Held claim, boolean isPurge) {
        Settings.Sizes sizes = node.sizes();
        long seed = table.snapshot().seed();
        ObjectWriter objects = new ObjectWriter(node, claim.id(), 0);
        if (isPurge) {
            objects.freeingRoom();
        }
        Staging staging = new Staging(node, name, claim.guard());
        Packing packing = new Packing(table.hash());
        RowSet rows;
        try (LocalTables.Local local = workshop.local().open(table.schema(), table.hash(), source.stack());
                RowFileWriter writer = new RowFileWriter(
                        node.scheduler(),
                        workshop.outbox(),
                        objects,
                        sizes.rowFileBytes(),
                        sizes.keyedBytes(),
                        file -> staging.offer(file, seed))) {
            for (List<Piece> pieces : piecesOf(source).stream()
                    .gather(Gatherers.windowFixed(THREADS))
                    .toList()) {
                if (!node.catalog().holds(claim.guard())) {
                    throw ErrorCode.UNAVAILABLE.because("The rewrite of " + name + " lost its claim.");
                }
                long bytes = pieces.stream().mapToLong(Piece::bytes).sum();
                node.workspace()
                        .run(
                                name.tenant(),
                                bytes,
                                () -> pieces.stream()
                                        .map(piece -> node.scheduler()
                                                .spawn(() -> local.compute(() ->
                                                        piece.read().apply(new StandingRows(local.view(), packing)))))
                                        .toList()
                                        .forEach(frames -> writer.add(node.await(frames))));
            }
            rows = new RowSet(writer.finish());
        }
        if (table.isCountSure() && rows.rows() != source.rows()) {
            throw new IllegalStateException("a file of " + source.rows() + " rows was folded into " + rows.rows());
        }
        FileBuilder builder = new FileBuilder(node, name, Duplicates.REFUSE, seed);
        FileLayer file;
        // Rows that are in row files stay in such, however few, since only those keep the order that a listing has
        // begun.
        if (builder.isSmall(rows) && (!source.hasRowFiles() || rows.rows() == 0)) {
            file = builder.keyed(rows, source.endsWithLineBreak(), workshop, objects);
            staging.add(file.files());
        } else {
            int shards = source.hasRowFiles() || table.schema().match() == KeyKind.Match.CIDR
                    ? source.shards()
                    : new NextHolders(node, name).choose(rows.copyBytes());
            file = new FileLayer(
                    FileSet.EMPTY,
                    FileBuilder.saved(rows, objects).inShards(shards),
                    List.of(),
                    rows.rows(),
                    source.endsWithLineBreak());
            staging.index(file.rowSet(), seed, true);
        }
        staging.await();
        return file.withErasedRows(source.erasedRows());
    }

    private List<Piece> piecesOf(FileLayer source) {
        List<Piece> pieces = new ArrayList<>();
        List<FileRef> files = source.rowSet().files();
        IntStream.range(0, files.size())
                .forEach(number ->
                        pieces.add(new Piece(files.get(number).length(), rows -> rows.ofRowFile(number, _ -> true))));
        int bits = Slice.bitsFor(source.layers(), node.sizes().sliceBytes());
        long keyedBytes = source.keyed().bytes() + Run.bytes(source.differences());
        Slice.ALL.split(bits).forEach(slice -> pieces.add(new Piece(keyedBytes >> bits, rows -> rows.ofKeyed(slice))));
        return pieces;
    }

    private boolean answer(Fold fold) {
        node.catalog().awaitRevision(fold.generation());
        boolean isSmall = !node.table(fold.table()).base().file().hasRowFiles();
        if (!underWay.add(fold.table())) {
            return false;
        }
        try {
            return (isSmall ? smallFolds : largeFolds).with(() -> fold(fold.table()));
        } finally {
            underWay.remove(fold.table());
        }
    }

    private boolean fold(TableName name) {
        Claims.Source source = Claims.Source.of(node.pointer(name));
        Table table = node.table(name);
        FileLayer file = table.base().file();
        if (!DifferenceRoom.of(file, node.sizes()).isFoldDue()
                || Fold.isRaced(node.catalog(), name)
                || !node.store().hasRoomForUploads()) {
            return false;
        }
        if (file.hasRowFiles()) {
            LOG.info("Folding {} bytes of differences into the file of {}", Run.bytes(file.differences()), name);
        }
        try (Claims.Held claim = node.claims().open(null, source)) {
            CompletableFuture<FileLayer> folded =
                    node.scheduler().spawn(() -> rewrite(name, table, file, claim, false));
            while (!node.scheduler().awaitDone(folded, WATCH_MILLIS)) {
                if (Fold.isRaced(node.catalog(), name)) {
                    return false;
                }
            }
            writes.send(name, new Operation.Fold(file, node.await(folded), claim.guard()));
            return true;
        }
    }
}
