package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class CopyMemoryTest {
    @Test
    void smallDipPushesNothingOutAndALargeOneDoes() {
        CopyMemory memory = new CopyMemory();
        long before = holdableMegabytes(memory, 1000, 0);

        assertThat(holdableMegabytes(memory, 960, 0)).isEqualTo(before);
        assertThat(holdableMegabytes(memory, 800, 0)).isLessThan(700);
    }

    @Test
    void heapThatIsYetToGrowIsNeverGivenAwayButServesAsTheCache() {
        assertThat(holdableMegabytes(new CopyMemory(), 1520, 250)).isBetween(1050L, 1520L - 250 - 96);
    }

    @Test
    void copyThatWaitsForTheCollectorPushesNoOtherOut() {
        CopyMemory memory = new CopyMemory();
        MemorySegment copy = memory.holdCopy(new byte[20 << 20]);
        FreeMemory.Figures free = new FreeMemory.Figures(400 << 20, 0);
        memory.noteFree(free, 0);
        long before = memory.holdableBytes();

        memory.letGoOfCopy(copy);
        memory.noteFree(free, 0);

        assertThat(memory.holdableBytes()).isEqualTo(before);
        assertThat(copy.scope().isAlive()).isTrue();
    }

    private static long holdableMegabytes(CopyMemory memory, long free, long promised) {
        memory.noteFree(new FreeMemory.Figures(free << 20, 0), promised << 20);
        return memory.holdableBytes() >> 20;
    }
}
