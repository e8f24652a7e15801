package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.Soon;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DiskDelayTest {
    @Test
    void errorInOneRoundDoesNotEndTheScheduleUnseen() throws Exception {
        AtomicInteger rounds = new AtomicInteger();
        List<Path> folders = new AbstractList<>() {
            @Override
            public int size() {
                if (rounds.incrementAndGet() == 1) {
                    throw new OutOfMemoryError("for a test");
                }
                return 0;
            }

            @Override
            public Path get(int index) {
                throw new IndexOutOfBoundsException(index);
            }
        };
        try (DiskDelay _ = new DiskDelay(folders)) {
            assertThat(Soon.holds(Duration.ofSeconds(4), () -> rounds.get() > 1))
                    .as("there is a round after the %d that failed", rounds.get())
                    .isTrue();
        }
    }
}
