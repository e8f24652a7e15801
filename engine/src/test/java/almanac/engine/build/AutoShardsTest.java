package almanac.engine.build;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Sharding;
import almanac.engine.copy.Capacity;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AutoShardsTest {
    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;
    private static final Capacity ROOMY = new Capacity(1000 * GIB, 64 * GIB, 0, List.of());

    @Test
    void nothingIsSplitWhileEveryNodeWouldHoldAllOfIt() {
        assertThat(count(1, 50 * GIB, 3, ROOMY)).isEqualTo(1);
    }

    @Test
    void aLargerFileGetsMoreShardsUntilAllNodesHaveTheirPart() {
        assertThat(List.of(GIB, GIB + 1, 2 * GIB, 5 * GIB, 50 * GIB))
                .map(bytes -> count(1, bytes, 20, ROOMY))
                .containsExactly(1, 2, 4, 16, 16);
        assertThat(List.of(4, 5, 6, 12))
                .map(nodes -> count(1, 50 * GIB, nodes, ROOMY))
                .containsExactly(4, 4, 2, 4);
    }

    @Test
    void aSmallerFileIsSplitIfItWouldCrowdANodesMemoryOrDisk() {
        assertThat(count(1, 400 * MIB, 12, new Capacity(GIB, GIB, 0, List.of())))
                .isEqualTo(2);
        assertThat(count(1, 400 * MIB, 12, new Capacity(150 * MIB, 64 * GIB, 0, List.of())))
                .isEqualTo(4);
        assertThat(count(1, 32 * MIB, 12, new Capacity(0, 0, 0, List.of()))).isEqualTo(1);
    }

    @Test
    void aFileNearALimitKeepsItsShards() {
        assertThat(List.of(400 * MIB, 900 * MIB, 2 * GIB, 3 * GIB, 5 * GIB))
                .map(bytes -> count(4, bytes, 20, ROOMY))
                .containsExactly(1, 4, 4, 4, 16);
    }

    @Test
    void aFileThatPassesALimitWithItsLastBytesStaysWhereItIsStagedIfItFits() {
        Placement staged = Placement.DEFAULT.heldAs(List.of(new Sharding(Collections.nCopies(4, List.of("a")))));
        Capacity tight = new Capacity(600 * MIB, 64 * GIB, 0, List.of());

        assertThat(count(4, 4 * GIB, 20, ROOMY)).isEqualTo(16);
        assertThat(AutoShards.atTheEnd(staged, 4 * GIB, 20, () -> Collections.nCopies(20, ROOMY)))
                .isEqualTo(4);
        assertThat(AutoShards.atTheEnd(staged, 4 * GIB, 20, () -> Collections.nCopies(20, tight)))
                .isEqualTo(16);
        assertThat(AutoShards.atTheEnd(staged, 9 * GIB, 20, () -> Collections.nCopies(20, ROOMY)))
                .isEqualTo(16);
    }

    private static int count(int had, long bytes, int nodes, Capacity each) {
        Placement placement = Placement.DEFAULT.heldAs(List.of(new Sharding(Collections.nCopies(had, List.of("a")))));
        return AutoShards.count(placement, bytes, nodes, () -> Collections.nCopies(nodes, each));
    }
}
