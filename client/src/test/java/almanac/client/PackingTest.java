package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Links and packers are modelled by their rates in MB/s, on a clock that the test moves. */
class PackingTest {
    private static final double RATIO = 0.4;

    private long nowNanos;
    private long packerNanos;
    private Packing packing = new Packing(() -> nowNanos, () -> packerNanos, false);

    @Test
    void slowLinkCarriesPackedPieces() {
        assertThat(packedShare(100, 1500, 4000)).isGreaterThan(0.97);
        assertThat(packedShare(1, 1500, 200)).isGreaterThan(0.97);
    }

    /** As with parts, which fill their connections' buffers at once, and all wait together to be saved. */
    @Test
    void burstsAndPausesDoNotHideASlowLink() {
        int packed = 0;
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            Packing choice = new Packing(() -> nowNanos, () -> nowNanos, false);
            choice.callBegan();
            long owedNanos = 0;
            for (int piece = 0; piece < 16_000; piece++) {
                packed += choice.packs() ? 1 : 0;
                owedNanos += choice.packs() ? 700_000 : 2_350_000;
                nowNanos += 400_000;
                if (random.nextInt(400) == 0) {
                    nowNanos += owedNanos;
                    owedNanos = 0;
                }
                choice.sent(250_000);
            }
        }
        assertThat(packed / 50.0 / 16_000).isGreaterThan(0.8);
    }

    @Test
    void fastLinkIsTriedOnlyAtFirst() {
        packedShare(2000, 1500, 2000);
        assertThat(packedShare(2000, 1500, 4000)).isZero();
    }

    @Test
    void linkThatThePackersCanFillCarriesNoPlainPiece() {
        assertThat(packedShare(200, 1500, 4000)).isOne();
    }

    /** The first packers are slow, beside the compiler. Later the cluster sets the pace, unevenly, whichever way is tried. */
    @Test
    void packersWithTimeToSpareWinBackTheLinkThoughTheirTrialIsUnlucky() {
        packedShare(550, 300, 600);
        assertThat(packing.packs()).isFalse();

        int packed = 0;
        packing.callBegan();
        for (int piece = 0; piece < 28_000; piece++) {
            boolean packs = packing.packs();
            packed += packs ? 1 : 0;
            nowNanos += 250_000_000 / (packs ? 430 : 520);
            packerNanos += packs ? 250_000_000 / 1500 : 0;
            packing.sent(250_000);
        }
        assertThat(packed / 28_000.0).isGreaterThan(0.75);
    }

    @Test
    void manyPackersBeatALinkThatIsFastForOne() {
        assertThat(packedShare(700, 1500, 8000)).isGreaterThan(0.9);
    }

    @Test
    void loopbackIsPackedOnlyAtATunnelsPace() {
        packing = new Packing(() -> nowNanos, () -> packerNanos, true);
        assertThat(packedShare(150, 1500, 4000)).isZero();
        assertThat(packedShare(10, 1500, 400)).isGreaterThan(0.9);
    }

    @Test
    void packerThatIsSlowerThanTheLinkIsSeldomUsed() {
        assertThat(packedShare(400, 200, 4000)).isLessThan(0.1);
    }

    @Test
    void choiceFollowsALinkThatChanges() {
        packedShare(100, 1000, 4000);
        packedShare(2000, 1000, 30_000);
        assertThat(packedShare(2000, 1000, 1000)).isZero();
        assertThat(packedShare(100, 1000, 4000)).isGreaterThan(0.9);
    }

    @Test
    void timeBetweenCallsIsNoSignOfASlowLink() {
        packedShare(2000, 1500, 2000);
        for (int call = 0; call < 100; call++) {
            assertThat(packedShare(2000, 1500, 32)).isZero();
            nowNanos += 1_000_000_000;
        }
    }

    @Test
    void framesOfBothKindsUnpackToTheContent() throws IOException {
        byte[] file = new byte[(20 << 20) + 1];
        Random random = new Random(1);
        for (int at = 0; at < file.length; at++) {
            file[at] = (byte) random.nextInt(4);
        }
        ByteBuffer direct =
                ByteBuffer.allocateDirect(10 << 20).put(file, 0, 10 << 20).flip();
        Content plain = new MemoryContent(List.of(direct, ByteBuffer.wrap(file).position(10 << 20)));
        List<Long> positions = new ArrayList<>();
        packing = new Packing(() -> nowNanos, () -> packerNanos, true);
        Content.Reading frames = new PackedContent(plain, packing, positions::add).open();
        ByteArrayOutputStream sent = new ByteArrayOutputStream();
        packing.callBegan();
        for (ByteBuffer frame; (frame = frames.next()) != null; nowNanos += 100L * frame.remaining()) {
            sent.write(frame.array(), frame.arrayOffset() + frame.position(), frame.remaining());
        }
        assertThat(sent.size()).isBetween(file.length / 3, file.length * 2 / 3);
        assertThat(positions).isSorted().endsWith((long) file.length);
        assertThat(new ZstdInputStream(new ByteArrayInputStream(sent.toByteArray())).readAllBytes())
                .isEqualTo(file);
    }

    /** Makes one call. */
    private double packedShare(double linkRate, double packerRate, int megabytes) {
        int pieces = 4 * megabytes;
        int packed = 0;
        packing.callBegan();
        for (int piece = 0; piece < pieces; piece++) {
            boolean packs = packing.packs();
            packed += packs ? 1 : 0;
            nowNanos += (long) (250_000_000 / (packs ? Math.min(packerRate, linkRate / RATIO) : linkRate));
            packerNanos += packs ? (long) (250_000_000 / packerRate) : 0;
            packing.sent(250_000);
        }
        packing.callEnded();
        return (double) packed / pieces;
    }
}
