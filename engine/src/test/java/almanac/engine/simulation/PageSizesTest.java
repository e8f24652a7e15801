package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.admit.Charge;
import almanac.engine.core.Page;
import almanac.engine.core.Settings;
import almanac.engine.history.Reads;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageSizesTest {
    /** Three of these pass 8 MiB in a reply, where each character takes six bytes. */
    private static final String CELL = "\1".repeat(500_000);

    @Test
    void escapesCountTowardAPage() {
        Scene.withSizes(Settings.Sizes.DEFAULT, 100, scene -> {
            scene.auditor.stop();
            scene.replace("", file(12, "1"));
            for (int row = 0; row < 12; row++) {
                scene.put("k" + row, "a=" + CELL);
            }

            assertSmallPages(
                    scene,
                    (engine, cursor, charge) ->
                            engine.reads().rows(TABLE, cursor, 100, charge).rows());
            assertSmallPages(scene, (engine, cursor, charge) -> {
                Reads.Changes page =
                        engine.reads().changes(TABLE, cursor == null ? 1 : Long.parseLong(cursor), 100, 0, charge);
                return new Page<>(page.changes(), page.more() ? Long.toString(page.through()) : null);
            });
            assertSmallPages(
                    scene, (engine, cursor, charge) -> engine.reads().heldEdits(TABLE, false, cursor, 100, charge));
            long upload = scene.replace("overwrite_edits=true", file(12, "2")).upload();
            assertSmallPages(
                    scene,
                    (engine, cursor, charge) -> engine.builder().log().report(TABLE, upload, cursor, 100, charge));
        });
    }

    private interface Listing {
        Page<?> page(Engine engine, String cursor, Charge charge);
    }

    private static void assertSmallPages(Scene scene, Listing listing) {
        List<Integer> sizes = new ArrayList<>();
        String next = null;
        do {
            String cursor = next;
            Page<?> page =
                    scene.call(engine -> Readers.charged(engine, charge -> listing.page(engine, cursor, charge)));
            sizes.add(page.items().size());
            next = page.next();
        } while (next != null);
        assertThat(sizes).allMatch(size -> size <= 3);
        assertThat(sizes.stream().mapToInt(size -> size).sum()).isEqualTo(12);
    }
}
