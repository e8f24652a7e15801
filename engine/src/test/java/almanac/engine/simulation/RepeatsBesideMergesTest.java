package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.ColumnChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whether a replace is a repeat goes by the file that was sent, whatever merges have made of it. */
class RepeatsBesideMergesTest {
    private static final String OLD = "x".repeat(40);

    @Test
    void fileWithABaseEndsOnlyTheEditsThatItContradictsWhateverWasMergedSince() {
        Scene.small(scene -> {
            scene.replace("", "id,price", "jug,12", "mug,12", "pan,12", "pot,1");
            scene.patch("jug", "price=9");
            scene.patch("mug", "price=9");
            long base = scene.delete("pan");
            scene.replace("mode=merge", "id,price", "jug,13", "mug,13", "pan,13");

            scene.replace("on_conflict=rebase&base=" + base, "id,price", "jug,9", "mug,5", "pot,2");

            assertThat(scene.rows()).containsExactly("jug,9", "mug,13", "pot,2");
        });
    }

    @Test
    void soItEndsTheDeletionOfAKeyThatNoOtherFileHas() {
        Scene.small(scene -> {
            scene.replace("", "id,price", "jug,12");
            long base = scene.delete("pan");
            scene.replace("mode=merge&delete_column=gone", "id,price,gone", "pan,,1");

            scene.replace("on_conflict=rebase&base=" + base, "id,price", "jug,12", "pan,3");

            assertThat(new ScriptedTable(scene).held(false)).isEmpty();
        });
    }

    @Test
    void clashOfAMergeIsNotDecidedAgainByAnOpenReplace() {
        for (String onClash : List.of("refuse", "file")) {
            Scene.small(scene -> {
                scene.replace("", "id,price", "jug,12");
                scene.patch("jug", "price=9");
                Scene.OpenUpload agreeing = scene.open("on_clash=" + onClash, "id,price", "jug,9");
                scene.replace("mode=merge", "id,price", "jug,13");

                assertThat(agreeing.finish().edits().clashes()).isZero();

                assertThat(scene.rows()).containsExactly("jug,9");
                assertThat(new ScriptedTable(scene).clashing()).containsExactly("jug");
            });
        }
    }

    @Test
    void rowOfOneMergeSettlesNoEditThoughAnOpenReplaceMeetsItAgain() {
        Scene.small(scene -> {
            scene.replace("", "id,price", "jug,12", "mug,4");
            ScriptedTable table = new ScriptedTable(scene);
            table.setSettleHours(0);
            scene.patch("jug", "price=9");
            Scene.OpenUpload nightly = scene.open("", "id,price", "jug,12", "mug,4");
            scene.replace("mode=merge", "id,price", "jug,9");
            nightly.finish();

            scene.replace("overwrite_merges=true", "id,price", "jug,12", "mug,4");

            assertThat(scene.rows()).containsExactly("jug,9", "mug,4");
        });
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ' ',
            value = {"k0,merged,0 false", "k0,merged,0 true", "k0,new,0 false", "k0,,1 false", "k0,,1 true"})
    void fileWhoseChangesAMergeHidesIsANewOne(String merged, boolean isJustBeforeTheCommit) {
        inEachForm(isJustBeforeTheCommit, scene -> {
            String[] changed = file(200, OLD);
            changed[1] = "k0,new";

            List<UploadResult> results = race(scene, changed, merged, isJustBeforeTheCommit);

            assertThat(results.getLast().first()).isNull();
            assertRefused(ErrorCode.CONFLICT, () -> scene.undo(results.getFirst()));
        });
    }

    /** The builder has judged the file by then, so the committer is the first to see that it changes nothing. */
    @ParameterizedTest
    @ValueSource(strings = {"k0,merged,0", "k0,new,0", "k0,,1"})
    void differenceThatAMergeHidesJustBeforeTheCommitIsANewFile(String merged) {
        Scene.nightly(scene -> {
            String[] changed = file(200, OLD);
            changed[1] = "k0,new";
            scene.replace("", file(200, OLD));
            Scene.OpenUpload replace = scene.open("", changed);
            String builder = scene.front.id;
            Network.Hold commit = scene.network.holdRequests(
                    starting("Write").and(message -> message.from().equals(builder) && hasAllParts(scene)));
            CompletableFuture<UploadResult> sent = scene.outside.spawn(replace::finish);
            scene.cluster.within(5000, "the builder's rounds are done", () -> commit.count() > 0);
            scene.front = scene.cluster.machine("build-2");
            UploadResult merge = scene.replace("mode=merge&delete_column=gone", "id,a,gone", merged);
            commit.release();

            UploadResult result = scene.outside.await(sent);

            assertThat(result.rebasedMerges()).isOne();
            assertThat(result.first()).isNull();
            assertRefused(ErrorCode.CONFLICT, () -> scene.undo(merge));
        });
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ' ',
            value = {
                "k0,merged,0 false",
                "k0,merged,0 true",
                "k0,,1 false",
                "k0,,1 true",
                "added,1,0 false",
                "k150,merged,0 false"
            })
    void lastFileIsARepeatThoughAMergeComesMeanwhile(String merged, boolean isJustBeforeTheCommit) {
        inEachForm(
                isJustBeforeTheCommit,
                scene -> assertThat(race(scene, file(200, OLD), merged, isJustBeforeTheCommit)
                                .getLast()
                                .first())
                        .isNotNull());
    }

    @Test
    void lastFileIsARepeatThoughAMergeAndAColumnComeMeanwhile() {
        inEachForm(false, scene -> {
            scene.replace("", file(200, OLD));
            Scene.OpenUpload replace = scene.open("", file(200, OLD));
            scene.auditor.stop();
            scene.call(engine -> engine.builder()
                    .uploads()
                    .changeColumns(Scene.TABLE, new Caller("", "add"), ColumnChange.adding(List.of("b")))
                    .version());
            scene.replace("mode=merge", "id,a,b", "k0,merged,1");

            assertThat(replace.finish().first()).isNotNull();
        });
    }

    /** Whether the upload on version 1 has been asked to commit. */
    private static boolean hasAllParts(Scene scene) {
        return scene.cluster.pointers.names(Upload.FAMILY).stream()
                .map(id -> scene.cluster.pointers.get(Upload.FAMILY, id))
                .anyMatch(upload -> upload.base() == 1 && upload.progress().state() != Upload.State.OPEN);
    }

    private static void inEachForm(boolean holdsTheCommit, Consumer<Scene> script) {
        Scene.small(script);
        // In these forms the replace commits first despite the hold.
        if (!holdsTheCommit) {
            Scene.nightly(script);
            Scene.large(script);
        }
    }

    /** Returns the merge's result, and then the replace's. */
    private static List<UploadResult> race(Scene scene, String[] sent, String merged, boolean isJustBeforeTheCommit) {
        List<UploadResult> results = new ArrayList<>();
        scene.replace("", file(200, OLD));
        Scene.OpenUpload replace = scene.open("", sent);
        Runnable merge = () -> results.add(scene.replace("mode=merge&delete_column=gone", "id,a,gone", merged));
        if (isJustBeforeTheCommit) {
            results.add(FeedsTest.finishAround(scene, replace, merge));
        } else {
            merge.run();
            results.add(replace.finish());
        }
        assertThat(results).extracting(UploadResult::version).containsExactly(2L, 3L);
        return results;
    }
}
