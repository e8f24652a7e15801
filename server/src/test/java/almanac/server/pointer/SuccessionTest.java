package almanac.server.pointer;

import static almanac.server.pointer.Succession.shouldStand;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SuccessionTest {

    @Test
    void patienceGrowsWithRecentElectionsAndReturnsAfterThem() {
        Succession.Unrest unrest = new Succession.Unrest();

        assertThat(unrest.after(7, 0)).isZero();
        assertThat(unrest.after(8, 1000)).isEqualTo(1);
        assertThat(unrest.after(9, 2000)).isEqualTo(2);
        assertThat(unrest.after(9, 3000)).isEqualTo(2);
        assertThat(unrest.after(9, 30_000)).isZero();
    }

    @Test
    void onlyRepeatedPausesCountAndOnlyForAWhile() {
        Pauses pauses = new Pauses();

        assertThat(pauses.after(5000, 5000)).isZero();
        assertThat(pauses.after(800, 6000)).isEqualTo(800);
        assertThat(pauses.after(1, 7000)).isEqualTo(800);
        assertThat(pauses.after(1, 20_000)).isZero();
    }

    @Test
    void onlyTheDesertedFollowerWithTheLongestLogStands() {
        Silence shorter = silent("a", 300, 7);
        Silence longer = silent("b", 300, 8);
        assertThat(shouldStand(longer, List.of(shorter), 3, 300)).isTrue();
        assertThat(shouldStand(shorter, List.of(longer), 3, 300)).isFalse();

        Silence equal = silent("c", 300, 8);
        assertThat(shouldStand(longer, List.of(equal), 3, 300)).isTrue();
        assertThat(shouldStand(equal, List.of(longer), 3, 300)).isFalse();
    }

    @Test
    void aMinorityThatLostTheLeaderDeposesNobody() {
        Silence own = silent("a", 5000, 8);
        assertThat(shouldStand(own, List.of(), 3, 300)).isFalse();
        assertThat(shouldStand(own, List.of(silent("b", 10, 8)), 3, 300)).isFalse();
        assertThat(shouldStand(own, List.of(silent("b", 5000, 8)), 5, 300)).isFalse();
        assertThat(shouldStand(own, List.of(new Silence("b", 3, 5000, own.logEnd())), 3, 300))
                .isFalse();
    }

    private static Silence silent(String id, long millis, long index) {
        return new Silence(id, 2, millis, new Position(1, 1, 2, index));
    }
}
