package almanac.format.view;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.RecordBatch;
import almanac.format.keyed.Records;
import almanac.format.keyed.Value;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lays keyed layers over rows that come in any other order. A scan of a table takes what is {@link #shown} of its row
 * files, and then the rows of a {@link MergeCursor} over the same layers; each row is in just one of the two.
 */
public final class Overlay {
    private Overlay() {}

    /** For each hash, the value of its key in the newest of the layers that has it, or null. */
    public static @Nullable Value[] newest(List<OpenLayer> layers, long[] hashes, IntFunction<byte[]> keys) {
        Value[] values = new Value[hashes.length];
        long[] masks = layers.isEmpty() ? hashes : FileLayout.filterMasks(hashes);
        int[] candidates = new int[hashes.length];
        for (OpenLayer layer : layers) {
            for (int candidate = 0, count = layer.sift(hashes, masks, hashes.length, candidates);
                    candidate < count;
                    candidate++) {
                int index = candidates[candidate];
                byte[] value = values[index] != null
                        ? null
                        : layer.fileFor(hashes[index]).get(hashes[index], keys.apply(index));
                values[index] = value == null ? values[index] : new Value(layer.kind(), value);
            }
        }
        return values;
    }

    /** The same for one key. */
    public static @Nullable Value newest(List<OpenLayer> layers, Key key) {
        return newest(layers, new long[] {key.hash()}, _ -> key.bytes())[0];
    }

    /** For each record, whether any of the layers has its key. */
    public static boolean[] areIn(List<OpenLayer> layers, RecordBatch batch) {
        Map<Boolean, List<OpenLayer>> filtered = layers.stream()
                .collect(Collectors.partitioningBy(layer -> layer.kind().filtered()));
        Value[] values = newest(requireNonNull(filtered.get(true)), batch.hashes(), batch::key);
        boolean[] found = new boolean[values.length];
        for (int index = 0; index < found.length; index++) {
            found[index] = values[index] != null;
            for (OpenLayer base : requireNonNull(filtered.get(false))) {
                long hash = batch.hashes()[index];
                found[index] |= base.fileFor(hash).get(hash, batch.key(index)) != null;
            }
        }
        return found;
    }

    /** A row file's row as the table shows it, or null if one of its keyed layers has the whole say. */
    public static byte @Nullable [] shown(byte[] cells, @Nullable Value entry, boolean isInDifferences) {
        if (isInDifferences || entry == null) {
            return isInDifferences ? null : cells;
        }
        return entry.needsFile() ? entry.cellsOver(cells) : null;
    }

    /** Adds the records that are {@link #shown} of some of a row file's. */
    public static void addShown(List<OpenLayer> layers, KeyHash hash, Records records, Encoder out) {
        RecordBatch batch = RecordBatch.of(records, layers.isEmpty() ? null : hash);
        Map<Boolean, List<OpenLayer>> ofFile = layers.stream()
                .collect(Collectors.partitioningBy(layer -> layer.kind().isOfFile()));
        Value[] entries = newest(requireNonNull(ofFile.get(false)), batch.hashes(), batch::key);
        Value[] differences = newest(requireNonNull(ofFile.get(true)), batch.hashes(), batch::key);
        for (int index = 0; index < entries.length; index++) {
            if (entries[index] == null && differences[index] == null) {
                batch.copyTo(index, out);
            } else {
                byte[] cells = shown(batch.at(index).value(), entries[index], differences[index] != null);
                if (cells != null) {
                    Records.write(batch.key(index), cells, out);
                }
            }
        }
    }
}
