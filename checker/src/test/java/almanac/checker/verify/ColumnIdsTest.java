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
        ids.replace(5, WITH_D, Map.of("d", "e"), WITH_E);
        assertThat(ids.backTo(4, WITH_D, 9, WITH_E)).isEqualTo(Map.of("e", "d"));

        ids.bringBack(10, 4);
        assertThat(ids.backTo(9, WITH_E, 10, WITH_D)).isEqualTo(Map.of("d", "e"));
        assertThat(ids.backTo(4, WITH_D, 10, WITH_D)).isEmpty();
    }

    @Test
    void columnThatOnlyTookAnothersPlaceGetsNoOldName() {
        assertThat(ids.backTo(4, WITH_D, 9, WITH_E)).isEmpty();

        ids.replace(10, WITH_E, Map.of("e", "d"), WITH_D);
        ids.replace(11, WITH_D, Map.of(), WITH_E);
        assertThat(ids.backTo(10, WITH_D, 12, WITH_E)).isEmpty();
    }

    @Test
    void renamedColumnThatWasRemovedComesBackAsItself() {
        ids.replace(5, WITH_D, Map.of("d", "e"), WITH_E);
        ids.replace(7, WITH_E, Map.of(), List.of("k"));
        ids.bringBack(10, 4);

        assertThat(ids.backTo(5, WITH_E, 10, WITH_D)).isEqualTo(Map.of("d", "e"));
        ids.replace(11, WITH_D, Map.of(), WITH_E);
        assertThat(ids.backTo(4, WITH_D, 12, WITH_E)).isEmpty();
    }

    @Test
    void columnThatIsAddedUnderAnOldNameIsAnother() {
        ids.replace(5, WITH_D, Map.of(), WITH_E);
        ids.replace(6, WITH_E, Map.of(), WITH_D);

        assertThat(ids.backTo(4, WITH_D, 6, WITH_D)).isEqualTo(Map.of("d", "d (going)"));
        assertThat(ids.follow("d", 4, 6, WITH_D)).isEmpty();
    }
}
