package almanac.format.codec;

import almanac.format.codec.ColumnLearner.Example;
import com.dynatrace.hash4j.random.PseudoRandomGenerator;
import com.dynatrace.hash4j.random.PseudoRandomGeneratorProvider;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a {@link Learner} remembers of one column. One thread at a time. */
final class ColumnLessons {
    private static final int SAMPLE_ROWS = 4096;

    /** Of all columns together. With {@link #EXAMPLE_BYTES} it bounds what is kept between chunks. */
    private static final int KEPT_CELLS = 16 << 10;

    /** A longer cell fits no form, and its start says enough of its text. */
    private static final int EXAMPLE_BYTES = 256;

    /** A form that also fits the earlier cells may take so many times the bytes of one that fits only the latest. */
    private static final double WIDER = 1.25;

    private final int field;

    /** Seeded alike everywhere, so that the same chunks give the same codec. */
    private final PseudoRandomGenerator random =
            PseudoRandomGeneratorProvider.splitMix64_V1().create(0);

    /** Some of its samples so far. With them a form widens, and doesn't swing between two kinds of cell. */
    private List<Example> kept = List.of();

    /** The least share of its bytes that a chunk was left with, until the first review after it was learnt. */
    private double usualShare;

    private boolean isReviewed;

    /** Since the last review. */
    private long plainBytes;

    private long packedBytes;

    ColumnLessons(int field) {
        this.field = field;
    }

    void count(long plain, long packed) {
        usualShare = isReviewed ? usualShare : Math.min(usualShare, (double) packed / plain);
        plainBytes += plain;
        packedBytes += packed;
    }

    long packedBytes() {
        return packedBytes;
    }

    /** What the counted cells would have taken if the form fitted as it did at first. The count starts over. */
    double takeUsualBytes() {
        isReviewed |= plainBytes > 0;
        double usual = usualShare * plainBytes;
        plainBytes = 0;
        packedBytes = 0;
        return usual;
    }

    /** A form that {@code mustLast} leaves room for digits to count up, as those of ids and times do, if that would have helped. */
    Column learn(Chunk chunk, boolean mustLast) {
        List<Example> earlier = kept;
        List<Example> examples = sample(chunk);
        int most = Math.min(SAMPLE_ROWS, KEPT_CELLS / chunk.fields());
        kept = shuffled(Stream.concat(earlier.stream().limit(most * 3L / 4), examples.stream())
                .limit(most));

        usualShare = Double.MAX_VALUE;
        isReviewed = false;

        ColumnLearner latest = new ColumnLearner(examples);
        Pattern counter = !mustLast || earlier.isEmpty()
                ? null
                : PatternLearner.withAnyDigits(
                        earlier.stream().map(Example::cell).toList());
        if (counter != null && latest.isFittedBy(counter)) {
            return new Column(counter, Symbols.NONE);
        }
        Column narrow = latest.best(field == 0);
        if (earlier.isEmpty()) {
            return narrow;
        }
        Column wide = new ColumnLearner(shuffled(Stream.concat(examples.stream(), earlier.stream()))).best(field == 0);
        return latest.packedBytes(wide) <= WIDER * latest.packedBytes(narrow) ? wide : narrow;
    }

    /** Of distinct rows, spread over the chunk. */
    private List<Example> sample(Chunk chunk) {
        int count = Math.min(SAMPLE_ROWS, chunk.rows());
        long all = chunk.rows();
        return shuffled(IntStream.range(0, count)
                .map(at -> (int) (at * all / count) + random.uniformInt(chunk.rows() / count))
                .mapToObj(row -> new Example(startOf(chunk, row, 0), startOf(chunk, row, field))));
    }

    private List<Example> shuffled(Stream<Example> examples) {
        List<Example> all = new ArrayList<>(examples.toList());
        for (int at = 1; at < all.size(); at++) {
            Collections.swap(all, at, random.uniformInt(at + 1));
        }
        return all;
    }

    private static byte[] startOf(Chunk chunk, int row, int field) {
        int start = chunk.start(row, field);
        return Arrays.copyOfRange(chunk.text(), start, Math.min(chunk.end(row, field), start + EXAMPLE_BYTES));
    }
}
