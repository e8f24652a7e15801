package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import org.junit.jupiter.api.Test;

class HeapGoalTest {
    @Test
    void goalLeavesRoomAboveWhatIsHeldAndStaysWithinTheHeap() {
        assertThat(goalMegabytes(128, 1000, 8192)).isEqualTo(2012);
        assertThat(goalMegabytes(2048, 100, 8192)).isEqualTo(2048);
        assertThat(goalMegabytes(128, 100, 512)).isEqualTo(278);
        assertThat(goalMegabytes(128, 200, 256)).isEqualTo(256);
    }

    private static long goalMegabytes(long initial, long used, long most) {
        return HeapGoal.after(new MemoryUsage(initial << 20, used << 20, most << 20, most << 20)) >> 20;
    }
}
