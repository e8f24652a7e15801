package almanac.format.view;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.AnyRows;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.codec.Stripes;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Value;
import almanac.format.rows.FramePart;
import almanac.format.rows.HiddenRows;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.Loaded;
import almanac.format.rows.NumberedRows;
import almanac.format.rows.PackedFrame;
import almanac.format.rows.Packing;
import almanac.format.rows.RowPacker;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.FileLayer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RowMatcherTest {
    @Property(seed = "1", tries = 150)
    void tellsEachRowAsRepeatedChangedOrNewInAnyOrderAndCodec(@ForAll long seed, @ForAll boolean isEven) {
        SplittableRandom random = new SplittableRandom(seed);
        Supplier<String> cell = () -> isEven
                ? "c" + random.nextInt(100_000, 1_000_000) + "x" + random.nextInt(1_000_000, 5_000_000)
                : AnyRows.cell(random, 8, "");
        // Few stripes, so that each has long stretches.
        KeyHash hash = new KeyHash(seed);
        List<List<String>> stored = new ArrayList<>(IntStream.range(100_000, 300_000)
                .mapToObj(row -> "k" + row)
                .filter(key -> Stripes.of(hash.of(key.getBytes(ISO_8859_1))) % 64 == 1)
                .map(key -> List.of(key, cell.get()))
                .toList());
        // A difference maps each key to its row, which is empty if it was removed. It has every repeated key.
        List<Map<String, List<String>>> differences = new ArrayList<>(List.of(new HashMap<>(), new HashMap<>()));
        for (int copies = random.nextInt(3) * random.nextInt(6); copies > 0; copies--) {
            List<String> again = List.of(stored.get(random.nextInt(8)).getFirst(), cell.get());
            stored.add(random.nextInt(8, stored.size()), again);
            differences.getFirst().put(again.getFirst(), again);
        }
        for (Map<String, List<String>> difference : differences) {
            random.ints(100, 0, stored.size())
                    .mapToObj(row -> stored.get(row).getFirst())
                    .forEach(key -> difference.put(key, random.nextInt(3) == 0 ? List.of() : List.of(key, cell.get())));
        }
        Loaded previous =
                new Loaded(stored.stream().gather(Gatherers.windowFixed(1300)).toList(), seed, 0);
        IndexedRows indexed = previous.view().rows();
        HiddenRows hidden = new HiddenRows(indexed, 1 << random.nextInt(20));
        Map<String, List<String>> standing = new HashMap<>();
        stored.forEach(row -> standing.put(row.getFirst(), row));
        List<OpenLayer> layers = new ArrayList<>();

        for (Map<String, List<String>> difference : differences) {
            standing.putAll(difference);
            layers.addAll(0, layersOf(difference, hash));
            List<List<String>> sent = nextFile(stored, standing, random);
            RowPacker packer = (random.nextInt(3) > 0 ? previous.packing() : new Packing(hash)).packer();
            packer.add(AnyRows.chunk(sent));
            PackedFrame frame = packer.take().frames().getFirst();
            FramePart part = FramePart.of(frame, StripeSet.ALL);
            Heard heard = new Heard(LongStream.builder(), LongStream.builder(), IntStream.builder());

            RowMatcher.match(new TableView(1, previous.view().schema(), hash, layers, indexed), hidden, part, heard);

            Predicate<List<String>> isRepeat = row -> row.equals(standing.get(row.getFirst()));
            FramePart.addRows(
                    FramePart.encode(new Encoder(), frame, StripeSet.ALL).array(),
                    frame.frame().codec(),
                    heard.kept.build().toArray(),
                    packer);
            assertThat(sorted(AnyRows.of(packer.take().frames().getFirst()::read).stream()))
                    .isEqualTo(sorted(sent.stream().filter(isRepeat.negate())));
            assertThat(heard.repeated.build().sorted().toArray())
                    .isEqualTo(numbersOf(sent.stream().filter(isRepeat), indexed));
            assertThat(heard.replaced.build().sorted().toArray())
                    .isEqualTo(numbersOf(
                            sent.stream()
                                    .filter(isRepeat.negate())
                                    .filter(row -> !standing.getOrDefault(row.getFirst(), List.of())
                                            .isEmpty()),
                            indexed));
        }
    }

    private record Heard(LongStream.Builder repeated, LongStream.Builder replaced, IntStream.Builder kept)
            implements RowMatcher.Matches {
        @Override
        public void add(long first, long end) {
            LongStream.range(first, end).forEach(repeated);
        }

        @Override
        public void replace(long row) {
            replaced.add(row);
        }

        @Override
        public void keep(int offset) {
            kept.add(offset);
        }
    }

    /** Half of the rows that differences hide come back as the row files have them. */
    private static List<List<String>> nextFile(
            List<List<String>> stored, Map<String, List<String>> standing, SplittableRandom random) {
        List<List<String>> sent = new ArrayList<>();
        for (List<String> old : stored) {
            List<String> row = random.nextBoolean() ? old : standing.get(old.getFirst());
            switch (row.isEmpty() ? 0 : random.nextInt(100)) {
                case 0 -> {}
                case 1 -> sent.add(List.of(row.getFirst(), AnyRows.oneBitOff(random, row.getLast())));
                case 2 -> sent.addAll(List.of(List.of("new" + row.getFirst(), "added"), row));
                default -> sent.add(row);
            }
        }
        Collections.shuffle(sent.subList(random.nextInt(1000), random.nextInt(1000, 2000)), random);
        return sent;
    }

    private static List<OpenLayer> layersOf(Map<String, List<String>> difference, KeyHash hash) {
        Map<Key, Value> sorted = new TreeMap<>();
        difference.forEach((key, row) -> sorted.put(
                Key.of(hash, key.getBytes(ISO_8859_1)),
                row.isEmpty()
                        ? new Value(Layer.Kind.REMOVED, new byte[0])
                        : new Value(
                                Layer.Kind.CHANGED,
                                new Encoder()
                                        .bytes(row.getLast().getBytes(ISO_8859_1))
                                        .toBytes())));
        RunBuffer run = new RunBuffer();
        sorted.forEach(run::add);
        return FileLayer.layersOf(List.of(run.toRun())).stream()
                .map(layer -> OpenLayer.of(layer, file -> KeyedFile.of(file.inlineBytes())))
                .toList();
    }

    private static long[] numbersOf(Stream<List<String>> rows, IndexedRows indexed) {
        NumberedRows found =
                NumberedRows.find(indexed, Keys.of(rows.map(List::getFirst).toList()), Integer.MAX_VALUE);
        return IntStream.range(0, found.count())
                .mapToLong(found::number)
                .sorted()
                .toArray();
    }

    private static List<String> sorted(Stream<List<String>> rows) {
        return rows.map(Object::toString).sorted().toList();
    }
}
