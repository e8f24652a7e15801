package almanac.readers.parse;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TextMemoryTest {
    private static final int LIMIT_BYTES = 1 << 20;

    @Test
    void largeUploadGetsItsTurnWhileSmallOnesKeepTheMemoryFull() {
        TextMemory memory = new TextMemory(2 * LIMIT_BYTES, 2);
        TextMemory.Share smallOnes = memory.open(() -> 0);
        TextMemory.Share large = memory.open(() -> 1);
        TextMemory.Share busy = memory.open(() -> 1);
        smallOnes.count(LIMIT_BYTES);
        busy.count(1);

        for (int turn = 0; turn < 3; turn++) {
            for (int small = 0; small < 4; small++) {
                assertThat(large.awaitRoom()).isNotNull();
                smallOnes.count(LIMIT_BYTES / 4);
                smallOnes.count(-LIMIT_BYTES / 4);
            }
            assertThat(busy.awaitRoom()).as("one that has text queued").isNotNull();
            assertThat(large.awaitRoom()).isNull();
        }
    }

    @Test
    void shortUploadFindsRoomThatLongOnesCannotTake() {
        TextMemory memory = new TextMemory(2 * LIMIT_BYTES, 2);
        TextMemory.Share first = memory.open(() -> 5);
        TextMemory.Share second = memory.open(() -> 5);
        TextMemory.Share brief = memory.open(() -> 1);
        first.count(LIMIT_BYTES * 3 / 4);
        second.count(LIMIT_BYTES / 4);
        assertThat(second.awaitRoom()).isNotNull();
        assertThat(brief.awaitRoom()).isNull();

        brief.count(1);
        first.count(-LIMIT_BYTES / 2);
        assertThat(second.awaitRoom()).isNotNull();
        assertThat(brief.awaitRoom()).isNull();

        brief.count(-1);
        assertThat(second.awaitRoom()).as("once it pauses, it holds no place").isNull();
    }
}
