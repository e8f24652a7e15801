package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Erasure;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.port.Body;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.MergedRows;
import almanac.engine.upload.UploadLog;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Row;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.Table;
import almanac.reference.KnownBug;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges stand against older files. Each history states its own results, so no model has a say. */
class StandingMergesTest {
    private static final String MERGE = "mode=merge";
    private static final String DELETING = "mode=merge&delete_column=gone";
    private static final String OLD = "o".repeat(40);
    private static final double MINUTE_HOURS = 1.0 / 60;

    /** How the table's file is stored, by the sizes and the rows that no history names. */
    enum Form {
        PACKED(0),
        ROW_FILES(0),
        DIFFERENCES(1000),
        SHARDS(1000);

        final int otherRows;

        Form(int otherRows) {
            this.otherRows = otherRows;
        }
    }

    @Retention(RetentionPolicy.RUNTIME)
    @ParameterizedTest
    @EnumSource(Form.class)
    @interface InEachForm {}

    @InEachForm
    void olderFileKeepsMergedRowsAndRemovalsAndListsThem(Form form) {
        play(form, story -> {
            story.replace("", "a,1", "b,1", "c,1", "same,1");
            story.scene.replace(DELETING, "id,v,gone", "a,2,", "b,,true", "new,2,", "same,1,");

            UploadResult dry = story.replace("dry_run=true", "a,1", "b,1", "c,3", "same,1");
            UploadResult result = story.replace("expect_rows=" + (form.otherRows + 4), "a,1", "b,1", "c,3", "same,1");

            assertThat(story.rows()).containsExactly("a,2", "c,3", "new,2", "same,1");
            assertThat(List.of(dry.mergedRows(), result.mergedRows())).containsOnly(new MergedRows(3, 0, 0));
            assertThat(result.rows()).isEqualTo(form.otherRows + 4);
            assertThat(result.changes()).isEqualTo(new FileChanges(0, 1, 0));
            assertThat(story.listed(result))
                    .isEqualTo(story.listed(dry))
                    .containsExactly("kept a [1] [2]", "kept b [1] null", "kept new null [2]");

            story.replace("", "a,1", "b,1", "c,3", "same,4");
            assertThat(story.rows()).as("an agreeing file ends nothing").contains("a,2", "same,1");
        });
    }

    @InEachForm
    void sameFileIsARepeatUntilTheHoursEndAndThenHasTheLastWord(Form form) {
        play(form, story -> {
            UploadResult first = story.replace("", "a,1");
            story.setHours(MINUTE_HOURS);
            story.merge("a,2");
            assertThat(story.replace("", "a,1").first()).isEqualTo(first.upload());
            Scene.OpenUpload inTime = story.open("", "a,1");

            story.scene.outside.sleep(70_000);
            assertThat(inTime.finish().mergedRows()).isEqualTo(new MergedRows(1, 0, 0));
            assertThat(story.rows()).containsExactly("a,2");
            UploadResult late = story.replace("", "a,1");

            assertThat(late.first()).isNull();
            assertThat(story.listed(late)).containsExactly("overwritten a [2] [1]");
            assertThat(story.rows()).containsExactly("a,1");
            assertThat(story.replace("", "a,3").mergedRows()).isEqualTo(MergedRows.NONE);
        });
    }

    @InEachForm
    void withNoHoursOnlyMergesAfterTheBaseStay(Form form) {
        play(form, story -> {
            story.replace("", "a,1", "b,1");
            story.setHours(0);
            story.merge("a,2");
            Scene.OpenUpload open = story.open("", "a,1", "b,1");
            story.merge("b,2");

            assertThat(open.finish().mergedRows()).isEqualTo(new MergedRows(1, 1, 0));
            assertThat(story.rows()).containsExactly("a,1", "b,2");
            assertThat(story.replace("", "a,1", "b,1").mergedRows()).isEqualTo(new MergedRows(0, 1, 0));
        });
    }

    @Test
    void raisingTheHoursRevivesNoneAndLengthensTheOthers() {
        play(Form.PACKED, story -> {
            story.replace("", "a,1", "b,1");
            story.setHours(MINUTE_HOURS);
            story.merge("a,2");
            story.scene.outside.sleep(70_000);
            story.merge("b,2");
            story.setHours(1);
            story.scene.outside.sleep(70_000);

            assertThat(story.replace("", "a,1", "b,1").mergedRows()).isEqualTo(new MergedRows(1, 1, 0));
            assertThat(story.rows()).containsExactly("a,1", "b,2");
        });
    }

    @InEachForm
    void overwritingEndsOnlyTheMergesUpToTheBaseThatTheFileContradicts(Form form) {
        for (String option : List.of("overwrite_merges=true", "overwrite_edits=true", "on_conflict=rebase&base=2")) {
            play(form, story -> {
                story.replace("", "a,1", "b,1", "c,1");
                story.merge("a,2", "b,2", "c,2");
                Scene.OpenUpload open = story.open(option, "a,1", "b,2", "c,1");
                story.merge("c,3");

                assertThat(open.finish().mergedRows()).isEqualTo(new MergedRows(1, 1, 0));
                assertThat(story.rows()).containsExactly("a,1", "b,2", "c,3");
                story.replace("", "a,4", "b,4", "c,4");
                assertThat(story.rows()).containsExactly("a,4", "b,2", "c,3");
            });
        }
    }

    @InEachForm
    void mergeDuringAnOverwritingReplaceStandsWheneverItComes(Form form) {
        for (int delayMillis = 0; delayMillis <= 240; delayMillis += 40) {
            int delay = delayMillis;
            play(form, story -> {
                story.replace("", "a,1");
                story.merge("a,2");
                CompletableFuture<Long> replace = story.scene.start(story.scene.upload(
                        TABLE, "overwrite_merges=true&on_conflict=rebase&base=2", story.lines("a,1")));
                story.scene.outside.sleep(delay);
                story.merge("a,3");
                story.scene.outside.await(replace);

                assertThat(story.replace("", "a,4").mergedRows()).isEqualTo(new MergedRows(1, 0, 0));
                assertThat(story.rows()).containsExactly("a,3");
            });
        }
    }

    @InEachForm
    void keptRowNeitherAgreesNorClashesWithItsEdits(Form form) {
        play(form, story -> {
            story.replace("", "a,1", "b,1");
            story.configure(new EditPolicy(null, 0.0, null));
            story.scene.patch("a", "v=2");
            story.merge("a,2", "b,3");
            story.scene.patch("b", "v=9");

            for (String value : List.of("1", "5", "6")) {
                UploadResult result = story.replace("on_clash=refuse", "a," + value, "b," + value);
                assertThat(result.edits().clashes() + result.edits().settled()).isZero();
            }

            // Had the merged row counted as a second agreeing file, the edit would have settled by now.
            UploadResult back = story.replace("on_clash=edit", "a,1", "b,3");
            assertThat(back.mergedRows().kept()).isOne();
            story.setHours(0);
            assertThat(story.replace("", "a,1", "b,3").edits().clashes()).isOne();
            assertThat(story.rows()).containsExactly("a,2", "b,9");
        });
    }

    @Test
    void keptRowBeginsNoAgreementWithAValueThatWasSavedAgain() {
        play(Form.ROW_FILES, story -> {
            story.replace("", "a,1");
            story.configure(new EditPolicy(null, 0.0, null));
            story.scene.patch("a", "v=2");
            story.merge("a,2");
            story.scene.patch("a", "v=2");
            story.replace("", "a,1");
            story.setHours(0);

            assertThat(story.replace("", "a,3").edits().clashes()).isOne();
            assertThat(story.rows()).containsExactly("a,2");
        });
    }

    @InEachForm
    void replacesSenderNeitherAgreesNorSettlesByTheRowOfALaterMerge(Form form) {
        play(form, story -> {
            Scene scene = story.scene;
            story.replace("", "a,0", "b,0");
            story.setHours(0);
            scene.patch("b", "v=fix");
            story.replace("", "a,0", "b,fix");
            scene.patch("a", "v=fix");
            Scene.OpenUpload open = story.open("", "a,0", "b,fix");
            scene.open(new Caller("", "feed").named("feed"), scene.upload(TABLE, MERGE, "id,v", "a,fix", "b,9"))
                    .finish();

            open.finish();
            assertThat(story.rows()).containsExactly("a,fix", "b,fix");
            story.replace("", "a,7", "b,fix");
            assertThat(story.rows()).containsExactly("a,fix", "b,fix");
        });
    }

    @Test
    void guardsLeaveOutTheKeysThatAreKept() {
        for (Form form : List.of(Form.PACKED, Form.ROW_FILES)) {
            play(form, story -> {
                Scene scene = story.scene;
                scene.replace("", file(120, "1"));
                story.configure(new EditPolicy(null, null, null, 10.0, null, null, null, null));
                scene.replace(MERGE, keys("extra", 200));

                assertThat(scene.replace("", file(108, "2")).mergedRows().kept())
                        .isEqualTo(200);
                assertRefused(ErrorCode.TOO_MANY_REMOVED, () -> scene.replace("", file(97, "2")));
                assertRefused(ErrorCode.TOO_FEW_ROWS, () -> scene.replace("overwrite_merges=true", file(108, "2")));
                story.configure(new EditPolicy(null, null, null, 100.0, null, null, null, null));
                assertRefused(ErrorCode.TOO_FEW_ROWS, () -> scene.replace("", keys("extra", 200)));

                Scene.OpenUpload open = scene.open("", file(108, "3"));
                scene.replace(MERGE, keys("extra", 200));
                assertThat(open.finish().mergedRows().kept()).isEqualTo(200);
                assertThat(scene.rows()).hasSize(308);
            });
        }
    }

    @Test
    void mergeStandsForItsOwnColumnsThroughRenamesAndRefusesNoReplace() {
        for (Form form : List.of(Form.PACKED, Form.ROW_FILES)) {
            play(form, story -> {
                Scene scene = story.scene;
                scene.replace("", "id,x,y", "a,1,1", "b,1,1");
                scene.replace(MERGE, "id,x,y", "a,2,2", "new,2,2");
                Scene.OpenUpload open = scene.open("allow_schema_change=true&rename=x:w", "id,w,z", "a,3,3", "b,3,3");
                scene.replace(MERGE, "id,x,y", "b,4,4");

                assertThat(open.finish().mergedRows().kept()).isEqualTo(3);
                assertThat(scene.rows()).containsExactly("a,2,3", "b,4,3", "new,2,");
                scene.replace("allow_schema_change=true", "id,w,z,y", "a,5,5,5", "b,5,5,5");
                assertThat(scene.rows()).containsExactly("a,2,5,5", "b,4,5,5", "new,2,,");
            });
        }
    }

    @Test
    void fileIsNoRepeatIfALaterMergeHidesItsChangeBesideAStandingOne() {
        play(Form.PACKED, story -> {
            Scene scene = story.scene;
            story.replace("", "a,1");
            story.merge("a,2");
            scene.replace("allow_schema_change=true", "id,v,w", "a,1,1");
            for (String cell : List.of("1", "new")) {
                Scene.OpenUpload open = scene.open("", "id,v,w", "a,1," + cell);
                long before = story.table().version();
                scene.replace(MERGE, "id,v,w", "a,3,3");

                assertThat(open.finish().first() != null).as("a repeat").isEqualTo(cell.equals("1"));
                scene.restore(before);
            }
        });
    }

    @Test
    void mergeDoesNotStandForAColumnThatWasAddedAfterItsOpening() {
        play(Form.ROW_FILES, story -> {
            Scene scene = story.scene;
            story.replace("", "a,1", "b,1", "c,1");
            story.merge("a,2");
            Scene.OpenUpload slow = scene.open(MERGE, "id,v", "b,2");
            scene.call(engine -> engine.builder()
                    .uploads()
                    .changeColumns(TABLE, story.caller(), ColumnChange.adding(List.of("w")))
                    .version());
            slow.finish();
            scene.replace(MERGE, "id,v,w", "c,2,2");

            scene.replace("", "id,v,w", "a,3,3", "b,3,3", "c,3,3");

            assertThat(scene.rows()).containsExactly("a,2,3", "b,2,3", "c,2,2");
        });
    }

    @InEachForm
    void undoAndRestoreBringBackWhatStood(Form form) {
        play(form, story -> {
            story.replace("", "a,1", "b,1", "c,1");
            story.merge("a,2");
            UploadResult wrong = story.replace("overwrite_merges=true", "a,9", "b,9", "c,9");
            story.merge("b,2");
            story.scene.undo(wrong);
            story.scene.undo(story.merge("a,3", "c,3"));

            story.replace("", "a,4", "b,4", "c,4");
            assertThat(story.rows()).containsExactly("a,2", "b,2", "c,4");

            story.scene.restore(story.scene.replace(MERGE, "id,v", "c,5").version() - 1);
            story.replace("", "a,6", "b,6", "c,6");
            assertThat(story.rows()).containsExactly("a,2", "b,2", "c,6");
        });
    }

    @Test
    void dropEndsThemAllAndARestoreKeepsTheOldDeadlines() {
        play(Form.PACKED, story -> {
            story.replace("", "a,1", "b,1");
            story.setHours(MINUTE_HOURS);
            story.merge("a,2");
            story.scene.outside.sleep(40_000);
            long merged = story.merge("b,2").version();
            story.scene.drop();
            assertThat(story.replace("", "a,3").mergedRows()).isEqualTo(MergedRows.NONE);
            story.scene.drop();
            story.scene.outside.sleep(30_000);
            story.scene.restore(merged);
            story.setHours(MINUTE_HOURS);

            assertThat(story.replace("", "a,4", "b,4").mergedRows()).isEqualTo(new MergedRows(1, 1, 0));
            assertThat(story.rows()).containsExactly("a,4", "b,2");
        });
    }

    @InEachForm
    void purgeErasesDeletedRowsAndLapsedRemovalsAndLeavesTheRestStanding(Form form) {
        play(form, story -> {
            Scene scene = story.scene;
            story.replace("", "a,1", "b,1", "secret-key,1");
            story.setHours(1);
            scene.replace(DELETING, "id,v,gone", "a,2,", "b,secret-value,", "secret-key,,true");
            scene.delete("b");
            story.purge();
            assertThat(story.holding("secret-value")).isEmpty();
            scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "b"));

            story.replace("", "a,1", "b,1", "secret-key,1");
            assertThat(story.rows()).containsExactly("a,2", "b,1");

            story.setHours(0);
            story.purge();
            assertThat(story.holding("secret-key")).isEmpty();
        });
    }

    @InEachForm
    void slowMergeLeavesAloneTheKeysOfALaterOpenedOne(Form form) {
        play(form, story -> {
            Scene scene = story.scene;
            story.replace("", "a,1", "b,1", "c,1", "d,1");
            Scene.OpenUpload first = scene.open(MERGE + "&expect_rows=4", "id,v", "a,2", "b,2", "c,2", "d,2");
            Scene.OpenUpload second = scene.open(MERGE, "id,v", "a,3", "b,3");
            Scene.OpenUpload third = scene.open(DELETING, "id,v,gone", "b,4,", "c,,true");

            assertThat(second.finish().mergedRows()).isEqualTo(MergedRows.NONE);
            assertThat(third.finish().mergedRows()).isEqualTo(MergedRows.NONE);
            UploadResult slow = first.finish();

            assertThat(slow.mergedRows()).isEqualTo(new MergedRows(0, 0, 3));
            assertThat(slow.changes()).isEqualTo(new FileChanges(0, 1, 0));
            assertThat(story.rows()).containsExactly("a,3", "b,4", "d,2");
        });
    }

    @InEachForm
    void laterOpenedMergeWinsWheneverItCommits(Form form) {
        for (int delayMillis = 0; delayMillis <= 120; delayMillis += 15) {
            int delay = delayMillis;
            play(form, story -> {
                story.replace("", "a,1", "b,1");
                Scene.OpenUpload slow = story.scene.open(MERGE, "id,v", "a,2", "b,2");
                CompletableFuture<Long> later = story.scene.start(story.scene.upload(TABLE, MERGE, "id,v", "a,3"));
                story.scene.outside.sleep(delay);
                slow.finish();
                story.scene.outside.await(later);

                assertThat(story.rows()).containsExactly("a,3", "b,2");
            });
        }
    }

    /** In other forms the write that is held may be a compaction. */
    @Test
    void mergeThatIsOvertakenJustBeforeItsCommitMeetsNoEditOfThatKey() {
        play(Form.PACKED, story -> {
            Scene scene = story.scene;
            story.replace("", "a,1");
            scene.patch("a", "v=mine");
            Scene.OpenUpload slow = scene.open(MERGE + "&overwrite_edits=true", "id,v", "a,2");

            UploadResult result = FeedsTest.finishAround(scene, slow, () -> story.merge("a,3"));

            assertThat(result.version()).as("it is the last to commit").isEqualTo(4);

            assertThat(result.mergedRows().superseded()).isOne();
            assertThat(result.changes()).isEqualTo(FileChanges.NONE);
            assertThat(story.rows()).containsExactly("a,mine");
            scene.send(scene.edit(TABLE, Edit.Op.CLEAR, "a"));
            assertThat(story.rows()).containsExactly("a,3");
        });
    }

    @Test
    @KnownBug("merges-wait-for-an-overtaken-one")
    void mergeOfAnotherKeyGoesOnWhileAnOvertakenOneIsBuiltAgain() {
        play(Form.PACKED, story -> {
            Scene scene = story.scene;
            story.replace("", "a,1");
            Scene.OpenUpload slow = scene.open(MERGE, "id,v", "a,2");

            FeedsTest.finishAround(scene, slow, () -> story.merge("a,3"), () -> {
                CompletableFuture<Long> other = scene.start(scene.upload(TABLE, MERGE, "id,v", "b,1"));
                assertThat(scene.outside.awaitDone(other, 1000))
                        .as("the other merge has ended")
                        .isTrue();
            });
        });
    }

    @Test
    void largeMergeEndsThoughAFeedKeepsSupersedingItsKeys() {
        play(Form.DIFFERENCES, story -> {
            Scene scene = story.scene;
            scene.replace("", file(1000, "1"));
            Scene.OpenUpload slow = scene.open(MERGE, file(1000, "slow"));
            CompletableFuture<Boolean> done = new CompletableFuture<>();
            int[] fed = {0};
            List<CompletableFuture<Boolean>> feeds = IntStream.range(0, 3)
                    .mapToObj(_ -> scene.outside.spawn(() -> {
                        while (!done.isDone()) {
                            assertThat(fed[0]).as("merges while it waits").isLessThan(200);
                            scene.replace(MERGE, "id,a", "k" + fed[0]++ + ",fed");
                        }
                        return true;
                    }))
                    .toList();

            slow.finish();
            done.complete(true);
            feeds.forEach(scene.outside::await);

            assertThat(scene.rows()).filteredOn(row -> row.endsWith(",fed")).hasSize(fed[0]);
            assertThat(scene.rows()).filteredOn(row -> row.endsWith(",slow")).hasSize(1000 - fed[0]);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostStampsDropNoMergeUnaskedAndOverwritingMendsTheTable(boolean haveEnded) {
        play(Form.ROW_FILES, story -> {
            Scene scene = story.scene;
            story.replace("", "a,1");
            story.merge("a,2");
            if (haveEnded) {
                story.setHours(0);
                story.replace("", "a,1");
            }
            story.table().standing().runs().getFirst().files().forEach(scene.cluster.objects::lose);
            scene.cluster.machines.forEach(Machine::crash);
            scene.cluster.machines.forEach(Machine::start);
            scene.outside.sleep(5000);
            if (!haveEnded) {
                assertRefused(ErrorCode.TABLE_DAMAGED, () -> story.replace("", "a,3"));
            }

            story.replace("overwrite_edits=true", "a,3");

            assertThat(story.rows()).containsExactly("a,3");
            assertThat(scene.<Boolean>call(engine -> engine.node().damage().survey(TABLE) == null))
                    .isTrue();
        });
    }

    @InEachForm
    void retryKeepsItsPlaceInTheOrderPastAReplaceAndAPurge(Form form) {
        play(form, story -> {
            Scene scene = story.scene;
            story.replace("", "a,1", "b,1", "secret-key,1");
            story.setHours(0);
            Ask slow = scene.upload(TABLE, MERGE, "id,v", "a,2", "b,2", "secret-key,2");
            Body cut = () -> CompletableFuture.failedFuture(ErrorCode.REQUEST_TIMEOUT.because("Cut."));
            assertRefused(ErrorCode.REQUEST_TIMEOUT, () -> scene.call(engine -> Scene.replace(engine, slow, cut)));
            story.merge("a,3");
            story.replace("", "a,4", "b,4", "secret-key,4");
            scene.replace(DELETING, "id,v,gone", "secret-key,,true");
            story.purge();
            assertThat(story.holding("secret-key")).isEmpty();

            scene.send(slow);

            assertThat(story.rows()).containsExactly("a,4", "b,2");
        });
    }

    @InEachForm
    void manyMergesStandThroughCompactionsFoldsAndRestarts(Form form) {
        play(form, story -> {
            story.replace("", "a,1");
            List<String> merged = new ArrayList<>(List.of("a,1"));
            for (int merge = 0; merge < 30; merge++) {
                String[] rows = IntStream.range(merge * 10, merge * 10 + 10)
                        .mapToObj(row -> "m" + row + "," + OLD)
                        .toArray(String[]::new);
                story.merge(rows);
                merged.addAll(List.of(rows));
            }
            story.scene.outside.sleep(30_000);
            story.scene.cluster.machines.forEach(Machine::crash);
            story.scene.cluster.machines.forEach(Machine::start);
            story.scene.outside.sleep(30_000);
            assertThat(story.table().standing().runs()).hasSizeLessThan(8);

            UploadResult result = story.replace("", "a,1");

            assertThat(story.listed(result)).hasSize(300).doesNotHaveDuplicates();
            assertThat(story.rows()).containsExactlyInAnyOrderElementsOf(merged);
        });
    }

    private static void play(Form form, Consumer<Story> script) {
        Consumer<Scene> played = scene -> {
            scene.auditor.stop();
            script.accept(new Story(scene, form));
        };
        switch (form) {
            case PACKED -> Scene.small(played);
            case ROW_FILES -> Scene.largeForADay(played);
            case DIFFERENCES -> Scene.aged(played);
            case SHARDS -> Scene.wide(played);
        }
    }

    private static String[] keys(String prefix, int count) {
        return Stream.concat(Stream.of("id,a"), IntStream.range(0, count).mapToObj(key -> prefix + key + ",1"))
                .toArray(String[]::new);
    }

    /** A table with the columns {@code id} and {@code v}. Its other rows are in every file, and are not shown. */
    private static final class Story {
        final Scene scene;
        private final Form form;
        private int requests;

        Story(Scene scene, Form form) {
            this.scene = scene;
            this.form = form;
        }

        String[] lines(String... rows) {
            Stream<String> others = IntStream.range(0, form.otherRows).mapToObj(row -> "other" + row + "," + OLD);
            return Stream.of(Stream.of("id,v"), others, Stream.of(rows))
                    .flatMap(lines -> lines)
                    .toArray(String[]::new);
        }

        Scene.OpenUpload open(String query, String... rows) {
            return scene.open(query, lines(rows));
        }

        UploadResult replace(String query, String... rows) {
            UploadResult result = new ScriptedTable(scene).inOneRequest(query, lines(rows));
            if (form == Form.SHARDS && result.created()) {
                scene.call(engine ->
                        engine.tables().configure(TABLE, caller(), null, 4, null, EditPolicy.UNSET, List.of(), null));
            }
            return result;
        }

        UploadResult merge(String... rows) {
            return scene.replace(
                    MERGE, Stream.concat(Stream.of("id,v"), Stream.of(rows)).toArray(String[]::new));
        }

        List<String> rows() {
            List<String> all = scene.rows();
            assertThat(table().base().file().rows()).as("the file's count").isEqualTo(all.size());
            return all.stream().filter(row -> !row.startsWith("other")).toList();
        }

        Table table() {
            return scene.call(engine -> {
                engine.node().catalog().sync();
                return engine.node().table(TABLE);
            });
        }

        void setHours(double hours) {
            configure(EditPolicy.UNSET.withMergeHours(hours));
        }

        void configure(EditPolicy policy) {
            scene.call(engine -> engine.tables().configure(TABLE, caller(), null, null, policy));
        }

        void purge() {
            scene.call(engine -> engine.builder().purges().purge(TABLE, caller()));
            scene.cluster.within(
                    600_000,
                    "the erasure is done",
                    () -> scene.cluster
                            .pointers
                            .get(Erasure.FAMILY, TABLE.toString())
                            .isDone());
        }

        List<String> holding(String text) {
            return scene.cluster.objects.names("").stream()
                    .filter(name -> new String(scene.cluster.objects.saved(name), ISO_8859_1).contains(text))
                    .toList();
        }

        /** In pages of two, sorted. */
        List<String> listed(UploadResult upload) {
            List<String> listed = new ArrayList<>();
            String next = null;
            do {
                String cursor = next;
                Page<UploadLog.ReportedRow> page = scene.call(engine -> {
                    try (var charge = engine.budget().open(TABLE.tenant())) {
                        return engine.builder().log().report(TABLE, upload.upload(), cursor, 2, charge);
                    }
                });
                page.items()
                        .forEach(row -> listed.add((row.fate().keptMerged() ? "kept " : "overwritten ") + row.key()
                                + " " + texts(row.fate().before()) + " "
                                + texts(row.fate().after())));
                next = page.next();
            } while (next != null);
            return listed.stream().sorted().toList();
        }

        Caller caller() {
            return new Caller("", "request " + requests++);
        }

        private static @Nullable List<String> texts(@Nullable Row row) {
            return row == null ? null : row.texts();
        }
    }
}
