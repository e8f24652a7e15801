package almanac.readers.parse;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TextMemoryTest {
    private static final int LIMIT_BYTES = 1 << 20;

    @Test
    void largeUploadGetsItsTurnWhileSmallOnesKeepTheMemoryFull() {
        TextMemory memory = new TextMemory(2 * LIMIT_BYTES, 2);
        memory.count(0, LIMIT_BYTES);

        for (int turn = 0; turn < 3; turn++) {
            for (int small = 0; small < 4; small++) {
                assertThat(memory.awaitRoom(0)).isNotNull();
                memory.count(0, LIMIT_BYTES / 4);
                memory.count(0, -LIMIT_BYTES / 4);
            }
            assertThat(memory.awaitRoom(1)).as("one that has text queued").isNotNull();
            assertThat(memory.awaitRoom(0)).isNull();
        }
    }
}
