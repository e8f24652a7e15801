package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Eight threads take 1 ms for a piece in their spare time, and otherwise 0.4. */
class SpareTimeTest {
    private long nowNanos = Long.MAX_VALUE - 1_000_000_000;
    private final SpareTime spare = new SpareTime(8, nowNanos);

    @Test
    void slowLinkLeavesTimeForEveryPieceThoughTheyComeInBursts() {
        assertThat(thoroughShare(1000, 100)).isOne();
    }

    @Test
    void fastLinkLeavesTimeForSomePieces() {
        assertThat(thoroughShare(6000, 1)).isBetween(0.4, 0.5);
    }

    @Test
    void timeIsSpareAgainSoonAfterAHurry() {
        assertThat(thoroughShare(20_000, 1)).isLessThan(0.01);
        assertThat(thoroughShare(1000, 1)).isGreaterThan(0.97);
    }

    /** Over ten seconds. */
    private double thoroughShare(int piecesASecond, int burst) {
        int thorough = 0;
        for (int piece = 0; piece < 10 * piecesASecond; piece++) {
            nowNanos += piece % burst == 0 ? burst * 1_000_000_000L / piecesASecond : 0;
            boolean hasTime = spare.isLeft(nowNanos);
            thorough += hasTime ? 1 : 0;
            spare.worked(nowNanos - (hasTime ? 1_000_000 : 400_000), nowNanos);
        }
        return thorough / 10.0 / piecesASecond;
    }
}
