package almanac.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A local table's rows, in memory and in its file, against a plain map. */
class LocalImageTest {
    private static final TableName TABLE = new TableName("acme", "prices");
    private static final LocalShape SHAPE = LocalShape.of(List.of("price", "sku"), Match.EXACT, List.of(1));
    private static final int KEYS = 3000;

    private final Random random = new Random(1);
    private final Map<String, String> model = new HashMap<>();

    @Test
    void eachVersionHasExactlyItsRowsWhateverFollowsIt() {
        List<LocalImage> images = new ArrayList<>(List.of(whole(20)));
        List<Map<String, String>> models = new ArrayList<>(List.of(Map.copyOf(model)));
        for (int step = 0; step < 60; step++) {
            LocalImage last = images.get(step);
            LocalImage next = changed(last, 1 + random.nextInt(200)).build(last.version + 1, SHAPE);
            images.add(ImageBuilder.needsMoreSegments(next) ? ImageBuilder.resegmented(next) : next);
            models.add(Map.copyOf(model));
        }

        assertThat(images.get(60).segments.length).isGreaterThan(images.get(0).segments.length);
        for (int step = 0; step < images.size(); step++) {
            assertThat(rowsOf(images.get(step))).isEqualTo(models.get(step));
            assertThat(images.get(step).segmentBytes())
                    .isEqualTo(Arrays.stream(images.get(step).segments)
                            .mapToLong(segment -> segment.length)
                            .sum());
        }
    }

    @Test
    void editSharesAllButOneSegmentWithTheVersionBefore() {
        LocalImage before = whole(KEYS);
        ImageBuilder edit = changed(before, 1);

        assertThat(edit.bytes()).isLessThan(before.bytes / 8);
        assertThat(edit.touched.cardinality()).isOne();
    }

    @Test
    void fileGivesBackEachVersionThatWasAddedToIt(@TempDir Path folder) throws IOException {
        FolderFiles files = new FolderFiles(folder, "token");
        LocalImage image = whole(KEYS);
        files.writeTable(TABLE, "cluster", image, null, () -> true);
        for (int step = 0; step < 100; step++) {
            ImageBuilder edit = changed(image, 2);
            FolderFiles.Changes changes = new FolderFiles.Changes(image.version, edit.touched);
            image = edit.build(image.version + 1, SHAPE);
            files.writeTable(TABLE, "cluster", image, changes, () -> true);

            assertThat(rowsOf(read(files, image.version))).isEqualTo(model);
            assertThat(Files.size(files.fileOf(TABLE))).isLessThan(3 * image.bytes);
        }
    }

    @Test
    void fileThatLacksOneChangeIsNeverRead(@TempDir Path folder) throws IOException {
        FolderFiles files = new FolderFiles(folder, "token");
        LocalImage first = whole(KEYS);
        files.writeTable(TABLE, "cluster", first, null, () -> true);
        LocalImage unsaved = changed(first, 1).build(2, SHAPE);
        ImageBuilder edit = changed(unsaved, 1);
        files.writeTable(TABLE, "cluster", edit.build(3, SHAPE), new FolderFiles.Changes(2, edit.touched), () -> true);

        assertThat(read(files, 3)).isNull();
    }

    @Test
    void fileThatIsDamagedCutOldOrForeignIsNeverRead(@TempDir Path folder) throws IOException {
        FolderFiles files = new FolderFiles(folder, "token");
        LocalImage image = whole(20);
        files.writeTable(TABLE, "cluster", image, null, () -> true);
        Path file = files.fileOf(TABLE);
        byte[] sound = Files.readAllBytes(file);
        FolderFiles.SavedTable saved = new FolderFiles.SavedTable(TABLE, 1, 0);

        assertThat(read(files, 1)).isNotNull();
        assertThat(read(files, 2)).isNull();
        assertThat(files.readTable(saved, "cluster", image.bytes - 1)).isNull();
        assertThat(files.readTable(saved, "another cluster", Long.MAX_VALUE)).isNull();
        assertThat(read(new FolderFiles(folder, "another token"), 1)).isNull();
        for (int place = 0; place < sound.length; place++) {
            byte[] damaged = sound.clone();
            damaged[place] ^= (byte) (1 << random.nextInt(8));
            Files.write(file, damaged);
            assertThat(read(files, 1)).isNull();
            Files.write(file, Arrays.copyOf(sound, place));
            assertThat(read(files, 1)).isNull();
        }
    }

    private static LocalImage read(FolderFiles files, long version) throws IOException {
        return files.readTable(new FolderFiles.SavedTable(TABLE, version, 0), "cluster", Long.MAX_VALUE);
    }

    private LocalImage whole(int rows) {
        IntStream.range(0, rows).forEach(row -> model.put(key(row), anyValue()));
        BinaryReader records = records(model);
        ImageBuilder builder = ImageBuilder.ofWhole(SHAPE, records.remaining());
        builder.add(records, false);
        return builder.build(1, SHAPE);
    }

    private ImageBuilder changed(LocalImage image, int rows) {
        Map<String, String> put = new HashMap<>();
        Map<String, String> deleted = new HashMap<>();
        random.ints(0, KEYS)
                .distinct()
                .limit(rows)
                .forEach(row -> (random.nextInt(4) == 0 ? deleted : put).put(key(row), anyValue()));
        model.keySet().removeAll(deleted.keySet());
        model.putAll(put);
        ImageBuilder builder = ImageBuilder.ofChanges(image);
        builder.add(records(deleted), true);
        builder.add(records(put), false);
        return builder;
    }

    /** Of every length around those at which the hash and the lengths take another step. */
    private static String key(int row) {
        return "é".repeat(row % 7 == 0 ? row % 80 : 0) + "k".repeat(row % 18) + row;
    }

    private String anyValue() {
        return "v".repeat(random.nextInt(20) == 0 ? random.nextInt(400) : random.nextInt(8));
    }

    private static BinaryReader records(Map<String, String> rows) {
        BinaryWriter out = new BinaryWriter(64);
        rows.forEach((key, value) -> {
            BinaryWriter cells = new BinaryWriter(16);
            cells.text(value.getBytes(UTF_8));
            byte[] bytes = key.getBytes(UTF_8);
            out.number(bytes.length);
            out.number(cells.length());
            out.raw(bytes, 0, bytes.length);
            out.raw(cells.array(), 0, cells.length());
        });
        return new BinaryReader(out.array(), 0, out.length());
    }

    /** By queries of one key, of a few, and of more than the probe takes at once. */
    private Map<String, String> rowsOf(LocalImage image) {
        List<String> keys =
                IntStream.range(0, KEYS).mapToObj(LocalImageTest::key).toList();
        List<Query> asked = new ArrayList<>();
        for (int from = 0, to; from < KEYS; from = to) {
            to = Math.min(KEYS, from + List.of(1, 1, 5, 300).get(random.nextInt(4)));
            asked.add(new Query(TABLE, keys.subList(from, to)));
        }
        LocalImage[] images = new LocalImage[asked.size()];
        Arrays.fill(images, image);
        Rows[] answers = new Rows[images.length];
        LocalProbe.answer(asked.toArray(new Query[0]), images, LocalClock.now(), answers);
        Map<String, String> rows = new HashMap<>();
        for (Rows answer : answers) {
            for (int index = 0; index < answer.size(); index++) {
                answer.row(index).ifPresent(row -> rows.put(row.get("sku"), row.get("price")));
            }
        }
        return rows;
    }
}
