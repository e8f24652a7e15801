package almanac.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The library must unpack what the client's own coder packs. */
class ZstdFramesTest {
    @Test
    void codedPiecesUnpackWhateverTheirBytesAndLengths() throws IOException {
        int smaller = 0;
        for (int seed = 0; seed < 1500; seed++) {
            Random random = new Random(seed);
            int near = new int[] {1, 1 << 10, 5000, 128 << 10, 256 << 10}[seed % 50 < 48 ? seed % 3 : 3 + seed % 2];
            byte[] bytes = drawn(random, Math.max(1, near - 8 + random.nextInt(17)));
            smaller += roundTrip(bytes, seed % 7) < bytes.length ? 1 : 0;
        }
        assertThat(smaller).isGreaterThan(500);
    }

    @Test
    void valuesTooRareForElevenBitsStillGetCodes() throws IOException {
        byte[] bytes = new byte[Content.PIECE_BYTES];
        for (int value = 1, at = 0, count = 1, next = 1; at + count < bytes.length; value++) {
            Arrays.fill(bytes, at, at += count, (byte) value);
            next += count;
            count = next - count;
        }
        assertThat(roundTrip(bytes, 0)).isLessThan(bytes.length / 2);
    }

    /** The first block's bytes take more than eight bits each. */
    @Test
    void blockThatWouldGrowIsNotCoded() throws IOException {
        byte[] bytes = new byte[Content.PIECE_BYTES];
        for (int at = 0; at < bytes.length / 2; at++) {
            bytes[at] = (byte) (1 + at % 200);
        }
        assertThat(roundTrip(bytes, 0)).isGreaterThan(bytes.length);
    }

    @Test
    void rowsInAnyScriptAreCoded() throws IOException {
        for (String row : new String[] {"100000000007,637.01,team56\n", "Zürich,Ελλάδα,Москва,東京,😀\r\n"}) {
            byte[] bytes = row.repeat(4000).getBytes(UTF_8);
            assertThat(roundTrip(bytes, 0)).isLessThan(bytes.length * 2 / 3);
        }
    }

    /** So many pieces at once leave the packers no spare time. */
    @Test
    void everyFrameOfAStreamHasAChecksum() {
        ByteBuffer piece = ByteBuffer.wrap(drawn(new Random(1), Content.PIECE_BYTES));
        List<CompletableFuture<Boolean>> hasChecksum = Stream.generate(
                        () -> ZstdFrames.packed(piece, /* hasDigest= */ false))
                .limit(500L * ZstdFrames.THREADS)
                .map(packed -> packed.thenApply(frame -> (frame.get(Integer.BYTES) & 1 << 2) != 0))
                .toList();
        assertThat(hasChecksum.stream().filter(has -> !has.join()).count()).isZero();
    }

    /** From a few values to all, and from even to very uneven. */
    private static byte[] drawn(Random random, int length) {
        byte[] values = new byte[1 + random.nextInt(1 << random.nextInt(11))];
        int highest = random.nextBoolean() ? 256 : 1 + random.nextInt(1 << random.nextInt(9));
        for (int at = 0; at < values.length; at++) {
            values[at] = (byte) random.nextInt(highest);
        }
        int skew = 1 << random.nextInt(7);
        byte[] bytes = new byte[length];
        for (int at = 0; at < length; at++) {
            bytes[at] = values[(int) (values.length * Math.pow(random.nextDouble(), skew))];
        }
        return bytes;
    }

    /** Returns the frame's length. */
    private static int roundTrip(byte[] bytes, int offset) throws IOException {
        ByteBuffer around =
                offset == 6 ? ByteBuffer.allocateDirect(bytes.length + 9) : ByteBuffer.allocate(bytes.length + 9);
        ByteBuffer piece = around.put(offset, bytes)
                .slice(offset / 2, bytes.length + offset - offset / 2)
                .position(offset - offset / 2);
        ByteBuffer coded = ZstdFrames.coded(piece);
        byte[] frame = new byte[coded.remaining()];
        coded.get(frame);
        assertThat(piece.remaining()).isEqualTo(bytes.length);
        assertThat(Zstd.decompress(frame, bytes.length)).isEqualTo(bytes);
        assertThat(new ZstdInputStream(new ByteArrayInputStream(frame)).readAllBytes())
                .isEqualTo(bytes);
        return frame.length;
    }
}
