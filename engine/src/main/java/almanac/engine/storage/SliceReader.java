package almanac.engine.storage;

import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Fragment;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import almanac.format.keyed.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads layers for work on many keys, a slice at a time and with no object for each key. Of each file it reads what is
 * cheapest: the slice, or only the buckets of the keys that pass its filter. Tasks only.
 */
public final class SliceReader {
    /** Two ranged gets cost about as much as reading this part of a slice. */
    private static final int PROBES_PER_SLICE = 128;

    /** So many keys go to all layers at once, when edits wait for them. */
    private static final int FEW_KEYS = 64;

    private static final int PIECES_AT_ONCE = 16;

    /** Some keys, and a value for each. */
    public record Walked(KeyBatch keys, Values values) {}

    private final Scheduler scheduler;
    private final StoredFiles files;
    private final LayerReader layers;
    private final int sliceBytes;
    private final KeyHash hash;
    private final Map<FileRef, KeyedFile> nearby;
    private final Lane lane;

    public SliceReader(Scheduler scheduler, StoredFiles files, int sliceBytes, KeyHash hash, Nearby nearby, Lane lane) {
        this.scheduler = scheduler;
        this.files = files;
        this.layers = new LayerReader(scheduler, files);
        this.sliceBytes = sliceBytes;
        this.hash = hash;
        this.nearby = nearby.files();
        this.lane = lane;
    }

    /** The newest records that pass a test, of a slice that lies within one file of each layer. */
    public Walked walk(List<Layer> stack, Slice slice, Predicate<MergeCursor> test) {
        List<CompletableFuture<Supplier<byte[]>>> reads =
                stack.stream().map(layer -> records(layer, slice)).toList();
        List<Supplier<byte[]>> records = reads.stream().map(scheduler::await).toList();
        long rows = stack.stream().mapToLong(layer -> layer.files().rows()).sum() >> slice.bits();
        return compute(() -> {
            List<Fragment> fragments = IntStream.range(0, stack.size())
                    .mapToObj(layer -> new Fragment(
                            stack.get(layer).kind(), records.get(layer).get()))
                    .toList();
            int keys = (int) (rows + rows / 16);
            long bytes = fragments.stream()
                    .mapToLong(fragment -> fragment.bytes().length)
                    .sum();
            Walked walked = new Walked(new KeyBatch(keys), new Values(keys, (int) Math.min(bytes * 2 / 3, sliceBytes)));
            for (MergeCursor at = new MergeCursor(fragments, hash, slice); at.next(); ) {
                if (test.test(at)) {
                    at.copyTo(walked.keys(), walked.values());
                }
            }
            return walked;
        });
    }

    /** The newest value of each of the keys, which all lie in the slice. */
    public Values find(List<Layer> stack, Slice slice, KeyBatch keys) {
        return find(stack, slice, keys, _ -> {});
    }

    /** The meter hears of the values' bytes, a few megabytes at a time and on any thread. It may throw to end the search. */
    public Values find(List<Layer> stack, Slice slice, KeyBatch keys, IntConsumer meter) {
        Values values = new Values();
        if (keys.count() == 0 || stack.isEmpty()) {
            return values;
        }
        if (lane == Lane.PROMPT && keys.count() <= FEW_KEYS) {
            findEach(stack, keys, values, meter);
            return values;
        }
        List<CompletableFuture<Consumer<Values>>> searches =
                stack.stream().map(layer -> search(layer, slice, keys, meter)).toList();

        List<Consumer<Values>> ready = searches.stream().map(scheduler::await).toList();
        return compute(() -> {
            ready.forEach(search -> search.accept(values));
            return values;
        });
    }

    /** Some of the keys, and the slice of a layer in which they lie. */
    private record Piece(Layer layer, Slice slice, KeyBatch keys, int from, int to) {
        FileRef file() {
            return layer.files().fileFor(slice.firstHash());
        }

        /** Its part of something that is spread over the whole file. */
        long shareOf(long amount) {
            return amount >> (slice.bits() - layer.files().partitionBits());
        }
    }

    /** Reads what a layer needs of the store, beside the other layers. What it completes with adds the layer's values. */
    private CompletableFuture<Consumer<Values>> search(Layer layer, Slice slice, KeyBatch keys, IntConsumer meter) {
        return scheduler.spawn(() -> {
            List<Piece> inStore = new ArrayList<>();
            List<Consumer<Values>> searches = new ArrayList<>();
            int from = 0;
            for (Slice part : slice.split(Slice.bitsFor(List.of(layer), sliceBytes))) {
                Piece piece = new Piece(layer, part, keys, from, keys.endOf(part, from));
                from = piece.to();
                if (piece.from() == piece.to()) {
                    continue;
                }
                KeyedFile whole = inMemory(piece.file());
                if (whole == null) {
                    inStore.add(piece);
                } else {
                    searches.add(values -> {
                        int before = values.bytes();
                        values.findIn(whole, layer.kind(), keys, piece.from(), piece.to());
                        meter.accept(values.bytes() - before);
                    });
                }
            }
            int shares = Math.min(inStore.size(), areFew(keys, layer, inStore.size()) ? PIECES_AT_ONCE : 1);
            Tasks.forEach(scheduler, shares, PIECES_AT_ONCE, share -> {
                Values stored = new Values();
                searches.add(values -> values.addAll(stored));
                for (int piece = share; piece < inStore.size(); piece += shares) {
                    int before = stored.bytes();
                    findStored(inStore.get(piece), stored);
                    meter.accept(stored.bytes() - before);
                }
            });
            return values -> searches.forEach(each -> each.accept(values));
        });
    }

    /** Whether their search is a matter of round trips, and not of bytes. */
    private boolean areFew(KeyBatch keys, Layer layer, int pieces) {
        return keys.count() <= Math.max(PIECES_AT_ONCE, pieces) * FEW_KEYS
                && layer.files().bytes() / Math.max(1, layer.files().rows()) * keys.count() <= sliceBytes;
    }

    private @Nullable KeyedFile inMemory(FileRef file) {
        KeyedFile near = nearby.get(file);
        return near != null || !files.isSmall(file) ? near : KeyedFile.of(scheduler.await(files.read(file, lane)));
    }

    private void findStored(Piece piece, Values values) {
        Layer layer = piece.layer();
        FileRef file = piece.file();
        FileLayout layout = layer.layoutOf(file);
        int count = piece.to() - piece.from();
        long probes = piece.shareOf(file.length()) * PROBES_PER_SLICE / sliceBytes;
        int[] likely = !layer.kind().filtered() || count > piece.shareOf(file.rows()) / 8 ? null : sift(piece, layout);
        if (likely == null && count < probes) {
            likely = IntStream.range(piece.from(), piece.to()).toArray();
        }
        if (likely == null || likely.length > probes) {
            Supplier<byte[]> records = scheduler.await(records(layer, piece.slice()));
            compute(() -> {
                MergeCursor at =
                        new MergeCursor(List.of(new Fragment(layer.kind(), records.get())), hash, piece.slice());
                values.findIn(at, piece.keys(), piece.from(), piece.to());
                return true;
            });
            return;
        }
        List<CompletableFuture<byte[]>> buckets = Arrays.stream(likely)
                .mapToLong(piece.keys()::hash)
                .mapToObj(keyHash -> files.records(file, layout, keyHash, keyHash, lane))
                .toList();
        for (int index = 0; index < likely.length; index++) {
            byte[] bucket = scheduler.await(buckets.get(index));
            values.findIn(bucket, bucket.length, layer.kind(), piece.keys(), likely[index]);
        }
    }

    /** The keys that pass the file's filter. */
    private int[] sift(Piece piece, FileLayout layout) {
        KeyBatch keys = piece.keys();
        int first = layout.filterSlot(keys.hash(piece.from()));
        int words = layout.filterSlot(keys.hash(piece.to() - 1)) - first + 1;
        byte[] slots = scheduler.await(
                files.range(piece.file(), layout.filterOffset(first), words * FileLayout.FILTER_SLOT_BYTES, lane));
        return compute(() -> StoredFiles.checked(
                piece.file(),
                () -> IntStream.range(piece.from(), piece.to())
                        .filter(index -> layout.mayHave(keys.hash(index), first, slots))
                        .toArray()));
    }

    private void findEach(List<Layer> stack, KeyBatch keys, Values values, IntConsumer meter) {
        List<Key> each = IntStream.range(0, keys.count()).mapToObj(keys::key).toList();
        Map<Key, Value> found = layers.metered(meter).find(stack, each, lane);
        for (int index = 0; index < each.size(); index++) {
            Value value = found.get(each.get(index));
            if (value != null) {
                values.set(index, ValueAt.of(value));
            }
        }
    }

    /** A file that is at hand is read by the thread that asks the supplier. */
    private CompletableFuture<Supplier<byte[]>> records(Layer layer, Slice slice) {
        KeyedFile near = nearby.get(layer.files().fileFor(slice.firstHash()));
        return near != null
                ? CompletableFuture.completedFuture(() -> near.records(slice.firstHash(), slice.lastHash()))
                : layers.fragment(layer, slice, lane).thenApply(fragment -> fragment::bytes);
    }

    private <T> T compute(Supplier<T> work) {
        return scheduler.await(scheduler.compute(work));
    }
}
