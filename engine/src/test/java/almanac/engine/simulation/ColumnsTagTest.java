package almanac.engine.simulation;

import static almanac.engine.simulation.ColumnChangesTest.change;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Engine;
import almanac.engine.admit.Deadlines;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.ColumnsTag;
import almanac.engine.protocol.Edit;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Rename;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes with {@code if_columns}. Version 1 has {@code id,a,b} and the row {@code k,1,1}. */
class ColumnsTagTest {
    private static final ColumnChange SWAP =
            new ColumnChange(List.of(), List.of(), List.of(new Rename("a", "b"), new Rename("b", "a")));

    enum Write {
        EDIT,
        COLUMNS,
        SETTINGS;

        /** Returns the table's version afterwards. */
        long send(Engine engine, Caller caller, long tag) {
            switch (this) {
                case EDIT -> {
                    List<Edit> edits = List.of(Edit.of(Edit.Op.PUT, "k", Map.of("a", "mine")));
                    engine.node()
                            .await(engine.tables()
                                    .edit(
                                            TABLE,
                                            caller,
                                            edits,
                                            tag,
                                            engine.budget().open(TABLE.tenant()),
                                            Deadlines.NONE));
                }
                case COLUMNS ->
                    engine.builder().uploads().changeColumns(TABLE, caller, ColumnChange.adding(List.of("mine")), tag);
                case SETTINGS ->
                    engine.tables().configure(TABLE, caller, null, null, true, EditPolicy.UNSET, List.of(), tag);
            }
            return engine.tables().describe(TABLE).table().version();
        }
    }

    @ParameterizedTest
    @EnumSource
    void writePassesAllThatLeavesTheNamesAlone(Write write) {
        play(7, scene -> {
            change(scene, SWAP);
            long tag = tagOf(scene);
            scene.replace("mode=merge", "id,a,b", "m,2,2");
            scene.replace("", "id,b,a", "k,3,4", "m,2,2");
            scene.call(engine ->
                    Scene.edit(engine, TABLE, new Caller("", "put"), List.of(Edit.of(Edit.Op.DELETE, "m", Map.of()))));
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));

            assertThat(send(scene, write, "mine", tag)).isEqualTo(write == Write.SETTINGS ? 5 : 6);
        });
    }

    @ParameterizedTest
    @EnumSource
    void writeIsRefusedOnceANameMayMeanAnotherColumn(Write write) {
        List<Consumer<Scene>> changes = List.of(
                scene -> change(scene, SWAP),
                scene -> change(scene, new ColumnChange(List.of("a"), List.of("a"), List.of())),
                scene -> scene.replace("rename=a:b,b:a", "id,b,a", "k,1,1"),
                scene -> {
                    scene.drop();
                    scene.replace("", "id,a,b", "k,1,1");
                });
        for (Consumer<Scene> change : changes) {
            play(7, scene -> {
                long tag = tagOf(scene);
                change.accept(scene);
                List<Object> before = stateOf(scene);

                assertRefused(ErrorCode.CONFLICT, () -> send(scene, write, "early", tag));
                assertThat(stateOf(scene)).isEqualTo(before);
                send(scene, write, "late", tagOf(scene));
                assertThat(stateOf(scene)).isNotEqualTo(before);
            });
        }
    }

    @ParameterizedTest
    @EnumSource
    void retryKeepsItsOutcomeAndTheTagIsPartOfTheRequest(Write write) {
        play(7, scene -> {
            long tag = tagOf(scene);
            send(scene, write, "mine", tag);
            long version = change(scene, SWAP).version();

            assertThat(send(scene, write, "mine", tag)).isEqualTo(version);
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> send(scene, write, "mine", tagOf(scene)));
        });
    }

    @ParameterizedTest
    @EnumSource
    void conditionIsNotSentToCommittersThatMayNotKnowIt(Write write) {
        play(6, scene -> assertRefused(ErrorCode.UPGRADE_UNFINISHED, () -> send(scene, write, "mine", tagOf(scene))));
    }

    private static void play(int level, Consumer<Scene> script) {
        Scene.atLevel(level, scene -> {
            scene.replace("", "id,a,b", "k,1,1");
            scene.auditor.stop();
            script.accept(scene);
        });
    }

    private static long send(Scene scene, Write write, String key, long tag) {
        return scene.call(engine -> write.send(engine, new Caller("", key), tag));
    }

    private static long tagOf(Scene scene) {
        return scene.call(
                engine -> ColumnsTag.of(engine.tables().describe(TABLE).table()));
    }

    private static List<Object> stateOf(Scene scene) {
        var found = scene.call(engine -> engine.tables().describe(TABLE));
        return List.of(found.table().version(), found.settings().tag());
    }
}
