package almanac.format.view;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.AnyRows;
import almanac.format.cells.Key;
import almanac.format.cells.Rows;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import almanac.format.keyed.Values;
import almanac.format.rows.Loaded;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BatchRowsTest {
    @Property(seed = "1", tries = 100)
    void itFindsWhatALookupDoesButForHiddenKeysAndStopsAtItsBytes(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        var chunks = AnyRows.chunks(random, 1 + random.nextInt(4), 1 << random.nextInt(10));
        Loaded file = new Loaded(chunks, seed, 0);
        KeyBatch keys = KeyBatch.of(Stream.concat(
                        chunks.stream().flatMap(List::stream).map(List::getFirst),
                        IntStream.range(0, 50).mapToObj(number -> "absent" + number))
                .distinct()
                .map(key -> Key.of(file.hash, key.getBytes(ISO_8859_1)))
                .sorted()
                .toList());
        Values hidden = new Values();
        random.ints(random.nextInt(keys.count()), 0, keys.count())
                .forEach(index -> hidden.set(index, ValueAt.of(new Value(Layer.Kind.REMOVED, new byte[0]))));
        Rows expected = requireNonNull(file.view().lookup(keys.keys(0, keys.count()), Integer.MAX_VALUE));
        BatchRows rows = new BatchRows(requireNonNull(file.view().rows()), keys, hidden);

        for (int from = 0; from < keys.count(); ) {
            int to = random.nextInt(from, keys.count()) + 1;
            int maxBytes = (1 << random.nextInt(20)) - 1;
            Rows found = rows.find(from, to, maxBytes);

            assertThat(found.count()).isBetween(1, to - from);
            for (int index = 0, bytes = 0; index < found.count(); index++) {
                byte[] cells = found.stored(index);
                assertThat(cells).isEqualTo(hidden.has(from + index) ? null : expected.stored(from + index));
                assertThat(cells == null || bytes <= maxBytes).isTrue();
                bytes += cells == null ? 0 : cells.length;
            }
            // The other file's wider rows may have some keys asked again.
            from += 1 + random.nextInt(found.count());
        }
    }
}
