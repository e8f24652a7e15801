package almanac.server.pointer;

import static almanac.server.pointer.PointerGroup.swap;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.PointerStore.SwapResult.Applied;
import almanac.engine.port.PointerStore.SwapResult.Conflict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointerServiceTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void swapsSurviveTheRestartOfOneMemberAndOfAll(int members) throws IOException {
        try (PointerGroup group = PointerGroup.started(folder, members, Map.of())) {
            assertThat(group.store
                            .swap(List.of(swap("a", 0, "1"), swap("a", 0, "2"), swap("a", 1, "3")))
                            .join())
                    .containsExactly(new Applied(1), new Conflict(1), new Applied(2));
            group.stop(0);
            group.startAll();
            group.put("b", "4");
            group.stopAll();
            group.startAll();
            assertThat(group.read()).isEqualTo(Map.of("a", "3", "b", "4"));
        }
    }
}
