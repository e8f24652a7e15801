package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.TableName;
import almanac.engine.port.Shelf;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.view.TableView;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** All that a small copy holds, as one array for the {@link Shelf}. It starts with a label, by which a later
 * process knows whether it is still current. */
record Bundles(CopyFiles from) {
    /** With the references and the base, this stays within what the shelf takes. */
    private static final int MOST_FILE_BYTES = Shelf.MAX_BYTES / 2;

    /** Bundles of any other are erased, and their tables come from the store. */
    private static final int FORMAT_VERSION = 1;

    private record Label(String table, long generation, long version, FileRef snapshot) {
        static Label of(Versioned<Pointer> pointer) {
            return new Label(
                    pointer.name(),
                    pointer.generation(),
                    pointer.get().version(),
                    pointer.get().snapshot());
        }

        static Label decode(Decoder in) {
            return new Label(in.text(), in.number(), in.number(), FileRef.decode(in));
        }

        void encode(Encoder out) {
            snapshot.encode(out.text(table).number(generation).number(version));
        }
    }

    private record Bundled(FileRef file, byte[] bytes) {}

    private record BundledLayer(Layer.Kind kind, List<Bundled> files) {}

    /** Large files are on the disk anyway, and beside them a copy's heap counts for little. Any thread. */
    static boolean fits(CopyState.Loaded loaded) {
        return loaded.parts().stream().allMatch(part -> part.files().isSpilled()) && bytesOf(loaded) <= MOST_FILE_BYTES;
    }

    static long bytesOf(CopyState.Loaded loaded) {
        return loaded.files().keySet().stream().mapToLong(FileRef::length).sum()
                + loaded.base().storedBytes();
    }

    /** The present pointer of a bundle's table, or null unless the bundle is of that one. */
    static @Nullable Versioned<Pointer> pointerOf(
            byte[] bundle, Function<TableName, @Nullable Versioned<Pointer>> present) {
        Decoder in = new Decoder(bundle);
        if (in.number() != FORMAT_VERSION) {
            return null;
        }
        Label label = Label.decode(in);
        Versioned<Pointer> pointer = present.apply(TableName.parse(label.table()));
        return pointer != null && label.equals(Label.of(pointer)) ? pointer : null;
    }

    /** For a thread that may wait for the disk. */
    static byte[] of(Versioned<Pointer> pointer, CopyState.Loaded loaded) {
        Map<KeyedFile, FileRef> names = new HashMap<>();
        loaded.files().forEach((name, file) -> names.put(file, name));
        Encoder out = new Encoder().number(FORMAT_VERSION);
        Label.of(pointer).encode(out);
        out.number(loaded.view().hash().seed());
        loaded.base().encode(out);
        return out.list(loaded.view().layers(), (layer, _) -> {
                    out.number(layer.kind().ordinal()).list(List.of(layer.files()), (file, _) -> {
                        requireNonNull(names.get(file)).encode(out);
                        out.bytes(file.toArray());
                    });
                })
                .toBytes();
    }

    /** Tasks only. It acquires the files as a load does. */
    CopyState.Loaded open(byte[] bundle, long generation, long version) {
        Decoder in = new Decoder(bundle);
        Label.decode(in.expectFormat(FORMAT_VERSION, "an idle table"));
        KeyHash hash = new KeyHash(in.number());
        HeldBase base = HeldBase.decode(from.scheduler(), from.keyed(), in);
        List<BundledLayer> layers = in.list(_ -> new BundledLayer(
                Layer.Kind.values()[in.count()], in.list(_ -> new Bundled(FileRef.decode(in), in.bytes()))));
        List<Bundled> all =
                layers.stream().flatMap(layer -> layer.files().stream()).toList();
        all.forEach(one -> one.file().verify(MemorySegment.ofArray(one.bytes())));
        Map<FileRef, CompletableFuture<KeyedFile>> opening = new LinkedHashMap<>();
        all.forEach(one ->
                opening.computeIfAbsent(one.file(), file -> from.keyed().acquire(file, one.bytes())));
        Map<FileRef, KeyedFile> files = new HashMap<>();
        try {
            opening.forEach((file, open) -> files.put(file, from.scheduler().await(open)));
        } catch (RuntimeException e) {
            opening.keySet().forEach(from.keyed()::release);
            throw e;
        }
        List<OpenLayer> open = new ArrayList<>();
        for (BundledLayer layer : layers) {
            open.add(new OpenLayer(
                    layer.kind(),
                    layer.files().stream().map(one -> files.get(one.file())).toArray(KeyedFile[]::new)));
        }
        TableView view = from.ranges().complete(new TableView(version, base::schema, hash, open, null), null);
        return from.loaded(generation, view, base, files);
    }
}
