package almanac.format.block;

import almanac.format.block.ColumnLearner.Example;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one upload's {@link Codec} fit for its rows. A column is learnt again only when it packs worse than it did, so a
 * table has few codecs, and they stay in the caches of the cores that answer from it. An upload's threads share one.
 */
public final class Learner {
    private static final int SAMPLE_ROWS = 4096;

    /** Of all columns together. With {@link #EXAMPLE_BYTES} it bounds what is kept between chunks. */
    private static final int KEPT_CELLS = 16 << 10;

    /** A longer cell fits no form, and its start says enough of its text. */
    private static final int EXAMPLE_BYTES = 512;

    /** A column is learnt again if it has grown by this share of itself, and by a tenth of that of the frame. */
    private static final double WORSE = 0.1;

    private final SplittableRandom random = new SplittableRandom(0);

    /** For each column, some of its last sample. With them a form widens, and doesn't swing between two kinds of cell. */
    private final List<List<Example>> kept = new ArrayList<>();

    private @Nullable Codec codec;

    /** For each column, the share of its bytes that was left in the first frame after it was learnt, or NaN until then. */
    private double[] usualShares = new double[0];

    synchronized Codec codecFor(Chunk chunk) {
        if (codec == null) {
            usualShares = new double[chunk.fields()];
            List<Column> columns = new ArrayList<>();
            int[] rows = sampleRows(chunk);
            for (int field = 0; field < chunk.fields(); field++) {
                kept.add(List.of());
                columns.add(learn(chunk, rows, field));
            }
            codec = new Codec(columns);
        }
        return codec;
    }

    /** Takes in each column's bytes before and after a chunk was packed. Returns whether to pack the chunk again. */
    synchronized boolean review(Chunk chunk, Codec used, long[] plainBytes, long[] packedBytes) {
        long frameBytes = Arrays.stream(packedBytes).sum();
        List<Column> columns = new ArrayList<>(codecFor(chunk).columns());
        double allExcess = 0;
        for (int field = 0; field < columns.size(); field++) {
            if (!columns.get(field).equals(used.column(field))) {
                continue;
            }
            if (Double.isNaN(usualShares[field])) {
                usualShares[field] = (double) packedBytes[field] / plainBytes[field];
            }
            double usual = usualShares[field] * plainBytes[field];
            double excess = packedBytes[field] - usual;
            if (excess > WORSE * Math.max(usual, frameBytes / 10.0)) {
                columns.set(field, learn(chunk, sampleRows(chunk), field));
                allExcess += excess;
            }
        }
        if (allExcess > 0) {
            codec = new Codec(columns);
        }
        return allExcess > WORSE * frameBytes;
    }

    private int[] sampleRows(Chunk chunk) {
        int count = Math.min(SAMPLE_ROWS, chunk.rows());
        int[] rows = new int[count];
        long all = chunk.rows();
        Arrays.setAll(rows, at -> (int) random.nextLong(at * all / count, (at + 1) * all / count));
        return rows;
    }

    private Column learn(Chunk chunk, int[] rows, int field) {
        List<Example> examples = new ArrayList<>();
        for (int row : rows) {
            examples.add(new Example(startOf(chunk, row, 0), startOf(chunk, row, field)));
        }
        Collections.shuffle(examples, random);
        List<Example> earlier = kept.get(field);
        int most = Math.min(SAMPLE_ROWS, KEPT_CELLS / chunk.fields());
        List<Example> next = new ArrayList<>(earlier.subList(0, Math.min(earlier.size(), most * 3 / 4)));
        next.addAll(examples.subList(0, Math.min(examples.size(), most - next.size())));
        Collections.shuffle(next, random);
        kept.set(field, next);
        examples.addAll(earlier);
        Collections.shuffle(examples, random);
        usualShares[field] = Double.NaN;
        return ColumnLearner.learn(examples, field == 0);
    }

    private static byte[] startOf(Chunk chunk, int row, int field) {
        int start = chunk.start(row, field);
        return Arrays.copyOfRange(chunk.text(), start, Math.min(chunk.end(row, field), start + EXAMPLE_BYTES));
    }
}
