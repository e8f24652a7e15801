package almanac.checker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ColumnIdsTest {
    private static final List<String> WITH_D = List.of("k", "d");
    private static final List<String> WITH_E = List.of("k", "e");

    private final ColumnIds ids = new ColumnIds();

    @Test
    void restoreTakesARenameBackAndItsUndoRepeatsIt() {
        ids.rename(5, Map.of("d", "e"));
        assertThat(ids.backTo(4, WITH_D, 9, WITH_E)).isEqualTo(Map.of("e", "d"));

        ids.rename(10, Map.of("e", "d"));
        assertThat(ids.backTo(9, WITH_E, 10, WITH_D)).isEqualTo(Map.of("d", "e"));
        assertThat(ids.backTo(4, WITH_D, 10, WITH_D)).isEmpty();
    }

    @Test
    void columnThatOnlyTookAnothersPlaceGetsNoOldName() {
        assertThat(ids.backTo(4, WITH_D, 9, WITH_E)).isEmpty();

        ids.rename(10, Map.of("e", "d"));
        // The table then has a new e.
        assertThat(ids.backTo(10, WITH_D, 12, WITH_E)).isEmpty();
    }

    @Test
    void renamedColumnThatWasRemovedComesBackAsItself() {
        ids.rename(5, Map.of("d", "e"));
        ids.bringBack(10, 4, List.of("d"));

        assertThat(ids.backTo(5, WITH_E, 10, WITH_D)).isEqualTo(Map.of("d", "e"));
        assertThat(ids.backTo(4, WITH_D, 12, WITH_E)).isEmpty();
    }
}
