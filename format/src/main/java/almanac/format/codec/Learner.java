package almanac.format.codec;

import almanac.format.codec.ColumnLearner.Example;
import com.dynatrace.hash4j.random.PseudoRandomGenerator;
import com.dynatrace.hash4j.random.PseudoRandomGeneratorProvider;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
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

    /** A form that also fits the earlier cells may take so many times the bytes of one that fits only the latest. */
    private static final double WIDER = 1.25;

    /** Learning a column takes about as long as loading so many bytes, so a file is left plain until it has had them. */
    private static final int PLAIN_BYTES_PER_FIELD = 512 << 10;

    private static final int MOST_PLAIN_BYTES = 8 << 20;

    /** A smaller chunk says too little of how well the codec fits. */
    private static final int LEAST_REVIEWED_BYTES = 32 << 10;

    /** Learning takes time, and its result the copies' heaps. So a file has its columns learnt twice, so many more, and one for so many bytes. */
    private static final int SPARE_LESSONS = 16;

    private static final int BYTES_PER_LESSON = 32 << 20;

    private final int plainBytesPerField;
    /** Seeded alike everywhere, so that the same chunks give the same codec. */
    private final PseudoRandomGenerator random =
            PseudoRandomGeneratorProvider.splitMix64_V1().create(0);

    /** For each column, some of its last sample. With them a form widens, and doesn't swing between two kinds of cell. */
    private final List<List<Example>> kept = new ArrayList<>();

    private @Nullable Codec codec;

    /** For each column, the share of its bytes that was left in the first frame after it was learnt, or NaN until then. */
    private double[] usualShares = new double[0];

    private long seenBytes;
    private int lessons;

    public Learner() {
        this(PLAIN_BYTES_PER_FIELD);
    }

    public Learner(int plainBytesPerField) {
        this.plainBytesPerField = plainBytesPerField;
    }

    synchronized Codec codecFor(Chunk chunk) {
        if (codec == null) {
            codec = Codec.plain(chunk.fields());
        }
        if (codec.fields() != chunk.fields()) {
            throw new IllegalArgumentException("the rows of one file differ in their number of cells");
        }
        if (kept.isEmpty()
                && seenBytes + bytesOf(chunk) >= Math.min(MOST_PLAIN_BYTES, plainBytesPerField * chunk.fields())) {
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
        long chunkBytes = Arrays.stream(plainBytes).sum();
        seenBytes += chunkBytes;
        if (kept.isEmpty() || chunkBytes < LEAST_REVIEWED_BYTES) {
            return false;
        }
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
            if (excess > WORSE * Math.max(usual, frameBytes / 10.0)
                    && lessons < 2L * columns.size() + SPARE_LESSONS + seenBytes / BYTES_PER_LESSON) {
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
        Arrays.setAll(rows, at -> (int) (at * all / count) + random.uniformInt((int) (all / count)));
        return rows;
    }

    private Column learn(Chunk chunk, int[] rows, int field) {
        List<Example> examples = new ArrayList<>();
        for (int row : rows) {
            examples.add(new Example(startOf(chunk, row, 0), startOf(chunk, row, field)));
        }
        shuffle(examples);
        List<Example> earlier = kept.get(field);
        int most = Math.min(SAMPLE_ROWS, KEPT_CELLS / chunk.fields());
        List<Example> next = new ArrayList<>(earlier.subList(0, Math.min(earlier.size(), most * 3 / 4)));
        next.addAll(examples.subList(0, Math.min(examples.size(), most - next.size())));
        shuffle(next);
        kept.set(field, next);
        usualShares[field] = Double.NaN;
        lessons++;
        ColumnLearner latest = new ColumnLearner(examples);
        Column narrow = latest.best(field == 0);
        if (earlier.isEmpty()) {
            return narrow;
        }
        examples.addAll(earlier);
        shuffle(examples);
        Column wide = new ColumnLearner(examples).best(field == 0);
        return latest.packedBytes(wide) <= WIDER * latest.packedBytes(narrow) ? wide : narrow;
    }

    private void shuffle(List<Example> examples) {
        for (int at = 1; at < examples.size(); at++) {
            Collections.swap(examples, at, random.uniformInt(at + 1));
        }
    }

    private static long bytesOf(Chunk chunk) {
        int[] bounds = chunk.bounds();
        return IntStream.range(0, chunk.rows() * chunk.fields())
                .mapToLong(field -> bounds[2 * field + 1] - bounds[2 * field] + 1)
                .sum();
    }

    private static byte[] startOf(Chunk chunk, int row, int field) {
        int start = chunk.start(row, field);
        return Arrays.copyOfRange(chunk.text(), start, Math.min(chunk.end(row, field), start + EXAMPLE_BYTES));
    }
}
