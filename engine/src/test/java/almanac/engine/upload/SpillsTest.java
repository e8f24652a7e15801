package almanac.engine.upload;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.RowSorter;
import almanac.format.Schema;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpillsTest {
    private final List<Integer> closed = new ArrayList<>();
    private final Spills spills = new Spills();

    @Test
    void partsKeepOneCopyOfTheColumnsBetweenThem() {
        put(2, "id", "a", "b");
        put(3, "id", "a", "b");
        put(4, "id", "b", "a");

        assertThat(spills.peek(7, 3).schema()).isSameAs(spills.peek(7, 2).schema());
        assertThat(spills.peek(7, 3).header()).isSameAs(spills.peek(7, 2).header());
        assertThat(spills.peek(7, 4)).isNull();
        assertThat(closed).containsExactly(4);
    }

    private void put(int part, String... header) {
        Rows rows = new Rows(1, 1, "", false, () -> closed.add(part));
        spills.put(7, part, new Spills.Spilled(part, List.of(header), new Schema(List.of(header), 0), rows));
    }

    private record Rows(long rows, long bytes, String digest, boolean endsInsideLine, Runnable onClose)
            implements RowSorter.Spill {
        @Override
        public void close() {
            onClose.run();
        }
    }
}
