package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.TableName;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.Shelf;
import almanac.engine.storage.OpenRowSets;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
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

/** All that a copy holds but its mapped files, as one array for the {@link Shelf}. It starts with a label, by which a later
 * process knows whether it is still current. */
record Bundles(CopyFiles from) {
    /** With the references and the base, this stays within what the shelf takes. */
    private static final int MOST_FILE_BYTES = Shelf.MAX_BYTES / 2;

    /** With their index, so many open in about 100 ms. */
    private static final int FEW_ROW_FILES = 16;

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

    /** When a later process must wake a copy. They are stored by their order. */
    enum Waking {
        /** Before it is ready. A lookup couldn't wait for so many files, and those who ask for a shard wake nothing. */
        AT_ONCE,
        WHEN_USED,
        /** When it is used, or else soon after the start, since only a copy that is awake owns its mapped files. */
        SOON
    }

    /** A copy from the {@link Reserve} may be short of the pointer. */
    record Current(Versioned<Pointer> pointer, long generation, Waking waking) {}

    /** One without bytes is mapped. */
    private record Bundled(FileRef file, byte @Nullable [] bytes) {}

    private record BundledLayer(Layer.Kind kind, List<Bundled> files) {}

    /** Large files are on the disk anyway, and beside them a copy's heap counts for little. Any thread. */
    static boolean fits(CopyState.Loaded loaded) {
        return loaded.areAllSpilled() && fitsButForMappedFiles(loaded);
    }

    static boolean fitsButForMappedFiles(CopyState.Loaded loaded) {
        return bytesOf(loaded) <= MOST_FILE_BYTES;
    }

    private static Waking wakingOf(CopyState.Loaded loaded) {
        IndexedRows rows = loaded.view().rows();
        if (fits(loaded)) {
            return Waking.WHEN_USED;
        }
        return rows == null || (rows.set().shards() == 1 && rows.set().files().size() <= FEW_ROW_FILES)
                ? Waking.SOON
                : Waking.AT_ONCE;
    }

    static long bytesOf(CopyState.Loaded loaded) {
        return loaded.files().unmappedBytes + loaded.base().storedBytes();
    }

    /** Null unless the bundle, of which its head will do, is of its table's present pointer. */
    static @Nullable Current ifCurrent(byte[] bundle, Function<String, @Nullable Versioned<Pointer>> present) {
        Decoder in = new Decoder(bundle);
        try {
            if (in.number() != FORMAT_VERSION) {
                return null;
            }
            Label label = Label.decode(in);
            Versioned<Pointer> pointer = present.apply(label.table());
            if (pointer == null || !label.equals(Label.of(pointer))) {
                return null;
            }
            long generation = in.number();
            long _ = in.number(); // The version.
            return new Current(pointer, generation, Waking.values()[in.count()]);
        } catch (RuntimeException _) {
            // A label with its snapshot inside may be longer than the head.
            return null;
        }
    }

    /** Those that can't be bundled leave the list. A lookup will find their damage. */
    static <T> List<byte[]> ofAll(List<T> batch, Function<T, byte[]> bundler) {
        List<byte[]> bundles = new ArrayList<>();
        batch.removeIf(copy -> {
            try {
                byte[] bundle = bundler.apply(copy);
                return bundle.length > Shelf.MAX_BYTES || !bundles.add(bundle);
            } catch (CorruptFileException | InternalError damage) {
                return true;
            }
        });
        return bundles;
    }

    /** For a thread that may wait for the disk. */
    static byte[] of(Versioned<Pointer> pointer, CopyState.Loaded loaded) {
        Map<KeyedFile, FileRef> names = new HashMap<>();
        loaded.files().byName().forEach((name, file) -> names.put(file, name));
        Encoder out = new Encoder().number(FORMAT_VERSION);
        Label.of(pointer).encode(out);
        out.number(loaded.generation())
                .number(loaded.view().version())
                .number(wakingOf(loaded).ordinal())
                .number(loaded.view().hash().seed());
        loaded.base().encode(out);
        return out.list(loaded.view().layers(), (layer, _) -> {
                    out.number(layer.kind().ordinal()).list(List.of(layer.files()), (file, _) -> {
                        requireNonNull(names.get(file)).encode(out);
                        out.flag(HeldFiles.isMapped(file));
                        if (!HeldFiles.isMapped(file)) {
                            out.bytes(file.toArray());
                        }
                    });
                })
                .toBytes();
    }

    /** Tasks only. It acquires the files as a load does. */
    CopyState.Loaded open(byte[] bundle) {
        Decoder in = new Decoder(bundle);
        TableName table = TableName.parse(
                Label.decode(in.expectFormat(FORMAT_VERSION, "an idle table")).table());
        long generation = in.number();
        long version = in.number();
        var _ = in.count();
        KeyHash hash = KeyHash.withSeed(in.number());
        HeldBase base = HeldBase.decode(from.scheduler(), from.keyed(), in);
        List<BundledLayer> layers = in.list(_ -> new BundledLayer(
                Layer.Kind.values()[in.count()],
                in.list(_ -> new Bundled(FileRef.decode(in), in.flag() ? null : in.bytes()))));
        List<Bundled> all =
                layers.stream().flatMap(layer -> layer.files().stream()).toList();
        for (Bundled one : all) {
            if (one.bytes() != null) {
                one.file().verify(MemorySegment.ofArray(one.bytes()));
            }
        }
        Map<FileRef, CompletableFuture<KeyedFile>> opening = new LinkedHashMap<>();
        all.forEach(one -> opening.computeIfAbsent(
                one.file(),
                file -> one.bytes() == null
                        ? from.keyed().acquire(file, MappedFiles.Route.STORE)
                        : from.keyed().acquire(file, one.bytes())));
        RowSet set = base.get().file().rowSet();
        StripeSet stripes = set.isEmpty() ? StripeSet.NONE : from.share().of(table, set, base.match);
        CompletableFuture<IndexedRows> indexing = set.isEmpty()
                ? null
                : from.sets()
                        .acquire(
                                set,
                                stripes,
                                hash,
                                OpenRowSets.Partners.NONE,
                                () -> from.routes().plan(table, set.files()));
        IndexedRows rows;
        Map<FileRef, KeyedFile> files = new HashMap<>();
        try {
            opening.forEach((file, open) -> files.put(file, from.scheduler().await(open)));
            rows = indexing == null ? null : from.scheduler().await(indexing);
        } catch (RuntimeException e) {
            opening.keySet().forEach(from.keyed()::release);
            if (indexing != null) {
                from.sets().release(set, stripes);
            }
            throw e;
        }
        List<Layer> named = layers.stream()
                .map(layer -> new Layer(
                        layer.kind(),
                        new FileSet(layer.files().stream().map(Bundled::file).toList())))
                .toList();
        List<OpenLayer> open = named.stream()
                .map(layer -> OpenLayer.of(layer, file -> requireNonNull(files.get(file))))
                .toList();
        TableView view =
                from.ranges().complete(new TableView(version, base::schema, base.projection, hash, open, rows), null);
        return from.loaded(generation, view, base, new HeldFiles(named, open));
    }
}
