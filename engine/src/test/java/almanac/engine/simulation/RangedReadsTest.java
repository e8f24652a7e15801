package almanac.engine.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.LayerReader;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.StoredFiles;
import almanac.format.bytes.Address;
import almanac.format.cells.Cells;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The store hands out damaged bytes as if they were sound, which S3 may do for a range. */
class RangedReadsTest {
    private static final KeyHash HASH = new KeyHash(1);
    private static final int HEADER_BYTES = 12;
    private static final List<Key> KEYS = IntStream.range(0, 12)
            .mapToObj(row -> Key.of(HASH, ("key-" + row).getBytes(UTF_8)))
            .sorted()
            .toList();

    @Test
    void flipOfAnyByteOfAFileInAPackIsRefusedAndNeverRead() {
        RunBuffer run = new RunBuffer();
        KEYS.forEach(key -> run.add(key, Entry.put(1, Row.of(List.of("value of " + key.text())))));
        FileRef inline = run.take(0).inserts();
        byte[] sound = ((Address.Inline) inline.address()).bytes();
        World.run(1, outside -> {
            outside.world.hasDamage = true;
            ObjectStore store = new FakeObjects(outside.world, new Network(outside.world)).portOf(outside);
            for (int at = HEADER_BYTES; at < sound.length - Integer.BYTES; at++) {
                byte[] pack = new byte[5 + sound.length];
                System.arraycopy(sound, 0, pack, 5, sound.length);
                pack[5 + at] ^= (byte) (1 << outside.world.dice.between(0, 7));
                outside.await(store.put(ObjectNames.pack(at, 0), pack, Lane.PROMPT));
                LayerReader reader = new LayerReader(outside, new StoredFiles(store));
                List<Layer> layers = List.of(
                        new Layer(Layer.Kind.INSERTS, new FileSet(List.of(inline.at(new Address.Packed(at, 0, 5))))));
                assertThat(Arrays.asList(
                                refusal(reader, layers, RangedReadsTest::probe),
                                refusal(reader, layers, RangedReadsTest::scan)))
                        .contains(ErrorCode.UNAVAILABLE)
                        .isSubsetOf(ErrorCode.UNAVAILABLE, null);
            }
        });
    }

    private interface Read {
        Map<Key, List<String>> from(LayerReader reader, List<Layer> layers);
    }

    /** Null if the read gave the right rows. */
    private static ErrorCode refusal(LayerReader reader, List<Layer> layers, Read read) {
        try {
            Function<Key, List<String>> cells = read.from(reader, layers)::get;
            KEYS.forEach(key -> assertThat(cells.apply(key)).containsExactly("value of " + key.text()));
            return null;
        } catch (AlmanacException e) {
            return e.code();
        }
    }

    private static Map<Key, List<String>> probe(LayerReader reader, List<Layer> layers) {
        Map<Key, List<String>> rows = new TreeMap<>();
        reader.find(layers, KEYS, Lane.PROMPT)
                .forEach((key, value) -> rows.put(key, Cells.decode(value.cellsOver(null))));
        return rows;
    }

    private static Map<Key, List<String>> scan(LayerReader reader, List<Layer> layers) {
        Map<Key, List<String>> rows = new TreeMap<>();
        for (MergeCursor at = reader.open(layers, HASH, Slice.ALL, Lane.BULK); at.next(); ) {
            rows.put(at.key(), Cells.decode(at.cells()));
        }
        return rows;
    }
}
