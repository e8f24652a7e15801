package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.SHORT_HISTORY_MILLIS;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Body;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Snapshot;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deletion ends by the rule or by an edit, and never with age. */
class LastingDeletionsTest {
    private static final List<String> SHORT_LIVED =
            IntStream.range(0, 20).mapToObj(key -> "short-lived-" + key).toList();

    @Test
    void deletionOfAKeyThatTheFileLacksOutlastsTheHistory() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            scene.put("k1", "a=1");
            scene.delete("k1");
            assertStandsLater(scene);
        });
    }

    @Test
    void deletionOutlastsTheUndoOfTheUploadThatBroughtItsRow() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            UploadResult upload = scene.replace("", file(2, "1"));
            scene.delete("k1");
            scene.undo(upload);
            assertStandsLater(scene);
        });
    }

    @Test
    void deletionOutlastsTheUndoOfTheFirstUpload() {
        Scene.large(scene -> {
            UploadResult upload = scene.replace("", file(2, "1"));
            scene.delete("k1");
            scene.undo(upload);
            assertStandsLater(scene);
        });
    }

    @Test
    void deletionOutlastsTheHistoryWhileAnUploadThatItRacesIsOpen() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            Scene.OpenUpload upload = scene.open("", file(2, "2"));
            scene.delete("k1");
            ageAndMerge(scene);
            upload.finish();
            assertThat(scene.rows()).contains("k0,2").doesNotContain("k1,2");
        });
    }

    @Test
    void retryWhoseBaseIsBeforeAnOldDeletionLeavesItsRowOut() {
        Scene.large(scene -> {
            Ask ask = cutShort(scene);
            scene.delete("k1");
            ageAndMerge(scene);
            scene.send(ask);
            assertThat(scene.rows()).contains("k0,2").doesNotContain("k1,2");
        });
    }

    @Test
    void retryWhoseBaseIsBeforeAClearThatIsGoneIsRefused() {
        Scene.large(scene -> {
            Ask ask = cutShort(scene);
            scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "k1"));
            ageAndMerge(scene);
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.send(ask));
            assertThat(scene.rows()).contains("k0,1");
        });
    }

    @Test
    void deletionsCountInTheTenantsUsageUntilTheyAreCleared() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            long before = tableBytes(scene);
            editShortLivedKeys(scene, Edit.Op.DELETE);
            ageAndMerge(scene);
            assertThat(shortLivedEntries(scene)).isEqualTo(20);
            assertThat(tableBytes(scene) - before).isGreaterThan(20L * "short-lived-00".length());

            editShortLivedKeys(scene, Edit.Op.CLEAR);
            ageAndMerge(scene);

            assertThat(shortLivedEntries(scene)).isZero();
        });
    }

    @Test
    void deletionKeepsItsCountThroughARestoreAndItsUndo() {
        Scene.small(scene -> {
            scene.replace("", file(2, "1"));
            new ScriptedTable(scene).setSettleHours(0);
            long deleted = scene.delete("k1");
            scene.replace("", file(2, "1"));
            Ask restore = scene.auditor.ask(scene.ledger, new Intent.Restore(deleted, null, null, false));
            UploadResult restored = scene.call(
                    engine -> engine.builder().uploads().restore(TABLE, restore.caller, deleted, null, null));
            scene.delete("k1");
            scene.undo(restored);
            scene.replace("", file(2, "1"));
            scene.replace("", file(1, "1"));
            scene.replace("", file(1, "1"));

            scene.replace("", file(2, "1"));

            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionOfAKeyThatAnUndoneFileLackedNeverSettles(boolean wasDeletedBefore) {
        Scene.small(scene -> {
            scene.replace("", file(2, "1"));
            new ScriptedTable(scene).setSettleHours(0);
            if (wasDeletedBefore) {
                scene.delete("k1");
            }
            UploadResult cut = scene.replace("", file(1, "1"));
            scene.delete("k1");
            scene.undo(cut);
            scene.replace("", file(1, "1"));
            scene.replace("", file(1, "1"));

            scene.replace("", file(2, "1"));

            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    /** Two uploads with the key against a deletion keep it for good. */
    @ParameterizedTest
    @CsvSource({
        "true, delete without delete undo delete",
        "true, delete with without delete undo delete",
        "false, delete with without delete undo delete with",
        "false, delete with with without delete undo delete",
        "true, delete with with put delete without delete undo delete",
        "false, delete with with with delete undo",
        "true, delete with with with put delete undo",
        "true, delete with with with clear delete delete undo",
        "false, delete with with overwrite delete undo",
        "true, delete with with overwrite put delete undo"
    })
    void undoLeavesADeletionTheCountThatItHasWithoutTheUndoneUpload(boolean settles, String steps) {
        Scene.small(scene -> {
            UploadResult last = scene.replace("", file(2, "1"));
            new ScriptedTable(scene).setSettleHours(0);
            for (String step : (steps + " without without with").split(" ")) {
                switch (step) {
                    // Its other row changes, since a repeat can't be undone.
                    case "with" -> last = scene.replace("", "id,a", "k0,after " + last.version(), "k1,1");
                    case "without" -> last = scene.replace("", file(1, "1"));
                    case "overwrite" -> last = scene.replace("overwrite_edits=true", file(2, "1"));
                    case "undo" -> scene.undo(last);
                    default -> scene.send(scene.edit(TABLE, Edit.Op.valueOf(step.toUpperCase(Locale.ROOT)), "k1"));
                }
            }

            assertThat(scene.rows().contains("k1,1")).isEqualTo(settles);
        });
    }

    @Test
    void deletionOfAnErasedKeyThatAnUndoneFileLackedNeverSettles() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", file(2, "1"));
            new ScriptedTable(scene).setSettleHours(0);
            scene.delete("k1");
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("admin", "purge")));
            UploadResult cut = scene.replace("", file(1, "1"));
            scene.delete("k1");
            scene.undo(cut);
            scene.replace("", file(1, "1"));
            scene.replace("", file(1, "1"));

            scene.replace("", file(2, "1"));

            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    /** Has all edits so far leave the history, and their runs merged. */
    static void ageAndMerge(Scene scene) {
        scene.put("later", "a=1");
        scene.outside.sleep(2 * SHORT_HISTORY_MILLIS);
        long aged = snapshot(scene).version();
        for (int row = 0; row < 30 || snapshot(scene).edits().getFirst().newest() <= aged; row++) {
            scene.put("new" + row, "a=1");
        }
        scene.outside.sleep(1000);
    }

    private static void assertStandsLater(Scene scene) {
        ageAndMerge(scene);
        scene.replace("", file(2, "2"));
        assertThat(scene.rows()).contains("k0,2").doesNotContain("k1,2");
    }

    private static Ask cutShort(Scene scene) {
        scene.replace("", file(1, "1"));
        Ask ask = scene.upload(TABLE, "", file(2, "2"));
        Body cut = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, true);
        assertRefused(ErrorCode.REQUEST_TIMEOUT, () -> scene.call(engine -> Scene.replace(engine, ask, cut)));
        return ask;
    }

    private static void editShortLivedKeys(Scene scene, Edit.Op op) {
        List<Batch.Step> steps = SHORT_LIVED.stream()
                .map(key -> new Batch.Step(Edit.of(op, key, Map.of()), null))
                .toList();
        scene.send(scene.auditor.ask(scene.ledger, new Batch(steps)));
    }

    private static Snapshot snapshot(Scene scene) {
        return scene.call(engine -> engine.tables().describe(TABLE)).table().snapshot();
    }

    /** Whether or not they hold anything. */
    private static int shortLivedEntries(Scene scene) {
        Snapshot snapshot = snapshot(scene);
        List<Key> keys = SHORT_LIVED.stream()
                .map(key -> Key.of(new KeyHash(snapshot.seed()), key.getBytes(UTF_8)))
                .toList();
        return scene.call(engine -> engine.node().layers().find(Run.layers(snapshot.edits()), keys, Lane.BULK))
                .size();
    }

    private static long tableBytes(Scene scene) {
        return scene.call(engine -> engine.quotas().usage(TABLE.tenant()))
                .tables()
                .get(TABLE.toString());
    }
}
