package almanac.engine.upload;

import almanac.engine.build.RowFileWriter;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowPacker;
import almanac.format.rows.RowSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Writes rows again with more columns, whose cells are empty. Each of the others goes to the column of its name. Tasks only. */
final class Widening {
    private static final int FILES_AT_ONCE = 4;

    private final Node node;
    private final String tenant;
    private final KeyHash hash;
    private final Packing packing;

    /** For each of the wide row's cells, its position in the narrow one, or -1 if it is new. */
    private final int[] sources;

    private final int narrowCells;

    Widening(Node node, String tenant, KeyHash hash, Schema narrow, Schema wide) {
        this.node = node;
        this.tenant = tenant;
        this.hash = hash;
        this.packing = new Packing(hash);
        this.sources = wide.cellsIn(narrow);
        this.narrowCells = narrow.cellCount();
    }

    /** In their order, with any duplicates. It closes the writer. */
    RowSet of(RowSet rows, RowFileWriter writer) {
        try (writer) {
            for (List<FileRef> files : rows.files().stream()
                    .gather(Gatherers.windowFixed(FILES_AT_ONCE))
                    .toList()) {
                write(
                        2 * files.stream().mapToLong(FileRef::length).sum(),
                        files.stream()
                                .<Supplier<RowFile.Frames>>map(file -> () -> of(file))
                                .toList(),
                        writer);
            }
            return new RowSet(writer.finish());
        }
    }

    /** The rows of a file that has only keyed layers. It closes the writer. */
    RowSet of(List<Layer> layers, RowFileWriter writer) {
        int bits = Slice.bitsFor(layers, node.sizes().sliceBytes());
        long bytes = layers.stream().mapToLong(layer -> layer.files().bytes()).sum() >> bits;
        try (writer) {
            Slice.ALL.split(bits).forEach(slice -> write(2 * bytes, List.of(() -> of(layers, slice)), writer));
            return new RowSet(writer.finish());
        }
    }

    /** A value of a difference. Any thread. */
    Value of(Value row) {
        return row.kind().deletes() ? row : new Value(row.kind(), cells(row.bytes()));
    }

    private void write(long heldBytes, List<Supplier<RowFile.Frames>> pieces, RowFileWriter writer) {
        node.workspace()
                .run(
                        tenant,
                        heldBytes,
                        () -> pieces.stream()
                                .map(node.scheduler()::spawn)
                                .toList()
                                .forEach(frames -> writer.add(node.await(frames))));
    }

    private RowFile.Frames of(FileRef file) {
        byte[] packed = node.await(node.files().readOnce(file, Lane.BULK));
        return node.compute(() -> {
            RowPacker packer = packing.packer();
            RowFile.read(file, packed, at -> {
                while (at.next()) {
                    packer.add(at.key(), cells(at.value()));
                }
            });
            return packer.take();
        });
    }

    private RowFile.Frames of(List<Layer> layers, Slice slice) {
        MergeCursor at = node.layers().open(layers, hash, slice, Lane.BULK);
        return node.compute(() -> {
            RowPacker packer = packing.packer();
            while (at.nextRow()) {
                packer.add(at.key().bytes(), cells(at.value().bytes()));
            }
            return packer.take();
        });
    }

    private byte[] cells(byte[] narrow) {
        Encoder out = new Encoder(narrow.length + sources.length);
        Decoder in = new Decoder(narrow);
        long[] spans = new long[narrowCells];
        Arrays.setAll(spans, _ -> in.span());
        for (int source : sources) {
            long span = source < 0 ? Span.of(0, 0) : spans[source];
            out.number(Span.length(span)).raw(narrow, Span.start(span), Span.length(span));
        }
        return out.toBytes();
    }
}
