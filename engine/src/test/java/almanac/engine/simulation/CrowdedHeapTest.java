package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.engine.protocol.Edit;
import almanac.format.cells.Keys;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The nodes here have 1 MiB for each cache, and their tables hold three times as much. */
class CrowdedHeapTest {
    private static final int TABLES = 30;
    private static final String LONG = "x".repeat(1000);

    @Test
    void rowsOfSmallTablesGoToTheDiskOnceTheHeapHasItsShare() {
        Scene.small(scene -> assertSpilledAndServed(scene, file(100, LONG)));
    }

    @Test
    void longHeadersGoToTheDiskOnceTheHeapHasItsShare() {
        List<String> columns = IntStream.range(0, 100).mapToObj(at -> LONG + at).toList();
        Scene.small(scene ->
                assertSpilledAndServed(scene, "id," + String.join(",", columns), "k0," + LONG + ",v".repeat(99)));
    }

    @Test
    void droppedTablesGiveTheirShareOfTheHeapBack() {
        Scene.small(scene -> {
            for (int number = 0; number < TABLES; number++) {
                scene.replace("", file(100, LONG));
                scene.awaitCopy(scene.cluster.machine("serve-1"));
                scene.drop();
            }
            assertThat(scene.cluster.machine("serve-1").disk.spilledBytes).isZero();
        });
    }

    @Test
    void newEditsStayOnTheHeapThoughTablesHaveFilledItsShare() {
        Scene.small(scene -> {
            Machine holder = scene.cluster.machine("serve-1");
            int number = 0;
            for (; number < TABLES && holder.disk.spilledBytes == 0; number++) {
                scene.send(scene.upload(table(number), "", file(100, LONG)));
            }
            scene.outside.sleep(1000);
            long spilledBytes = holder.disk.spilledBytes;

            for (int edit = 0; edit < 100; edit++) {
                scene.send(scene.edit(table(edit % number), Edit.Op.PUT, "new" + edit, "a=" + LONG.repeat(2)));
            }
            scene.outside.sleep(1000);

            assertThat(holder.disk.spilledBytes).isPositive().isEqualTo(spilledBytes);
        });
    }

    private static void assertSpilledAndServed(Scene scene, String... lines) {
        for (int number = 0; number < TABLES; number++) {
            scene.send(scene.upload(table(number), "", lines));
            scene.send(scene.edit(table(number), Edit.Op.DELETE, "k1"));
        }
        Machine holder = scene.cluster.machine("serve-1");
        assertServed(scene, holder, lines[0]);
        assertThat(holder.disk.spilledBytes).isGreaterThan(3 << 19);

        holder.crash();
        holder.start();
        assertServed(scene, holder, lines[0]);
    }

    private static void assertServed(Scene scene, Machine holder, String header) {
        Keys key = Keys.of(List.of("k0"));
        for (int number = 0; number < TABLES; number++) {
            TableName table = table(number);
            scene.cluster.within(5000, "it is loaded", () -> Asking.atOnce(holder.engine, table, key, 2) != null);
            Answer answer = Asking.atOnce(holder.engine, table, key, 2);
            assertThat(answer.rows().cells(0)).first().isEqualTo(LONG);
            assertThat(String.join(",", answer.schema().columns())).isEqualTo(header);
        }
    }

    private static TableName table(int number) {
        return new TableName("acme", "t" + number);
    }
}
