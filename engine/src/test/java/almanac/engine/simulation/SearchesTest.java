package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.history.Reads;
import almanac.engine.history.RowQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A search finds exactly the export's rows that match, wherever they lie: in row files, differences, puts or patches. */
class SearchesTest {
    private static final int ROWS = 1000;
    private static final List<String> VALUES = List.of("red", "Reddish", "blue", "", "green", "grey", "a:b");

    @Test
    void inASmallTable() {
        Scene.small(SearchesTest::play);
    }

    @Test
    void inRowFilesBeneathDifferences() {
        Scene.aged(scene -> {
            play(scene);
            assertThat(scene.call(engine -> engine.node().table(TABLE))
                            .base()
                            .file()
                            .hasRowFiles())
                    .isTrue();
        });
    }

    @Test
    void cursorOfAnotherVersionIsRefused() {
        Scene.small(scene -> {
            long first = scene.replace("", Scene.file(3, "old")).version();
            long second = scene.replace("", Scene.file(3, "new")).version();
            String cursor = page(scene, second, null).rows().next();

            assertThat(page(scene, second, cursor).version()).isEqualTo(second);
            Scene.assertRefused(ErrorCode.INVALID_REQUEST, () -> page(scene, first, cursor));
        });
    }

    private static Reads.RowPage page(Scene scene, long version, String cursor) {
        return scene.call(engine -> Readers.charged(
                engine, charge -> engine.reads().rows(TABLE, version, RowQuery.ALL, cursor, 1, charge)));
    }

    private static void play(Scene scene) {
        Random random = new Random(1);
        String[] file = new String[ROWS + 1];
        file[0] = "id,a,b";
        for (int row = 1; row <= ROWS; row++) {
            file[row] = line(row, random);
        }
        for (int night = 0; night < 3; night++) {
            scene.replace("", file);
            for (int edit = 0; edit < 40; edit++) {
                int row = 1 + random.nextInt(ROWS / 8);
                file[row] = line(row, random);
                edit(scene, "k" + (1 + random.nextInt(ROWS / 8)), random);
            }
            List<Map<String, String>> all = scene.outside.await(scene.export(null, 0)).rows;
            for (String value : List.of("red", "", "a:b")) {
                check(
                        scene,
                        all,
                        new RowQuery(List.of("a:" + value), null),
                        row -> row.get("a").equals(value));
                check(
                        scene,
                        all,
                        new RowQuery(List.of("B:" + value, "a:blue"), null),
                        row -> row.get("b").equals(value) && row.get("a").equals("blue"));
            }
            check(scene, all, new RowQuery(List.of(), "RED"), row -> contains(row, "red"));
            check(
                    scene,
                    all,
                    new RowQuery(List.of("a:green"), "k1"),
                    row -> row.get("a").equals("green") && contains(row, "k1"));
            check(
                    scene,
                    all,
                    new RowQuery(List.of("id:k7"), null),
                    row -> row.get("id").equals("k7"));
        }
    }

    private static void edit(Scene scene, String key, Random random) {
        boolean exists = scene.call(engine -> Readers.charged(
                engine,
                charge -> engine.reads()
                                .rowsAt(TABLE, engine.node().table(TABLE).version(), List.of(key), charge)
                                .getFirst()
                        != null));
        switch (exists ? random.nextInt(6) : 0) {
            case 0 -> scene.put(key, "a=" + any(random), "b=" + any(random));
            case 1 -> scene.delete(key);
            default -> scene.patch(key, (random.nextBoolean() ? "a=" : "b=") + any(random));
        }
    }

    private static void check(
            Scene scene, List<Map<String, String>> all, RowQuery query, Predicate<Map<String, String>> matches) {
        List<Map<String, String>> found = new ArrayList<>();
        List<Double> progress = new ArrayList<>();
        String cursor = null;
        do {
            String from = cursor;
            Reads.RowPage page = scene.call(engine ->
                    Readers.charged(engine, charge -> engine.reads().rows(TABLE, null, query, from, 17, charge)));
            found.addAll(page.rows().items());
            progress.add(page.progress());
            cursor = page.rows().next();
        } while (cursor != null);
        assertThat(found)
                .as("%s", query)
                .containsExactlyInAnyOrderElementsOf(
                        all.stream().filter(matches).toList());
        assertThat(progress).isSorted().endsWith(1.0);
    }

    private static boolean contains(Map<String, String> row, String text) {
        return row.values().stream()
                .anyMatch(cell -> cell.toLowerCase(Locale.ROOT).contains(text));
    }

    private static String line(int row, Random random) {
        return "k" + row + "," + any(random) + "," + any(random);
    }

    private static String any(Random random) {
        return VALUES.get(random.nextInt(VALUES.size()));
    }
}
