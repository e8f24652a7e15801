package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.HeapShares;
import almanac.engine.core.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceTest {
    @Test
    void objectsThatFillTheHeapStopUploadsAndThenEditsButNotTheCleaner(@TempDir Path folder) throws IOException {
        AtomicInteger objects = new AtomicInteger(190_000);
        DiskSpace space = new DiskSpace(
                folder, 1 << 20, new HeapShares(256 << 20, List.of(Role.STORE)).objectBytes(), objects::get);
        space.measure(() -> 0);
        assertThat(space.hasRoomForUploads()).isTrue();

        objects.set(200_000);
        assertThat(space.hasRoomForUploads()).isFalse();
        space.claim(1, Purpose.PROMPT_PUT);

        objects.set(230_000);
        assertThatThrownBy(() -> space.claim(1, Purpose.PROMPT_PUT)).hasMessageContaining("as its heap can list");
        space.claim(1, Purpose.BULK_PUT);
        space.claim(1, Purpose.RECOVERY);
        space.claim(1, Purpose.RELOCATION);

        objects.set(260_000);
        assertThatThrownBy(() -> space.claim(1, Purpose.RELOCATION)).hasMessageContaining("as its heap can list");
        space.claim(1, Purpose.REWRITE);
        space.claim(1, Purpose.REMOVAL);

        objects.set(1000);
        assertThat(space.hasRoomForUploads()).isTrue();
        space.claim(1, Purpose.PROMPT_PUT);
    }
}
