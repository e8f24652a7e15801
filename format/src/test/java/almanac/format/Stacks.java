package almanac.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Address;
import almanac.format.cells.Cells;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.KeyedFileBuffer;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;

/** Builds keyed files and layers from plain maps. */
public final class Stacks {
    private Stacks() {}

    /** From a small alphabet, so that layers share keys; some are longer than a word, and some not ASCII. */
    static Arbitrary<String> keys() {
        return Combinators.combine(
                        Arbitraries.of("", "a-shared-prefix-", "ключ"),
                        Arbitraries.strings().withChars("ab\0").ofMinLength(1).ofMaxLength(3))
                .as(String::concat);
    }

    public static Arbitrary<Map<String, String>> rows() {
        return Arbitraries.maps(keys(), Arbitraries.strings().withChars("xé").ofMaxLength(200))
                .ofMaxSize(60);
    }

    public static Key key(KeyHash hash, String text) {
        return Key.of(hash, text.getBytes(UTF_8));
    }

    public static byte[] bytes(FileRef file) {
        return ((Address.Inline) file.address()).bytes();
    }

    public static FileSet data(Map<String, String> rows, KeyHash hash, int bits, boolean filtered) {
        KeyedFileBuffer buffer = new KeyedFileBuffer();
        return new FileSet(partitions(rows.keySet(), hash, bits, keys -> {
            keys.forEach(key -> buffer.add(key, Cells.encode(List.of("from the file", rows.get(key.text())))));
            return buffer.take(bits, filtered);
        }));
    }

    /** A table of these has two cells. An empty value stands for a deletion, and see {@link #entry}. */
    public static Run run(Map<String, String> edits, long version, KeyHash hash, int bits) {
        RunBuffer buffer = new RunBuffer();
        return RunBuffer.toRun(partitions(edits.keySet(), hash, bits, keys -> {
            for (Key key : keys) {
                String value = edits.get(key.text());
                buffer.add(key, entry(value, version));
            }
            return buffer.take(bits);
        }));
    }

    /** "clear" clears the key, and a value that starts with "patch" patches the second cell. */
    private static Entry entry(String value, long version) {
        if (value.isEmpty()) {
            return Entry.delete(version, version, 2);
        }
        if (value.startsWith("patch")) {
            return Entry.clear(0, 2).patch(version, Map.of(1, value.getBytes(UTF_8)));
        }
        return value.equals("clear") ? Entry.clear(version, 2) : Entry.put(version, Row.of(List.of("put", value)));
    }

    public static List<OpenLayer> open(List<Layer> layers) {
        return layers.stream()
                .map(layer -> OpenLayer.of(layer, file -> KeyedFile.of(bytes(file))))
                .toList();
    }

    private static <T> List<T> partitions(Set<String> keys, KeyHash hash, int bits, Function<List<Key>, T> write) {
        return IntStream.range(0, 1 << bits)
                .mapToObj(index -> write.apply(keys.stream()
                        .map(text -> key(hash, text))
                        .filter(key -> new Slice(bits, index).holds(key.hash()))
                        .sorted()
                        .toList()))
                .toList();
    }
}
