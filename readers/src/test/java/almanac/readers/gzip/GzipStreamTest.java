package almanac.readers.gzip;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntSupplier;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import java.util.zip.Inflater;
import org.junit.jupiter.api.Test;

class GzipStreamTest {
    private static final int HEADER_BYTES = 10;

    private record Outcome(ByteBuffer bytes, boolean isDamaged, boolean isWhole) {
        static Outcome whole(byte[] bytes) {
            return new Outcome(ByteBuffer.wrap(bytes), false, true);
        }
    }

    private static final class Member extends GZIPOutputStream {
        Member(ByteArrayOutputStream out, int level, int strategy) throws IOException {
            super(out, 1 << 16, true);
            def.setLevel(level);
            def.setStrategy(strategy);
        }
    }

    private int tasks;

    private final Inflaters inline = new Inflaters(
            task -> {
                tasks++;
                task.run();
            },
            2,
            1L << 30);

    @Test
    void anyMembersComeBackHoweverTheyAreZippedAndCut() throws IOException {
        Inflaters inflaters;
        try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
            inflaters = new Inflaters(threads, 3, 1L << 30);
            for (int seed = 0; seed < 300; seed++) {
                SplittableRandom random = new SplittableRandom(seed);
                boolean isLarge = seed % 30 == 0;
                ByteArrayOutputStream plain = new ByteArrayOutputStream();
                ByteArrayOutputStream zipped = new ByteArrayOutputStream();
                do {
                    try (Member member = new Member(zipped, random.nextInt(7), random.nextInt(3))) {
                        for (int writes = random.nextInt(6); writes > 0; writes--) {
                            byte[] bytes = anyBytes(random, random.nextInt(1 << random.nextInt(isLarge ? 22 : 12)));
                            plain.write(bytes);
                            member.write(bytes);
                            member.flush();
                        }
                    }
                    zipped.write(new byte[random.nextInt(3)]);
                } while (plain.size() < (isLarge ? 4 << 20 : 1 << 10));
                int longest = 1 << (isLarge ? random.nextInt(16, 23) : random.nextInt(13));

                assertThat(inflate(zipped.toByteArray(), inflaters, () -> 1 + random.nextInt(longest)))
                        .as("seed %d", seed)
                        .isEqualTo(Outcome.whole(plain.toByteArray()));
            }
        }
        assertThat(inflaters.room()).isEqualTo(6);
    }

    @Test
    void otherThreadsInflateAllButTheStartOfOneMember() throws IOException {
        byte[] rows = rows(new SplittableRandom(1), 6 << 20);
        int outputs = 0;
        try (GzipStream stream = new GzipStream(inline)) {
            stream.feed(zip(rows, 1));
            for (byte[] bytes = stream.poll(); bytes.length > 0; bytes = stream.poll()) {
                outputs += bytes.length > 500_000 ? 1 : 0;
            }
            assertThat(stream.isDamaged()).isFalse();
        }
        assertThat(outputs).isGreaterThanOrEqualTo(4).isEqualTo(tasks / 2);
    }

    /** The rows before it let the ranges be so long that each would swell to hundreds of megabytes. */
    @Test
    void aBombThatOtherThreadsMeetStaysWithinTheirRoom() throws IOException {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        zipped.write(zip(rows(new SplittableRandom(5), 2 << 20), 1));
        byte[] zeros = zip(new byte[16 << 20], 6);
        for (int member = 0; member < 200; member++) {
            zipped.write(zeros);
        }
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
        try (GzipStream stream = new GzipStream(inline)) {
            stream.feed(zipped.toByteArray());
            for (long taken = 0; taken < 600 << 20; ) {
                byte[] bytes = stream.poll();
                taken += bytes.length;
                assertThat(bytes.length).isBetween(1, 2 << 20);
                assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBefore)
                        .isLessThan((64 << 20) + 2 * taken);
            }
        }
        assertThat(tasks).isGreaterThan(4);
    }

    @Test
    void blocksThatAreOnlyStoredInTheDataMisleadNobody() throws IOException {
        byte[] inner = zip(rows(new SplittableRandom(2), 6 << 20), 1);

        assertThat(inflate(zip(inner, 0), inline, () -> 300_000)).isEqualTo(Outcome.whole(inner));
        assertThat(tasks).isPositive();
    }

    @Test
    void damagedDataGivesWhatZlibGivesUpToTheFlaw() throws IOException {
        for (int seed = 0; seed < 4000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] plain = anyBytes(random, random.nextInt(1 << random.nextInt(4, 13)));
            byte[] zipped = zip(plain, random.nextInt(7));
            damage(zipped, HEADER_BYTES, random);

            Outcome outcome = inflate(zipped, Inflaters.NONE, () -> 1 + random.nextInt(500));

            assertThat(outcome.bytes()).as("seed %d", seed).isEqualTo(byZlib(zipped));
            assertThat(outcome).isEqualTo(inflate(zipped, Inflaters.NONE, () -> 1 << 20));
            assertThat(!outcome.isWhole() || outcome.equals(Outcome.whole(plain)))
                    .isTrue();
        }
    }

    @Test
    void damageOrAnEarlyEndHasOneOutcomeWithAndWithoutHelp() throws IOException {
        byte[] whole = zip(rows(new SplittableRandom(3), 2 << 20), 1);
        for (int seed = 0; seed < 30; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] zipped = Arrays.copyOf(whole, whole.length - (seed % 3 == 0 ? 1 << seed / 2 : 0));
            if (zipped.length == whole.length) {
                damage(zipped, whole.length / 2, random);
            }

            Outcome outcome = inflate(zipped, inline, () -> 100_000);

            assertThat(outcome).as("seed %d", seed).isEqualTo(inflate(zipped, Inflaters.NONE, () -> 1 << 20));
            assertThat(outcome.isWhole()).isFalse();
            assertThat(inline.room()).isEqualTo(4);
        }
    }

    @Test
    void aStreamThatIsClosedEarlyGivesItsRoomBack() throws IOException {
        try (GzipStream stream = new GzipStream(inline)) {
            stream.feed(zip(rows(new SplittableRandom(4), 6 << 20), 1));
            while (tasks == 0) {
                assertThat(stream.poll()).isNotEmpty();
            }
            assertThat(inline.room()).isLessThan(4);
        }
        assertThat(inline.room()).isEqualTo(4);
    }

    private static Outcome inflate(byte[] zipped, Inflaters inflaters, IntSupplier pieceBytes) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try (GzipStream stream = new GzipStream(inflaters)) {
            for (int fed = 0; ; ) {
                byte[] bytes = fed < zipped.length && stream.hasRoom() ? new byte[0] : stream.poll();
                out.writeBytes(bytes);
                if (bytes.length == 0 && fed == zipped.length) {
                    return new Outcome(
                            ByteBuffer.wrap(out.toByteArray()),
                            stream.isDamaged(),
                            !stream.isDamaged() && stream.isWhole());
                }
                if (bytes.length == 0) {
                    int end = Math.min(zipped.length, fed + pieceBytes.getAsInt());
                    stream.feed(Arrays.copyOfRange(zipped, fed, end));
                    fed = end;
                }
            }
        }
    }

    private static ByteBuffer byZlib(byte[] zipped) {
        ByteBuffer out = ByteBuffer.allocate(1 << 18);
        try (Inflater inflater = new Inflater(true)) {
            inflater.setInput(zipped, HEADER_BYTES, zipped.length - HEADER_BYTES);
            inflater.inflate(out);
        } catch (DataFormatException _) {
            // What came before the flaw is in the buffer.
        }
        return out.flip();
    }

    private static void damage(byte[] zipped, int from, SplittableRandom random) {
        int bytes = Math.min(zipped.length - from, 16 << random.nextInt(18));
        zipped[from + random.nextInt(bytes)] ^= (byte) (1 << random.nextInt(8));
    }

    private static byte[] zip(byte[] bytes, int level) throws IOException {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (Member member = new Member(zipped, level, Deflater.DEFAULT_STRATEGY)) {
            member.write(bytes);
        }
        return zipped.toByteArray();
    }

    /** Rows, noise, bytes with codes of every length, or a short pattern. */
    private static byte[] anyBytes(SplittableRandom random, int length) {
        int kind = random.nextInt(6);
        int period = 1 + random.nextInt(12);
        byte[] bytes = kind > 2 ? rows(random, length) : new byte[length];
        for (int at = 0; kind <= 2 && at < length; at++) {
            bytes[at] = kind == 0
                    ? (byte) Long.numberOfTrailingZeros(random.nextLong())
                    : kind == 1 || at < period || random.nextInt(200) == 0
                            ? (byte) random.nextInt()
                            : bytes[at - period];
        }
        return bytes;
    }

    private static byte[] rows(SplittableRandom random, int length) {
        StringBuilder text = new StringBuilder();
        while (text.length() < length) {
            text.append(random.nextInt())
                    .append(",équipe")
                    .append(random.nextInt(100))
                    .append('\n');
        }
        return Arrays.copyOf(text.toString().getBytes(UTF_8), length);
    }
}
