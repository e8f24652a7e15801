package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.disk.Seal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentObjectsTest {
    @Test
    void smallHeapKeepsOnlyTheLatestFourMegabytes() {
        RecentObjects recent = new RecentObjects(256 << 20);
        List<Seal> puts = IntStream.range(0, 1000)
                .mapToObj(index -> new Seal("pack/" + index, 32 << 10, 0, 0))
                .toList();
        ByteBuffer content = ByteBuffer.allocate(32 << 10);

        puts.forEach(seal -> recent.add(seal, content));

        assertThat(puts.stream().filter(seal -> recent.find(seal, 0, 1) != null))
                .contains(puts.getLast())
                .hasSizeBetween(100, 128);
    }
}
