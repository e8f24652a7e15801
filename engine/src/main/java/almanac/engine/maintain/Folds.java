package almanac.engine.maintain;

import static java.util.Objects.requireNonNull;

import almanac.engine.build.FileBuilder;
import almanac.engine.build.NextHolders;
import almanac.engine.build.NumberedFile;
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
import almanac.engine.task.Permits;
import almanac.format.cells.Key;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Projection;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowPacker;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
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
    private record Piece(long bytes, Supplier<RowFile.Frames> read) {}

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
     * @param isPurge whether a full store takes its objects, and the cells of removed columns are left out
     */
    public FileLayer rewrite(TableName name, Table table, FileLayer source, Claims.Held claim, boolean isPurge) {
        Settings.Sizes sizes = node.sizes();
        long seed = table.snapshot().seed();
        ObjectWriter objects = new ObjectWriter(node, claim.id(), 0).of(name);
        if (isPurge) {
            objects.freeingRoom();
        }
        // A table that grows by merges and differences is never replaced whole.
        int planned = source.hasRowFiles() && node.placement(name).shards() == null
                ? chosenShards(name, table, source.rowSet().copyBytes())
                : source.shards();
        Staging staging = new Staging(node, name, claim.guard(), _ -> planned);
        Packing packing = new Packing(table.hash());
        Projection projection = table.projection();
        UnaryOperator<byte[]> change = projection.isNone() ? null : isPurge ? projection::erased : projection::padded;
        RowSet rows;
        try (NumberedFile old = new NumberedFile(node, workshop.local(), name, table, source);
                RowFileWriter writer = new RowFileWriter(
                        node.scheduler(),
                        workshop.outbox(),
                        objects,
                        sizes.rowFileBytes(),
                        sizes.keyedBytes(),
                        file -> staging.offer(file, seed))) {
            for (List<Piece> pieces : piecesOf(old, packing, change).stream()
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
                                        .map(piece -> node.scheduler().spawn(piece.read()))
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
            int shards = source.hasRowFiles() ? planned : chosenShards(name, table, rows.copyBytes());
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

    private int chosenShards(TableName name, Table table, long bytes) {
        return table.schema().match() == KeyKind.Match.CIDR ? 1 : new NextHolders(node, name).choose(bytes);
    }

    private List<Piece> piecesOf(NumberedFile old, Packing packing, @Nullable UnaryOperator<byte[]> change) {
        FileLayer source = old.file();
        List<Slice> slices =
                Slice.ALL.split(Slice.bitsFor(source.layers(), node.sizes().sliceBytes()));
        old.awaitHosts();
        LongPredicate isFirst = old.repeatsKeys() ? firstRowsOfChangedKeys(old, slices) : _ -> true;
        List<Piece> pieces = new ArrayList<>();
        List<FileRef> files = source.rowSet().files();
        // A file in shards is read from the store, and so is held twice.
        int copies = source.shards() > 1 ? 2 : 1;
        IntStream.range(0, files.size())
                .forEach(number -> pieces.add(new Piece(
                        (long) copies * files.get(number).length(),
                        () -> old.rewrite(number, packing, change, _ -> true, isFirst))));
        long keyedBytes = source.keyed().bytes() + Run.bytes(source.differences());
        slices.forEach(slice ->
                pieces.add(new Piece(keyedBytes / slices.size(), () -> unnumbered(old, slice, packing, change))));
        return pieces;
    }

    private static LongPredicate firstRowsOfChangedKeys(NumberedFile old, List<Slice> slices) {
        RoaringBitmap firsts = new RoaringBitmap();
        for (Slice slice : slices) {
            old.lookUp(keysIn(old, slice), (_, _, number) -> {
                if (number >= 0) {
                    firsts.add((int) number);
                }
            });
        }
        return row -> firsts.contains((int) row);
    }

    /** The rows of a slice whose keys no row file has. */
    private static RowFile.Frames unnumbered(
            NumberedFile old, Slice slice, Packing packing, @Nullable UnaryOperator<byte[]> change) {
        List<Key> keys = keysIn(old, slice);
        RowPacker packer = packing.packer();
        old.lookUp(keys, (index, cells, number) -> {
            if (number < 0) {
                byte[] row = requireNonNull(cells);
                packer.add(keys.get(index).bytes(), change == null ? row : change.apply(row));
            }
        });
        return old.local().compute(packer::take);
    }

    /** Those that have a row in the keyed files. */
    private static List<Key> keysIn(NumberedFile old, Slice slice) {
        return old.local().compute(() -> {
            List<Key> keys = new ArrayList<>();
            for (MergeCursor at = MergeCursor.of(old.layers(), old.hash(), slice); at.nextRow(); ) {
                keys.add(at.key());
            }
            return keys;
        });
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
                || !workshop.mayRewrite(node.catalog(), name, table)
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
