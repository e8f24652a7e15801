package almanac.engine.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.KeyChoice;
import almanac.engine.storage.OpenFiles;
import almanac.format.cells.Cells;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Keys;
import almanac.format.cells.Schema;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.KeyedFileBuffer;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.view.TableView;
import java.util.List;
import org.junit.jupiter.api.Test;

class CopyRangesTest {
    private static final int SHARE_BYTES = 1 << 20;

    /** So few ranges are read at once, without a scheduler or a workspace. */
    @Test
    void tableWhoseFilterFindsNoRoomAnswersWithoutOne() {
        Schema schema = new KeyChoice(List.of("net"), KeyKind.Match.CIDR).schemaOf(List.of("net", "owner"), null);
        KeyHash hash = new KeyHash(7);
        KeyedFileBuffer file = new KeyedFileBuffer();
        file.add(Key.of(hash, "10.0.0.0/8".getBytes(UTF_8)), Cells.encode(List.of("us")));
        KeyedFile[] files = {KeyedFile.of(file.take(0, false).inlineBytes())};
        TableView view = new TableView(1, schema, hash, List.of(new OpenLayer(Layer.Kind.BASE, files)), null);
        OpenFiles heap = new OpenFiles(null, null, null, null, null, 0, SHARE_BYTES);

        heap.countOnHeap(SHARE_BYTES);
        assertThat(new CopyRanges(null, null, heap).complete(view, null).ranges())
                .isNotNull();

        heap.countOnHeap(SHARE_BYTES);
        TableView without = new CopyRanges(null, null, heap).complete(view, null);
        assertThat(without.ranges()).isNull();
        assertThat(without.find(Keys.of(List.of("10.1.2.3")), SHARE_BYTES).found(0))
                .isTrue();
    }
}
