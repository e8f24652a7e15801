package almanac.format.codec;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one upload's {@link Codec} fit for its rows. A column is learnt again only when it packs worse than it did, so a
 * table has few codecs, and they stay in the caches of the cores that answer from it. An upload's threads share one, and
 * also the work of each {@link Lesson}, since none can go on meanwhile.
 */
public final class Learner {
    /** A column is learnt again if it has grown by this share of itself, and by a tenth of that of the frame. */
    private static final double WORSE = 0.1;

    /** Learning a column takes about as long as loading so many bytes, so a file is left plain until it has had them. */
    private static final int PLAIN_BYTES_PER_FIELD = 512 << 10;

    private static final int MOST_PLAIN_BYTES = 8 << 20;

    /** Less says too little of how well the codec fits, so smaller chunks are reviewed together. */
    private static final int LEAST_REVIEWED_BYTES = 256 << 10;

    /**
     * Learning takes time, and its result the copies' heaps. So a file gets two lessons for each column, so many more, and one
     * for each so many bytes.
     */
    private static final int SPARE_LESSONS = 16;

    private static final int BYTES_PER_LESSON = 32 << 20;

    private final int plainBytesPerField;

    /** Empty while the file is left plain. */
    private final List<ColumnLessons> past = new ArrayList<>();

    private @Nullable Codec codec;

    /** While there is one, only its threads touch what it learns from. */
    private @Nullable Lesson lesson;

    private long seenBytes;
    private long reviewedBytes;
    private int lessons;
    private boolean isFixed;

    public Learner() {
        this(PLAIN_BYTES_PER_FIELD);
    }

    public Learner(int plainBytesPerField) {
        this.plainBytesPerField = plainBytesPerField;
    }

    /** One that keeps a codec, however well it fits. */
    public static Learner fixedOn(Codec codec) {
        Learner learner = new Learner();
        learner.codec = codec;
        learner.isFixed = true;
        return learner;
    }

    /** The codec for rows of so many fields, if it can be told without seeing them. */
    synchronized @Nullable Codec learnt(int fields) {
        boolean isSettled = lesson == null && (isFixed || !past.isEmpty());
        return codec != null && codec.fields() == fields && isSettled ? codec : null;
    }

    Codec codecFor(Chunk chunk) {
        var _ = betweenLessons(() -> beginFirstLessonIfDue(chunk));
        return betweenLessons(() -> requireNonNull(codec));
    }

    /**
     * Takes in each column's bytes before and after a chunk was packed. Returns whether it has learnt from the chunk,
     * which is then packed again and {@link #count counted}.
     */
    boolean review(Chunk chunk, Codec used, long[] plainBytes, long[] packedBytes) {
        boolean learns = betweenLessons(() -> {
            seenBytes += Arrays.stream(plainBytes).sum();
            countNow(used, plainBytes, packedBytes);
            return beginLessonIfWorse(chunk);
        });
        return learns && betweenLessons(() -> true);
    }

    /** The chunk that a form was learnt from must count toward what is usual for it. Others may have outgrown it already. */
    void count(Codec used, long[] plainBytes, long[] packedBytes) {
        var _ = betweenLessons(() -> {
            countNow(used, plainBytes, packedBytes);
            return true;
        });
    }

    /** Takes a step under the lock, once the thread has helped to end any lesson. */
    private <T> T betweenLessons(Supplier<T> step) {
        while (true) {
            Lesson current;
            synchronized (this) {
                if (lesson == null) {
                    return step.get();
                }
                current = lesson;
            }
            Codec result = null;
            try {
                result = current.attend();
            } finally {
                end(current, result);
            }
        }
    }

    /** One that has failed leaves the codec as it was. */
    private synchronized void end(Lesson ended, @Nullable Codec result) {
        if (ended.equals(lesson)) {
            codec = result == null ? codec : result;
            lesson = null;
        }
    }

    private boolean beginFirstLessonIfDue(Chunk chunk) {
        if (codec == null) {
            codec = Codec.plain(chunk.fields());
        }
        if (codec.fields() != chunk.fields()) {
            throw new IllegalArgumentException("the rows of one file differ in their number of cells");
        }
        if (past.isEmpty()
                && !isFixed
                && seenBytes + bytesOf(chunk) >= Math.min(MOST_PLAIN_BYTES, plainBytesPerField * chunk.fields())) {
            IntStream.range(0, chunk.fields()).forEach(field -> past.add(new ColumnLessons(field)));
            IntStream.range(0, chunk.fields()).forEach(field -> addToLesson(field, chunk));
        }
        return lesson != null;
    }

    private boolean beginLessonIfWorse(Chunk chunk) {
        if (seenBytes - reviewedBytes < LEAST_REVIEWED_BYTES) {
            return false;
        }
        reviewedBytes = seenBytes;
        long allBytes = past.stream().mapToLong(ColumnLessons::packedBytes).sum();
        for (int field = 0; field < past.size(); field++) {
            ColumnLessons column = past.get(field);
            long packed = column.packedBytes();
            double usual = column.takeUsualBytes();
            if (packed - usual > WORSE * Math.max(usual, allBytes / 10.0) && lessonsLeft() > 0) {
                addToLesson(field, chunk);
            }
        }
        return lesson != null;
    }

    private void countNow(Codec used, long[] plainBytes, long[] packedBytes) {
        for (int field = 0; field < past.size(); field++) {
            if (requireNonNull(codec).column(field).equals(used.column(field))) {
                past.get(field).count(plainBytes[field], packedBytes[field]);
            }
        }
    }

    private long lessonsLeft() {
        return 2L * past.size() + SPARE_LESSONS + seenBytes / BYTES_PER_LESSON - lessons;
    }

    private void addToLesson(int field, Chunk chunk) {
        lessons++;
        ColumnLessons column = past.get(field);
        boolean mustLast = lessonsLeft() < SPARE_LESSONS / 2;
        if (lesson == null) {
            lesson = new Lesson(requireNonNull(codec));
        }
        lesson.add(field, () -> column.learn(chunk, mustLast));
    }

    private static long bytesOf(Chunk chunk) {
        int[] bounds = chunk.bounds();
        long bytes = 0;
        for (int at = 0, end = 2 * chunk.rows() * chunk.fields(); at < end; at += 2) {
            bytes += bounds[at + 1] - bounds[at] + 1;
        }
        return bytes;
    }
}
