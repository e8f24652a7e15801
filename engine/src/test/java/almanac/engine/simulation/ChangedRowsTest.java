package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Settings;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code max_changed_percent} sets the file as it was sent against the file at its base, however either is stored. */
class ChangedRowsTest {
    private static final String OLD = "x".repeat(40);

    @ParameterizedTest
    @ValueSource(ints = {100, 1000})
    void addedChangedAndRemovedRowsCountTogether(int rows) {
        Scene.aged(scene -> {
            guarded(scene, rows, 5);
            int two = rows / 50;
            String[] file = lines("id,a", two, rows + two, row -> row < 2 * two ? ",new" : "," + OLD);
            assertChanges(() -> scene.replace("", file), two, two, two, rows);
            assertChanges(() -> scene.replace("dry_run=true&allow_shrink=true", file), two, two, two, rows);
            assertThat(scene.replace("review=true", file).inReview()).isTrue();
            scene.replace("allow_large_change=true", file);
        });
    }

    @Test
    void smallFileInOneRequestIsHeldToo() {
        Scene.small(scene -> {
            guarded(scene, 10, 50);
            assertChanges(() -> scene.send(scene.upload(TABLE, "", file(10, "new"))), 0, 10, 0, 10);
            scene.send(scene.upload(TABLE, "", file(15, OLD)));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1000})
    void onlyTheColumnsThatBothHaveCount(int rows) {
        Scene.aged(scene -> {
            guarded(scene, rows, 0);
            scene.replace("allow_schema_change=true", lines("id,b,a", 0, rows, _ -> ",b," + OLD));
            assertChanges(
                    () -> scene.replace(
                            "allow_schema_change=true&rename=b:c",
                            lines("id,c", 0, rows, row -> row < 3 ? ",other" : ",b")),
                    0,
                    3,
                    0,
                    rows);
        });
    }

    @ParameterizedTest
    @CsvSource({"100,false", "1000,false", "1000,true"})
    void keptMergesAreLeftOutAndLaterOnesChangeNothing(int rows, boolean isAlike) {
        Scene.aged(scene -> {
            guarded(scene, rows, 5);
            scene.replace("mode=merge", lines("id,a", 0, 4, _ -> ",kept"));
            int changed = isAlike ? rows / 10 : rows;
            Scene.OpenUpload replace =
                    scene.open("", lines("id,a", 0, rows, row -> row < changed ? ",new" : "," + OLD));
            scene.replace("mode=merge", lines("id,a", 2, 8, _ -> ",new"));
            scene.replace("mode=merge", lines("id,a", rows - 2, rows + 3, _ -> ",later"));
            assertChanges(replace::finish, 0, changed - 4, 0, rows - 4);
        });
    }

    @Test
    void doesNotHoldAfterAnEmptyFile() {
        Scene.small(scene -> {
            guarded(scene, 10, 5);
            scene.replace("allow_empty=true&allow_large_change=true", "id,a");
            scene.replace("", file(10, OLD));
        });
    }

    @Test
    void largeFileIsCountedOnlyIfItComesNearTheLimit() {
        Scene.withSizes(
                new Settings.Sizes(1000, 1000, 1 << 18, 1 << 20, 1 << 18, 1 << 19, 1 << 20, 20), 10_000, scene -> {
                    scene.auditor.stop();
                    guarded(scene, 110_000, 50);
                    assertChanges(
                            () -> scene.replace(
                                    "", lines("id,a", 0, 110_000, row -> row <= 55_000 ? ",new" : "," + OLD)),
                            0,
                            55_001,
                            0,
                            110_000);
                    assertThat(scene.replace("", lines("id,a", 0, 110_000, row -> row % 3 == 0 ? ",new" : "," + OLD))
                                    .changes())
                            .isNull();
                });
    }

    private static void guarded(Scene scene, int rows, double percent) {
        scene.replace("", file(rows, OLD));
        EditPolicy policy = EditPolicy.UNSET.withMaxChangedPercent(percent);
        scene.call(engine -> engine.tables().configure(TABLE, new Caller("", "guard"), null, null, policy));
        scene.outside.sleep(200);
    }

    private static String[] lines(String header, int from, int to, IntFunction<String> cells) {
        return Stream.concat(Stream.of(header), IntStream.range(from, to).mapToObj(row -> "k" + row + cells.apply(row)))
                .toArray(String[]::new);
    }

    private static void assertChanges(Runnable upload, int added, int changed, int removed, int of) {
        assertThatThrownBy(upload::run)
                .hasMessageContaining("add %d rows, change %d and remove %d. The previous one had %d,"
                        .formatted(added, changed, removed, of));
    }
}
