package almanac.format.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Output;
import almanac.format.cells.Cells;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.keyed.Duplicate;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import almanac.format.view.TableView;
import java.lang.foreign.MemorySegment;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Row files, unpacked and indexed, agree with a plain map, and damage gives no wrong answer. */
class RowSetTest {
    private static final Schema SCHEMA = new Schema(List.of("id", "a"), 0);

    /** All that a copy has of some rows. */
    private static final class Opened {
        final KeyHash hash;
        final List<byte[]> local = new ArrayList<>();
        final RowSet set;
        final IndexedRows rows;

        Opened(List<Map.Entry<String, String>> content, int rowsPerFile, long seed, int positionBytes) {
            hash = new KeyHash(seed);
            List<FileRef> files = new ArrayList<>();
            for (int from = 0; from < content.size(); from += rowsPerFile) {
                RowFile.Packer packer = new RowFile.Packer();
                content.subList(from, Math.min(content.size(), from + rowsPerFile))
                        .forEach(
                                row -> packer.add(row.getKey().getBytes(UTF_8), Cells.encode(List.of(row.getValue()))));
                files.add(RowFile.seal(List.of(packer.take())));
            }
            set = new RowSet(files);
            List<RowGroups> groups = new ArrayList<>();
            List<IndexWriter.Hashes> hashes = new ArrayList<>();
            Queue<RowHasher.Scratch> spares = new ArrayDeque<>();
            for (FileRef file : files) {
                RowHasher hasher = new RowHasher(file, hash, spares);
                // Every other file is hashed as one that was found on the disk.
                RowGroups.RowVisitor visitor = groups.size() % 2 == 0 ? hasher : RowGroups.RowVisitor.NONE;
                groups.add(new RowGroups(
                        file, written(output -> RowGroups.write(file, file.inlineBytes(), visitor, output), local)));
                Encoder pairs = new Encoder();
                RowHashes made = hasher.finish(groups.getLast(), (piece, length) -> pairs.raw(piece, 0, length));
                hashes.add(new IndexWriter.Hashes(made, MemorySegment.ofArray(pairs.toBytes())));
            }
            IndexLayout layout = new IndexLayout(set, groups, positionBytes);
            List<byte[]> firstFiles = new ArrayList<>();
            for (int keptBytes : new int[] {0, Integer.MAX_VALUE}) {
                written(output -> new IndexWriter(layout, hash, hashes, keptBytes).write(0, output), firstFiles);
            }
            assertThat(firstFiles.getFirst())
                    .as("with the duplicates found a second time")
                    .isEqualTo(firstFiles.getLast());
            rows = new IndexedRows(
                    set,
                    layout,
                    IntStream.range(0, IndexLayout.files(set))
                            .mapToObj(file ->
                                    written(output -> new IndexWriter(layout, hash, hashes).write(file, output), local))
                            .toList());
        }

        List<String> lookUp(List<String> keys) {
            Rows found = new TableView(1, SCHEMA, hash, List.of(), rows).lookup(Keys.of(keys), Integer.MAX_VALUE);
            return IntStream.range(0, keys.size())
                    .mapToObj(key -> found.found(key) ? found.cells(key).getFirst() : null)
                    .toList();
        }

        Map<String, String> duplicates() {
            Map<String, String> listed = new TreeMap<>();
            for (int partition = 0; partition < 1 << IndexLayout.partitionBits(set); partition++) {
                for (Records at = Records.of(rows.duplicates(partition)); at.next(); ) {
                    Duplicate rows = Duplicate.decode(at.value());
                    listed.put(
                            new String(at.key(), UTF_8),
                            List.of(
                                            Cells.decode(rows.first()).getFirst(),
                                            Cells.decode(rows.last()).getFirst(),
                                            rows.differs(),
                                            rows.count())
                                    .toString());
                }
            }
            return listed;
        }

        private static MemorySegment written(Consumer<Output> content, List<byte[]> files) {
            Encoder bytes = new Encoder();
            content.accept((piece, length) -> bytes.raw(piece, 0, length));
            files.add(bytes.toBytes());
            return MemorySegment.ofArray(files.getLast());
        }
    }

    @Property(seed = "1", tries = 150)
    void findsEachKeyAndListsThoseThatRepeat(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 3000) int count,
            @ForAll @IntRange(min = 1, max = 6000) int keys,
            @ForAll @IntRange(min = 20, max = 2000) int rowsPerFile,
            @ForAll @IntRange(min = 4, max = 5) int positionBytes) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Map.Entry<String, String>> content = Stream.generate(() -> Map.entry(
                        "k" + random.nextInt(keys), "v".repeat(random.nextInt(20) == 0 ? 200 : random.nextInt(2))))
                .limit(count)
                .toList();
        assertAgrees(content, new Opened(content, rowsPerFile, seed, positionBytes));
    }

    /** Indexes a partition in which every key comes twice. */
    static final class Duplicates {
        static final int KEYS = 64 << 10;

        private Duplicates() {}

        public static void main(String[] args) {
            Opened opened = new Opened(
                    new AbstractList<>() {
                        @Override
                        public Map.Entry<String, String> get(int row) {
                            return Map.entry("k" + row % KEYS, "v");
                        }

                        @Override
                        public int size() {
                            return 2 * KEYS;
                        }
                    },
                    32 << 10,
                    7,
                    4);
            int listed = 0;
            for (Records at = Records.of(opened.rows.duplicates(0)); at.next(); ) {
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
    void aSetOfManyPartitionsFindsEachKey() {
        List<Map.Entry<String, String>> content = IntStream.range(0, 600_000)
                .mapToObj(row -> Map.entry("key" + row % 599_000, Integer.toString(row)))
                .toList();
        Opened opened = new Opened(content, 70_000, 7, 4);

        assertThat(IndexLayout.files(opened.set)).isEqualTo(8);
        assertAgrees(content, opened);
    }

    @Example
    void noDamagedByteGivesAWrongAnswer() {
        List<Map.Entry<String, String>> content = IntStream.range(0, 60)
                .mapToObj(row -> Map.entry("key" + row % 59, "v".repeat(row % 59 * 3)))
                .toList();
        Opened opened = new Opened(content, 25, 3, 4);
        List<String> keys = IntStream.range(0, 200).mapToObj(row -> "key" + row).toList();
        List<Object> sound = List.of(opened.lookUp(keys), opened.duplicates());
        int caught = 0;
        for (byte[] file : opened.local) {
            for (int at = 0; at < file.length; at++) {
                byte was = file[at];
                file[at] = (byte) (at % 2 == 0 ? was ^ 1 << at % 7 : ~was);
                try {
                    assertThat(List.of(opened.lookUp(keys), opened.duplicates()))
                            .isEqualTo(sound);
                } catch (CorruptFileException _) {
                    caught++;
                }
                file[at] = was;
            }
        }
        assertThat(caught).isGreaterThan((int) opened.set.recordBytes());
    }

    @Example
    void noDamagedByteOfARowFileIsUnpacked() {
        FileRef file = new Opened(List.of(Map.entry("a", "1"), Map.entry("b", "2")), 2, 1, 4)
                .set
                .files()
                .getFirst();
        for (int at = 0; at < RowFile.framesEnd(file); at++) {
            byte[] damaged = file.inlineBytes().clone();
            damaged[at] ^= 4;
            assertThatThrownBy(() -> RowFile.read(file, damaged, _ -> {})).isInstanceOf(CorruptFileException.class);
        }
    }

    private static void assertAgrees(List<Map.Entry<String, String>> content, Opened opened) {
        Map<String, List<String>> byKey = new TreeMap<>();
        content.forEach(row ->
                byKey.computeIfAbsent(row.getKey(), _ -> new ArrayList<>()).add(row.getValue()));
        List<String> keys = List.copyOf(byKey.keySet());
        List<String> found = opened.lookUp(keys);
        Map<String, String> repeated = new TreeMap<>();
        for (int key = 0; key < keys.size(); key++) {
            List<String> values = byKey.get(keys.get(key));
            if (!values.contains(found.get(key))) {
                throw new AssertionError(keys.get(key) + " has " + found.get(key));
            }
            if (values.size() > 1) {
                repeated.put(
                        keys.get(key),
                        List.of(
                                        values.getFirst(),
                                        values.getLast(),
                                        Set.copyOf(values).size() > 1,
                                        values.size())
                                .toString());
            }
        }
        assertThat(opened.lookUp(keys.stream().limit(5000).map(key -> key + "?").toList()))
                .containsOnlyNulls();
        assertThat(opened.duplicates()).isEqualTo(repeated);
    }
}
