package almanac.readers.zstd;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.readers.gzip.Inflaters;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class ZstdStreamTest {
    private static final int TIMES = Integer.getInteger("times", 1);
    private static final byte[] SKIPPABLE = {0x53, 0x2A, 0x4D, 0x18, 3, 0, 0, 0, 1, 2, 3};

    private int tasks;

    private final Inflaters inline = new Inflaters(
            task -> {
                tasks++;
                task.run();
            },
            2,
            1L << 30);

    @Test
    void anyFramesComeBackHoweverTheyAreZippedAndCut() throws IOException {
        Inflaters inflaters;
        try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
            inflaters = new Inflaters(threads, 3, 1L << 30);
            for (int seed = 0; seed < 300 * TIMES; seed++) {
                SplittableRandom random = new SplittableRandom(seed);
                boolean isLarge = seed % 20 == 0;
                ByteArrayOutputStream plain = new ByteArrayOutputStream();
                ByteArrayOutputStream zipped = new ByteArrayOutputStream();
                do {
                    zipped.write(random.nextInt(4) == 0 ? SKIPPABLE : anyFrame(random, isLarge ? 22 : 16, plain));
                } while (plain.size() < (isLarge ? 2 << 20 : 1 << 10));
                int longest = 1 << (isLarge ? random.nextInt(16, 23) : random.nextInt(17));

                assertThat(unzip(
                                zipped.toByteArray(),
                                seed % 3 == 0 ? Inflaters.NONE : inflaters,
                                () -> 1 + random.nextInt(longest)))
                        .as("seed %d", seed)
                        .contains(ByteBuffer.wrap(plain.toByteArray()));
            }
        }
        assertThat(inflaters.room()).isEqualTo(6);
    }

    @Test
    void damagedDataIsRefusedOrGivesWhatTheLibraryGives() {
        int accepted = 0;
        for (int seed = 0; seed < 6000 * TIMES; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] plain = anyBytes(random, random.nextInt(1 << random.nextInt(4, 13)));
            byte[] zipped = zip(plain, random);
            zipped[random.nextInt(zipped.length)] ^= (byte) (1 << random.nextInt(8));
            Optional<ByteBuffer> ours;
            try {
                ours = unzip(zipped, inline, () -> 1 + random.nextInt(2000));
            } catch (ZstdException _) {
                continue;
            }

            if (ours.isPresent()) {
                accepted++;
                assertThat(ours).as("seed %d", seed).contains(ByteBuffer.wrap(Zstd.decompress(zipped, 1 << 18)));
            }
        }
        assertThat(accepted).isBetween(500 * TIMES, 3000 * TIMES);
        assertThat(inline.room()).isEqualTo(4);
    }

    @Test
    void cutDataIsNeverWhole() {
        for (int seed = 0; seed < 8; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] zipped = seed == 0 ? SKIPPABLE : zip(anyBytes(random, 1000), random);
            for (int length = 1; length < zipped.length; length++) {
                assertThat(unzip(Arrays.copyOf(zipped, length), inline, () -> 100))
                        .isEmpty();
            }
        }
    }

    @Test
    void aBombIsUnzippedNoFurtherAheadThanThereIsRoomFor() throws IOException {
        ByteArrayOutputStream bomb = new ByteArrayOutputStream();
        // The bound is stated here, so that the test fails if the code's batches grow.
        byte[] zeros = new byte[768 << 10];
        try (ZstdOutputStream out = new ZstdOutputStream(bomb, 1)) {
            for (int seed = 0; seed < 100; seed++) {
                byte[] noise = new byte[5000];
                new SplittableRandom(seed).nextBytes(noise);
                out.write(noise);
                out.write(zeros, 0, zeros.length - noise.length);
            }
        }

        try (ZstdStream stream = new ZstdStream(inline)) {
            stream.feed(bomb.toByteArray());

            assertThat(stream.poll()).hasSize(768 << 10);
            assertThat(tasks).isEqualTo(2 * 4);
            assertThat(stream.hasRoom()).isFalse();
        }
        assertThat(inline.room()).isEqualTo(4);
    }

    @Test
    void aWindowOverTheLimitIsRefusedAsSuch() throws IOException {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (ZstdOutputStream out = new ZstdOutputStream(zipped).setWindowLog(ZstdStream.WINDOW_BITS + 1)) {
            out.write(new byte[10]);
        }

        assertThatThrownBy(() -> unzip(zipped.toByteArray(), inline, () -> 100)).hasMessageContaining("window");
    }

    /** Empty unless the data is whole. */
    private static Optional<ByteBuffer> unzip(byte[] zipped, Inflaters inflaters, IntSupplier pieceBytes) {
        ByteArrayOutputStream plain = new ByteArrayOutputStream();
        try (ZstdStream stream = new ZstdStream(inflaters)) {
            byte[] bytes = {};
            for (int at = 0; at < zipped.length || bytes.length > 0; plain.writeBytes(bytes)) {
                if (at < zipped.length && (bytes.length == 0 || stream.hasRoom())) {
                    int end = Math.min(zipped.length, at + pieceBytes.getAsInt());
                    stream.feed(Arrays.copyOfRange(zipped, at, end));
                    at = end;
                }
                bytes = stream.poll();
            }
            return stream.isWhole() ? Optional.of(ByteBuffer.wrap(plain.toByteArray())) : Optional.empty();
        }
    }

    private static byte[] anyFrame(SplittableRandom random, int sizeBits, ByteArrayOutputStream plain)
            throws IOException {
        if (random.nextInt(3) == 0) {
            byte[] bytes = anyBytes(random, random.nextInt(1 << random.nextInt(sizeBits)));
            plain.write(bytes);
            return zip(bytes, random);
        }
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        try (ZstdOutputStream out = new ZstdOutputStream(frame, random.nextInt(-3, 18))
                .setChecksum(random.nextBoolean())
                .setHashLog(15)
                .setChainLog(15)
                .setWindowLog(random.nextInt(10, ZstdStream.WINDOW_BITS + 1))) {
            for (int writes = random.nextInt(8); writes > 0; writes--) {
                byte[] bytes = anyBytes(random, random.nextInt(1 << random.nextInt(sizeBits)));
                plain.write(bytes);
                out.write(bytes);
                out.flush();
            }
        }
        return frame.toByteArray();
    }

    private static byte[] zip(byte[] plain, SplittableRandom random) {
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            return zstd.setLevel(random.nextInt(-3, 18))
                    .setChecksum(random.nextInt(3) == 0)
                    .setContentSize(random.nextBoolean())
                    .compress(plain);
        }
    }

    /** Stretches of rows, of noise from few or many values, and of repeats from near and far. */
    private static byte[] anyBytes(SplittableRandom random, int length) {
        byte[] bytes = new byte[length];
        for (int at = 0, longestBits = random.nextInt(3, 19); at < length; ) {
            int end = Math.min(length, at + 1 + random.nextInt(1 << random.nextInt(longestBits + 1)));
            int kind = random.nextInt(at == 0 ? 2 : 3);
            int reach = 1 + random.nextInt(kind < 2 ? 1 << random.nextInt(9) : Math.min(at, 1 << random.nextInt(22)));
            while (at < end) {
                if (kind == 0) {
                    byte[] row = (random.nextInt(100_000) + ",team" + random.nextInt(20) + "\n").getBytes(UTF_8);
                    int count = Math.min(row.length, end - at);
                    System.arraycopy(row, 0, bytes, at, count);
                    at += count;
                } else {
                    bytes[at] = kind == 1 ? (byte) random.nextInt(reach) : bytes[at - reach];
                    at++;
                }
            }
        }
        return bytes;
    }
}
