package almanac.format.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.format.AnyRows;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import almanac.format.view.StandingRows;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Row files and their index agree with a plain map, and damage gives no wrong answer. */
class RowSetTest {
    @Property(seed = "1", tries = 120)
    void findsEachKeyAndListsThoseThatRepeat(@ForAll long seed, @ForAll @IntRange(min = 0, max = 40) int positionBits) {
        SplittableRandom random = new SplittableRandom(seed);
        var chunks = AnyRows.chunks(random, 1 + random.nextInt(6), 1 << random.nextInt(13));

        assertAgrees(chunks, new Loaded(chunks, seed, positionBits));
    }

    @Example
    void holdsTheLongestRowsAndTheMostColumns() {
        SplittableRandom random = new SplittableRandom(1);
        var chunks = AnyRows.chunks(random, 501, 100);
        for (List<List<String>> chunk : chunks) {
            chunk.getFirst().set(0, AnyRows.bytes(random, 2048, 256));
            chunk.getFirst()
                    .set(1 + random.nextInt(500), AnyRows.bytes(random, 1 << 20, random.nextBoolean() ? 4 : 256));
            chunk.getLast().replaceAll(_ -> AnyRows.bytes(random, 2048, 256));
        }

        assertAgrees(chunks, new Loaded(chunks, 1, 0));
    }

    @Example
    void sampleOfAFrameShowsWhetherItsRowsAreInAnotherOrder() {
        var chunks = chunks(60_000, 20_000, row -> List.of("key" + row, "v"));
        Loaded loaded = new Loaded(chunks, 7, 0);
        List<List<String>> rows =
                new ArrayList<>(chunks.stream().flatMap(List::stream).toList());
        rows.removeIf(row -> row.getFirst().endsWith("7"));

        assertThat(sampleOf(rows.subList(17_000, 50_000), loaded).areScattered())
                .isFalse();
        Collections.shuffle(rows, new SplittableRandom(1));
        assertThat(sampleOf(rows.subList(17_000, 50_000), loaded).areScattered())
                .isTrue();
    }

    private static NumberedRows sampleOf(List<List<String>> rows, Loaded previous) {
        RowPacker packer = previous.packing().packer();
        packer.add(AnyRows.chunk(rows));
        List<List<String>> sample =
                AnyRows.of(each -> packer.take().frames().getFirst().sample(48, each));
        return NumberedRows.find(
                previous.rows, Keys.of(sample.stream().map(List::getFirst).toList()), Integer.MAX_VALUE);
    }

    @Example
    void aSetOfManyPartitionsFindsEachKey() {
        var chunks = chunks(600_000, 70_000, row -> List.of("key" + row % 599_000, Integer.toString(row)));
        Loaded loaded = new Loaded(chunks, 7, 0, 2);

        assertThat(loaded.rows.layout()).returns(4, IndexLayout::partitions).returns(2, IndexLayout::files);
        assertFinds(chunks, loaded);
    }

    /** As in the first or last lines of a small table's export, which is in that order. One partition has all the rows. */
    @Example
    void keysFromANarrowRangeOfHashesAreFound() {
        assertFindsThoseWhoseHashes(300_000, hash -> hash >>> 60 == 15);
    }

    @Example
    void soAreKeysThatAllWantTheLastLines() {
        assertFindsThoseWhoseHashes(12_000, hash -> (~hash & (3L << 52 | 3L << 32)) == 0);
    }

    /** Such keys are hashed straight from their packed bits. */
    @Property(seed = "1", tries = 40)
    void shortNumbersAreFound(@ForAll long seed, @ForAll @IntRange(min = 1, max = 16) int digits) {
        long[] keys = new SplittableRandom(seed)
                .longs(6000, 0, Math.powExact(10L, digits))
                .toArray();
        var chunks = chunks(keys.length, 2000, row -> List.of(row == 5000 ? "odd" : Long.toString(keys[row]), "v"));

        assertAgrees(chunks, new Loaded(chunks, seed, 0));
    }

    /** As when the wrong column is taken for the key. Its stripe has all the rows. */
    @Example
    void oneKeyInEveryRowTakesOneSlot() {
        var chunks = chunks(300_000, 100_000, row -> List.of("key", Integer.toString(row)));

        assertFinds(chunks, new Loaded(chunks, 7, 0));
    }

    /** A listing that a fold or a purge meets goes on by the number of rows that it has given. */
    @Property(seed = "1", tries = 20)
    void rowsThatAreWrittenAnewKeepTheirOrder(@ForAll long seed) {
        Loaded loaded = new Loaded(chunks(3000, 1500, row -> List.of("k" + row, "v".repeat(row % 9))), seed, 0);

        FileRef folded = RowFile.seal(List.of(new StandingRows(List.of(), loaded.hash, new Packing(loaded.hash), null)
                .of(loaded.rows.all().framesOf(0), 0, _ -> true, _ -> true)));

        assertThat(AnyRows.byWindows(folded, folded.inlineBytes(), 0))
                .isEqualTo(AnyRows.of(each -> loaded.rows.all().forEachBatch(0, each)));
    }

    /** Indexes a partition in which every key comes twice. */
    static final class Duplicates {
        static final int KEYS = 64 << 10;

        private Duplicates() {}

        public static void main(String[] args) {
            Loaded loaded = new Loaded(chunks(2 * KEYS, 8 << 10, row -> List.of("k" + row % KEYS, "v")), 7, 0);
            int listed = 0;
            for (Records at = Records.of(loaded.rows.duplicates(Slice.ALL)); at.next(); ) {
                listed++;
            }
            System.out.print(listed);
        }
    }

    /** As objects, these duplicates take 30 MB. */
    @Example
    void duplicatesAreIndexedInAHeapThatCannotHoldThemAsObjects() throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx28m",
                        "-XX:+UseSerialGC",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Duplicates.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .endsWith(Integer.toString(Duplicates.KEYS));
        assertThat(process.waitFor()).isZero();
    }

    @Example
    void noDamagedByteGivesAWrongAnswer() {
        Loaded loaded = new Loaded(chunks(60, 13, row -> List.of("key" + row % 59, "v".repeat(row % 59 * 3))), 3, 0);
        List<Object> sound = answers(loaded);
        int caught = 0;
        for (byte[] file : loaded.local) {
            for (int at = 0; at < file.length; at++) {
                byte was = file[at];
                file[at] = (byte) (at % 2 == 0 ? was ^ 1 << at % 7 : ~was);
                caught += isCaught(loaded, sound) ? 1 : 0;
                file[at] = was;
            }
        }
        assertThat(caught).isGreaterThan((int) loaded.set.recordBytes());
    }

    /** As a torn write leaves them, in a file that is written over an old one. */
    @Example
    void norDoZerosOrSoundBlocksOfAnotherPlaceOrFile() {
        IntFunction<Loaded> night = number -> new Loaded(
                chunks(200, 50, row -> List.of("key" + (100 + row), Integer.toString(1000 + row * number))), 3, 0);
        Loaded loaded = night.apply(1);
        Loaded other = night.apply(3);
        List<Object> sound = answers(loaded);
        int caught = 0;
        for (int number = 0; number < loaded.local.size(); number++) {
            byte[] file = loaded.local.get(number);
            byte[] was = file.clone();
            for (byte[] source : List.of(new byte[Blocks.BYTES], was, other.local.get(number))) {
                for (int at = 0; at + Blocks.BYTES <= file.length; at += Blocks.BYTES) {
                    for (int from = 0; from + Blocks.BYTES <= source.length; from += Blocks.BYTES) {
                        System.arraycopy(source, from, file, at, Blocks.BYTES);
                        caught += isCaught(loaded, sound) ? 1 : 0;
                        System.arraycopy(was, at, file, at, Blocks.BYTES);
                    }
                }
            }
        }
        assertThat(caught).isGreaterThan(200);
    }

    @Example
    void rowsThatAnotherHashSortedDoNotOpen() {
        Loaded loaded = new Loaded(chunks(2, 2, row -> List.of("k" + row)), 1, 0);

        assertThatThrownBy(() -> new OpenRows(loaded.set, new KeyHash(2), List.of(Source.of(loaded.local.getFirst()))))
                .hasMessageContaining("another table's hash");
    }

    private static boolean isCaught(Loaded loaded, List<Object> sound) {
        List<Object> answers = answers(loaded);
        for (int way = 0; way < sound.size(); way++) {
            assertThat(answers.get(way)).isIn(sound.get(way), CorruptFileException.class);
        }
        return !answers.equals(sound);
    }

    /** What each way of reading gives, or the class of its failure. */
    private static List<Object> answers(Loaded loaded) {
        FileRef file = loaded.set.files().getFirst();
        return Stream.<Supplier<Object>>of(
                        () -> loaded.lookUp(IntStream.range(0, 320)
                                .mapToObj(row -> "key" + row)
                                .toList()),
                        loaded::duplicates,
                        () -> AnyRows.byWindows(file, file.inlineBytes(), 0),
                        () -> AnyRows.of(each -> RowFile.read(file, file.inlineBytes(), each)))
                .map(way -> {
                    try {
                        return way.get();
                    } catch (CorruptFileException _) {
                        return CorruptFileException.class;
                    }
                })
                .toList();
    }

    /** Each is made when it is asked for. */
    private static List<List<List<String>>> chunks(int rows, int perChunk, IntFunction<List<String>> row) {
        return new AbstractList<>() {
            @Override
            public List<List<String>> get(int chunk) {
                return IntStream.range(chunk * perChunk, Math.min(rows, (chunk + 1) * perChunk))
                        .mapToObj(row)
                        .toList();
            }

            @Override
            public int size() {
                return Math.ceilDiv(rows, perChunk);
            }
        };
    }

    private static void assertFindsThoseWhoseHashes(int count, LongPredicate fit) {
        KeyHash hash = new KeyHash(7);
        List<String> keys = Stream.iterate(0, number -> number + 1)
                .map(number -> "k" + number)
                .filter(key -> fit.test(hash.of(key.getBytes(UTF_8))))
                .limit(count)
                .toList();
        // Every tenth row repeats an early key.
        var chunks = chunks(count, 70_000, row -> List.of(keys.get(row % 10 == 9 ? row / 10 : row), "v" + row));
        assertFinds(chunks, new Loaded(chunks, hash.seed(), 0));
    }

    private static void assertAgrees(List<List<List<String>>> chunks, Loaded loaded) {
        assertFinds(chunks, loaded);
        List<List<String>> sent = chunks.stream().flatMap(List::stream).toList();
        assertThat(loaded.set.recordBytes()).isEqualTo(AnyRows.records(sent).size());
        assertThat(AnyRows.of(each -> loaded.set.files().forEach(file -> RowFile.read(file, file.inlineBytes(), each))))
                .isEqualTo(sent);

        List<String> storedKeys = new ArrayList<>();
        IntStream.range(0, loaded.set.files().size()).forEach(number -> {
            FileRef file = loaded.set.files().get(number);
            List<List<String>> stored = AnyRows.of(each -> loaded.rows.all().forEachBatch(number, each));
            assertThat(AnyRows.byWindows(file, file.inlineBytes(), 0)).isEqualTo(stored);
            assertThat(AnyRows.byWindows(file, file.inlineBytes(), 300_000)).isEqualTo(stored);
            stored.forEach(row -> storedKeys.add(row.getFirst()));
        });
        assertNumbers(storedKeys, loaded);
    }

    private static void assertNumbers(List<String> storedKeys, Loaded loaded) {
        List<byte[]> keys =
                loaded.rows.all().keysOf(LongStream.range(0, loaded.set.rows()).toArray());
        assertThat(keys.stream().map(key -> new String(key, ISO_8859_1))).isEqualTo(storedKeys);
        Map<String, Long> firstNumbers = new HashMap<>();
        RowSearch search = loaded.rows.search(0);
        for (int row = 0; row < keys.size(); row++) {
            byte[] key = keys.get(row);
            firstNumbers.putIfAbsent(storedKeys.get(row), (long) row);
            assertThat(search.find(loaded.hash.of(key), key, 0, key.length) ? search.number() : -1)
                    .isEqualTo(firstNumbers.get(storedKeys.get(row)));
        }
    }

    private static void assertFinds(List<List<List<String>>> chunks, Loaded loaded) {
        Map<String, List<List<String>>> byKey =
                chunks.stream().flatMap(List::stream).collect(Collectors.groupingBy(List::getFirst));
        Map<String, List<Object>> repeated = new HashMap<>();
        byKey.forEach((key, rows) -> {
            if (rows.size() > 1) {
                repeated.put(
                        key, List.of(rows.getFirst(), rows.getLast(), new HashSet<>(rows).size() > 1, rows.size()));
            }
        });
        List<String> absent = byKey.keySet().stream()
                .limit(5000)
                .map(key -> key + "?")
                .filter(key -> !byKey.containsKey(key))
                .toList();

        assertThat(loaded.lookUp(List.copyOf(byKey.keySet())))
                .isEqualTo(byKey.values().stream().map(List::getFirst).toList());
        assertThat(loaded.lookUp(absent)).containsOnlyNulls();
        assertThat(loaded.duplicates()).isEqualTo(repeated);
    }
}
