package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.node.Node;
import almanac.format.cells.Keys;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AbsentTablesTest {
    @ParameterizedTest
    @ValueSource(strings = {"serve-1", "commit-1"})
    void nodeThatHasMadeSureAnswersAtOnceUntilTheTableIsMade(String id) {
        Scene.small(scene -> {
            Machine node = scene.cluster.machine(id);
            assertThat(atOnce(node, TABLE, 0)).isNull();
            assertAbsent(scene, node, TABLE, false);
            AtomicInteger barriers = new AtomicInteger();
            scene.network.watch(message -> {
                if (starting("barrier").test(message) && message.from().equals(id)) {
                    barriers.incrementAndGet();
                }
            });
            for (int lookup = 0; lookup < 1000; lookup++) {
                scene.outside.sleep(10);
                assertThat(atOnce(node, TABLE, 0).details()).containsEntry("stale", false);
            }
            assertThat(barriers.get()).isLessThan(100);
            assertThat(atOnce(node, TABLE, 1)).isNull();

            long version = scene.replace("", "id,a", "k,1").version();
            assertThat(lookUp(scene, node, TABLE, version).rows().found(0)).isTrue();
            assertThat(atOnce(node, TABLE, 0)).isNull();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatHoldsNoCopyStopsCallingANewTableAbsent(boolean missesTheNews) {
        Scene.small(scene -> {
            Machine node = scene.cluster.machine("serve-3");
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                return catalog.swap(new Transaction().replace(catalog.read(Draining.FAMILY, node.id), new Draining(0)));
            });
            assertAbsent(scene, node, TABLE, false);
            scene.outside.sleep(500);
            assertThat(atOnce(node, TABLE, 0)).isNotNull();

            // A feed that gives only whole maps says nothing of a table outside the node's share.
            scene.network.weather = new Weather(1000, 0, 0, 0, 0, missesTheNews ? 1 : 0, 0);
            scene.replace("", "id,a", "k,1");
            scene.outside.await(node.serve(engine -> {
                engine.node().catalog().sync();
                return true;
            }));
            scene.network.weather = Weather.CALM;
            assertAbsent(scene, node, new TableName(TABLE.tenant(), "other"), false);

            assertThat(scene.front.engine.node().placement(TABLE).holders()).doesNotContain(node.id);
            assertThat(atOnce(node, TABLE, 0)).isNull();
            assertThat(lookUp(scene, node, TABLE, 0).rows().found(0)).isTrue();
        });
    }

    @Test
    void firstLookupFindsATableThatWasJustMadeOrMadeAgain() {
        Scene.small(scene -> {
            Machine node = scene.cluster.machine("build-1");
            for (int round = 0; round < 5; round++) {
                scene.replace("", "id,a", "k,1");
                assertThat(lookUp(scene, node, TABLE, 0).rows().found(0)).isTrue();
                scene.drop();
                scene.outside.sleep(300);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"serve-1", "commit-1"})
    void withoutThePointerServiceNewNamesAreAnsweredLabelledButTokensAreNot(String id) {
        Scene.small(scene -> {
            Machine node = scene.cluster.machine(id);
            assertAbsent(scene, node, TABLE, false);
            scene.network.cut(id, Network.POINTER);
            scene.network.cut(Network.POINTER, id);
            long startMillis = scene.cluster.world.nowMillis();
            for (int name = 0; name < 20; name++) {
                assertAbsent(scene, node, new TableName(TABLE.tenant(), "new" + name), true);
            }
            assertThat(scene.cluster.world.nowMillis() - startMillis).isLessThan(2000);

            scene.outside.sleep(5000);
            assertThat(atOnce(node, TABLE, 0).details()).containsEntry("stale", true);
            assertAbsent(scene, node, new TableName(TABLE.tenant(), "late"), true);
            assertRefused(ErrorCode.UNAVAILABLE, () -> lookUp(scene, node, TABLE, 1));

            scene.reconnect(node);
            scene.outside.sleep(4000);
            assertAbsent(scene, node, TABLE, false);
        });
    }

    @ParameterizedTest
    @CsvSource({"serve-1, 7", "commit-1, 7", "serve-1, 6"})
    void answerHasTheVersionOfTheDropFromLevel7(String id, int level) {
        Scene.atLevel(level, scene -> {
            Machine node = scene.cluster.machine(id);
            for (long version : List.of(0L, 2L, 4L)) {
                scene.outside.sleep(1000);
                Problem first = catchThrowableOfType(AlmanacException.class, () -> lookUp(scene, node, TABLE, 0))
                        .problem();

                for (Problem problem : List.of(first, atOnce(node, TABLE, 0))) {
                    assertThat(problem.details().get(TableName.DROPPED_AT)).isEqualTo(level < 7 ? null : version);
                }
                scene.replace("", "id,a", "k,1");
                scene.drop();
            }
        });
    }

    /** A copy that is cut off may have rows of a making that was lost, whose version is above the drop's. */
    @Test
    void answerHasNoVersionThatLostOnesMayHaveFollowed() {
        Scene.atLevel(7, scene -> {
            Machine node = scene.cluster.machine("serve-1");
            scene.replace("", "id,a", "k,1");
            scene.drop();
            ForcedJumpTest.force(scene);
            scene.outside.sleep(1000);

            TableName neverMade = new TableName(TABLE.tenant(), "never-made");
            Problem problem = catchThrowableOfType(AlmanacException.class, () -> lookUp(scene, node, neverMade, 0))
                    .problem();
            assertThat(problem.details()).containsEntry("stale", false).doesNotContainKey(TableName.DROPPED_AT);
            Node asked = scene.call(engine -> engine.node());
            assertThat(asked.notFound(TABLE, 2).problem().details()).isEmpty();
            assertThat(asked.notFound(TABLE, ForcedJumpTest.JUMP).problem().details())
                    .containsEntry(TableName.DROPPED_AT, ForcedJumpTest.JUMP);
        });
    }

    @Test
    void nodeThatHasNoMapYetCannotTell() {
        Scene.small(scene -> {
            Machine node = scene.cluster.machine("serve-1");
            node.crash();
            scene.network.cut(node.id, Network.POINTER);
            node.start();
            scene.outside.sleep(6000);
            assertThat(atOnce(node, TABLE, 0)).isNull();
            assertRefused(ErrorCode.UNAVAILABLE, () -> lookUp(scene, node, TABLE, 0));
        });
    }

    private static Problem atOnce(Machine node, TableName table, long token) {
        return Asking.absence(node.engine, table, token);
    }

    private static Answer lookUp(Scene scene, Machine node, TableName table, long token) {
        Lookups.Lookup lookup = new Lookups.Lookup(table, Keys.of(List.of("k")), token, 2000);
        return scene.outside.await(node.serve(engine -> Readers.lookUp(engine, lookup)));
    }

    static void assertAbsent(Scene scene, Machine node, TableName table, boolean stale) {
        Problem problem = catchThrowableOfType(AlmanacException.class, () -> lookUp(scene, node, table, 0))
                .problem();
        assertThat(problem.code()).isEqualTo(ErrorCode.TABLE_NOT_FOUND);
        assertThat(problem.details()).containsEntry("stale", stale);
    }
}
