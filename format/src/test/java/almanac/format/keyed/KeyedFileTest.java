package almanac.format.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.format.Stacks;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Cells;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class KeyedFileTest {
    private static final KeyHash HASH = new KeyHash(1);

    @Provide
    Arbitrary<Map<String, String>> rows() {
        return Stacks.rows();
    }

    @Property(seed = "1", tries = 300)
    void findsExactlyTheKeysThatWereWritten(
            @ForAll("rows") Map<String, String> rows,
            @ForAll("rows") Map<String, String> others,
            @ForAll long seed,
            @ForAll @IntRange(max = 3) int bits,
            @ForAll boolean filtered) {
        KeyHash hash = new KeyHash(seed);
        FileSet files = Stacks.data(rows, hash, bits, filtered);
        assertThat(files.rows()).isEqualTo(rows.size());
        Stream.concat(rows.keySet().stream(), others.keySet().stream()).forEach(text -> {
            Key key = Stacks.key(hash, text);
            KeyedFile file = KeyedFile.of(Stacks.bytes(files.fileFor(key.hash())));
            byte[] value = file.get(key.hash(), key.bytes());
            assertThat(value == null ? null : Cells.decode(value).getLast()).isEqualTo(rows.get(text));
            assertThat(!filtered
                            || value == null
                            || (FileLayout.filterMask(key.hash()) & ~file.filterWord(key.hash())) == 0)
                    .isTrue();
        });
    }

    @Property(seed = "2", tries = 100)
    void keysOfOneHashStayApart(@ForAll("rows") Map<String, String> rows, @ForAll long hash) {
        List<Key> keys = rows.keySet().stream()
                .map(text -> new Key(hash, text.getBytes(UTF_8)))
                .sorted()
                .toList();
        KeyedFileBuffer buffer = new KeyedFileBuffer();
        keys.forEach(key -> buffer.add(key, key.bytes()));
        KeyedFile file = KeyedFile.of(Stacks.bytes(buffer.take(0, true)));
        keys.forEach(key -> assertThat(file.get(hash, key.bytes())).isEqualTo(key.bytes()));
    }

    @Property(seed = "21", tries = 30)
    void bufferOfAnySizeMakesTheSameFileAsAWriterAndThenStartsOver(
            @ForAll long seed, @ForAll @IntRange(max = 17) int widthBits) {
        Random dice = new Random(seed);
        KeyedFileBuffer buffer = new KeyedFileBuffer();
        for (int file = 0; file < 2; file++) {
            List<Key> keys = IntStream.range(0, dice.nextInt(2 + Math.min(20_000, 1 << 20 >> widthBits)))
                    .mapToObj(row -> Stacks.key(HASH, "k" + row))
                    .sorted()
                    .toList();
            Encoder records = new Encoder();
            int[] ends = new int[keys.size()];
            for (int row = 0; row < ends.length; row++) {
                byte[] value = new byte[dice.nextInt(1 << widthBits)];
                dice.nextBytes(value);
                buffer.add(keys.get(row), value);
                Records.write(keys.get(row).bytes(), value, records);
                ends[row] = records.size();
            }
            KeyedFileWriter writer = new KeyedFileWriter(0, true, ends.length, records.size());
            for (int row = 0, start = 0; row < ends.length; start = ends[row++]) {
                writer.add(keys.get(row).hash(), records.array(), start, ends[row] - start);
            }
            assertThat(Stacks.bytes(buffer.take(0, true))).isEqualTo(writer.finish());
        }
    }

    @Property(seed = "3", tries = 300)
    void flippedBitOrLostEndIsRefused(@ForAll("rows") Map<String, String> rows, @ForAll @IntRange int place) {
        FileRef file = Stacks.data(rows, HASH, 0, true).fileFor(0);
        byte[] bytes = Stacks.bytes(file).clone();
        file.verify(MemorySegment.ofArray(bytes));
        MemorySegment cut = MemorySegment.ofArray(Arrays.copyOf(bytes, place % bytes.length));
        bytes[place / 8 % bytes.length] ^= (byte) (1 << place % 8);
        assertThatThrownBy(() -> file.verify(cut)).isInstanceOf(CorruptFileException.class);
        assertThatThrownBy(() -> file.verify(MemorySegment.ofArray(bytes))).isInstanceOf(CorruptFileException.class);
    }

    @Example
    void soundFileInAnothersPlaceIsRefused() {
        FileRef file = Stacks.data(Map.of("a", "1"), HASH, 0, false).fileFor(0);
        byte[] other =
                Stacks.bytes(Stacks.data(Map.of("a", "2"), HASH, 0, false).fileFor(0));
        assertThatThrownBy(() -> file.verify(MemorySegment.ofArray(other))).isInstanceOf(CorruptFileException.class);
    }

    @Example
    void unknownFormatVersionIsRefused() {
        byte[] bytes = Stacks.bytes(Stacks.data(Map.of(), HASH, 0, false).fileFor(0));
        bytes[1]++;
        assertThatThrownBy(() -> KeyedFile.of(bytes)).isInstanceOf(CorruptFileException.class);
    }

    @Example
    void recordsOutOfOrderAreRefused() {
        KeyedFileBuffer buffer = new KeyedFileBuffer();
        buffer.add(new Key(-1, new byte[1]), new byte[0]);
        buffer.add(new Key(1, new byte[1]), new byte[0]);
        assertThatThrownBy(() -> buffer.take(0, false)).isInstanceOf(IllegalArgumentException.class);
    }
}
