package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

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

/** All that a small copy holds, as one array for the {@link Shelf}. Only the process that wrote it reads it. */
record Bundles(CopyFiles from) {
    /** With the references and the base, this stays within what the shelf takes. */
    private static final int MOST_FILE_BYTES = Shelf.MAX_BYTES / 2;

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

    /** For a thread that may wait for the disk. */
    static byte[] of(CopyState.Loaded loaded) {
        Map<KeyedFile, FileRef> names = new HashMap<>();
        loaded.files().forEach((name, file) -> names.put(file, name));
        Encoder out = new Encoder().number(loaded.view().hash().seed());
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
