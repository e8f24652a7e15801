package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class CopyMemoryTest {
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
}
