package almanac.format.cells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CellsTest {
    @Test
    void etagChangesWithTheRowAndNotWithTheOrderOfColumns() {
        Schema schema = new Schema(List.of("k", "a", "b"), 0);
        String etag = Cells.etag(schema, List.of("x", "y"));

        assertThat(Cells.etag(new Schema(List.of("b", "k", "a"), 1), List.of("y", "x")))
                .isEqualTo(etag);
        assertThat(Cells.etag(schema, List.of("y", "x"))).isNotEqualTo(etag);
        assertThat(Cells.etag(new Schema(List.of("k", "a", "c"), 0), List.of("x", "y")))
                .isNotEqualTo(etag);
    }
}
