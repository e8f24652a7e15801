package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.Body;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import almanac.engine.upload.Reviews;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Rename;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A replace in review shows what it would do, and does nothing until it is approved. The simulation and the twins cross it with the rest. */
class ReviewsTest {
    private static final String OLD = "x".repeat(40);
    private static final String REVIEW = "review=true";

    @ParameterizedTest
    @CsvSource({"20,false", "1000,false", "1000,true"})
    void lookupsShowWhatTheApprovalThenCommits(int rows, boolean isAlike) {
        Scene.nightly(scene -> {
            scene.replace("", file(rows, OLD));
            scene.patch("k1", "a=earlier");
            String value = isAlike ? OLD : "new";
            UploadResult review = inOneRequest(scene, scene.upload(TABLE, REVIEW, file(rows + 2, value)));
            assertThat(review.inReview()).isTrue();
            assertThat(review.preview().added()).isEqualTo(2);
            assertThat(scene.rows()).hasSize(rows);

            scene.delete("k2");
            scene.replace("mode=merge", "id,a", "k3,merged");
            assertThat(valuesIn(scene, review, "k0", "k1", "k2", "k3", "k" + rows, "other"))
                    .containsExactly(value, "earlier", null, "merged", value, null);
            List<String> promised = exportOf(scene, review);

            UploadResult result = approve(scene, review);
            assertThat(List.of(result.base(), result.rebasedMerges())).containsExactly(review.base(), 1L);
            assertThat(scene.rows()).isEqualTo(promised);
            scene.undo(result);
            assertThat(scene.rows()).hasSize(rows - 1);
            scene.settle();
        });
    }

    @Test
    void retryGetsTheReviewAndThenItsOutcome() {
        Scene.small(scene -> {
            Ask ask = scene.upload(TABLE, REVIEW, file(5, "new"));
            UploadResult review = inOneRequest(scene, ask);
            assertThat(inOneRequest(scene, ask)).isEqualTo(review);
            Ask other =
                    scene.auditor.ask(scene.ledger, ask.binding, scene.upload(TABLE, REVIEW, file(6, "new")).intent);
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> inOneRequest(scene, other));

            UploadResult result = approve(scene, review);
            assertThat(result.created()).isTrue();
            assertThat(inOneRequest(scene, ask)).isEqualTo(result);
            assertThat(approve(scene, review)).isEqualTo(result);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"BUILD", "COMMIT", "SERVE"})
    void outlastsACrashOfAllNodesOfARole(Role role) {
        Scene.nightly(scene -> {
            scene.replace("", file(1000, OLD));
            UploadResult review = inOneRequest(scene, scene.upload(TABLE, REVIEW, file(1000, "new")));
            scene.cluster.with(role).forEach(Machine::crash);
            scene.outside.sleep(1000);
            scene.cluster.with(role).forEach(Machine::start);
            scene.outside.sleep(4 * Scene.SHORT_HISTORY_MILLIS);
            assertThat(valuesIn(scene, review, "k7")).containsExactly("new");
            approve(scene, review);
            assertThat(scene.rows()).contains("k7,new");
            scene.settle();
        });
    }

    @Test
    void approvalFetchesNoRowsHoweverLongTheReviewTook() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(100, OLD));
            UploadResult review = inOneRequest(scene, scene.upload(TABLE, REVIEW, file(100, "new")));
            Machine copy = scene.cluster.with(Role.SERVE).getFirst();
            copy.crash();
            copy.start();
            scene.outside.sleep(15 * 60_000);
            Set<String> staged = Set.copyOf(copy.files.keySet());
            approve(scene, review);
            scene.awaitCopy(copy);
            assertThat(staged).containsAll(copy.files.keySet());
        });
    }

    @Test
    void holdsUpNoOtherReplaceAndIsEndedByIt() {
        Scene.nightly(scene -> {
            scene.replace("", file(1000, OLD));
            Ask ask = scene.upload(TABLE, REVIEW, file(1000, "wrong"));
            UploadResult review = inOneRequest(scene, ask);
            scene.replace("", file(1000, "right"));
            assertThat(stateOf(scene, review)).isEqualTo(Upload.State.REFUSED);
            assertRefused(ErrorCode.UPLOAD_CLOSED, () -> valuesIn(scene, review, "k1"));
            assertRefused(ErrorCode.CONFLICT, () -> approve(scene, review));
            assertRefused(ErrorCode.CONFLICT, () -> inOneRequest(scene, ask));
            scene.settle();
        });
    }

    @Test
    void purgeEndsItUnlessThatIsRefused() {
        Scene.nightly(scene -> {
            scene.replace("", file(1000, OLD));
            UploadResult review = scene.replace(REVIEW, file(1000, OLD));
            Scene.OpenUpload dryRun = scene.open("dry_run=true", file(1000, OLD));
            assertRefused(ErrorCode.CONFLICT, () -> purge(scene, "refused"));
            assertThat(stateOf(scene, review)).isEqualTo(Upload.State.IN_REVIEW);
            dryRun.finish();
            purge(scene, "done");
            assertRefused(ErrorCode.UPLOAD_CLOSED, () -> approve(scene, review));
            scene.settle();
        });
    }

    @Test
    void endsOnceItIsIdle() {
        Scene.small(scene -> {
            UploadResult review = inOneRequest(scene, scene.upload(TABLE, REVIEW, file(5, "new")));
            scene.passHours(23);
            assertThat(stateOf(scene, review)).isEqualTo(Upload.State.IN_REVIEW);
            scene.passHours(4);
            assertThat(stateOf(scene, review)).isEqualTo(Upload.State.ABORTED);
        });
    }

    @Test
    void followsAColumnThatIsAddedMeanwhile() {
        Scene.nightly(scene -> {
            scene.replace("", file(1000, OLD));
            UploadResult review = scene.replace(REVIEW, file(1000, "new"));
            scene.send(scene.auditor.ask(scene.ledger, new Intent.ChangeColumns(ColumnChange.adding(List.of("b")))));
            scene.patch("k1", "b=added");
            assertThat(exportOf(scene, review)).contains("k1,new,added");
            approve(scene, review);
            assertThat(scene.rows()).contains("k1,new,added");
        });
    }

    @Test
    void followsColumnsThatAreRemovedAndRenamedMeanwhile() {
        Scene.nightly(scene -> {
            scene.replace("", "id,a,b", "k,1,2");
            UploadResult review = scene.replace(REVIEW, "id,a,b", "k,secret,4");
            ColumnChange change = new ColumnChange(List.of("b"), List.of("a"), List.of(new Rename("b", "a")));
            scene.send(scene.auditor.ask(scene.ledger, new Intent.ChangeColumns(change)));
            assertThat(exportOf(scene, review)).containsExactly("k,4,");
            assertThat(approve(scene, review).schema().columns()).containsExactly("id", "a", "b");
            assertThat(scene.rows()).containsExactly("k,4,");
        });
    }

    @Test
    void agreementCountsFromTheApproval() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,old");
            scene.patch("k", "a=fixed");
            UploadResult review = scene.replace(REVIEW, "id,a", "k,fixed");
            scene.passHours(14);
            approve(scene, review);
            assertThat(scene.replace("", "id,a", "k,fixed").edits().settled()).isZero();
            scene.replace("", "id,a", "k,old");
            assertThat(scene.rows()).containsExactly("k,fixed");
        });
    }

    @Test
    void manyLooksBetweenMergesLeaveFewRuns() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(100, OLD));
            UploadResult review = scene.replace(REVIEW, file(100, "new"));
            for (int row = 0; row < 30; row++) {
                scene.replace("mode=merge", "id,a", "k" + row + ",merged");
                assertThat(valuesIn(scene, review, "k0", "k" + row)).containsOnly("merged");
            }
            approve(scene, review);
            assertThat(scene.auditor
                            .current()
                            .iterator()
                            .next()
                            .table()
                            .base()
                            .file()
                            .differences())
                    .hasSizeLessThan(10);
        });
    }

    @Test
    void uploadThatIsNotInReviewIsNotApproved() {
        Scene.small(scene -> {
            Ask ask = scene.upload(TABLE, REVIEW, file(5, "new"));
            long id = scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                    .upload();
            assertRefused(
                    ErrorCode.CONFLICT,
                    () -> scene.call(engine -> engine.builder().reviews().approve(TABLE, new Caller("", "early"), id)));
        });
    }

    private static UploadResult inOneRequest(Scene scene, Ask ask) {
        Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
        return scene.call(engine -> Scene.replace(engine, ask, body));
    }

    private static UploadResult approve(Scene scene, UploadResult review) {
        Caller caller = new Caller("", "approve-" + scene.outside.world.nowMillis());
        return scene.call(engine -> engine.builder().reviews().approve(TABLE, caller, review.upload()));
    }

    private static void purge(Scene scene, String key) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", key)));
    }

    private static Upload.State stateOf(Scene scene, UploadResult review) {
        return scene.call(engine -> engine.builder().log().status(TABLE, review.upload()))
                .state();
    }

    private static List<String> valuesIn(Scene scene, UploadResult review, String... keys) {
        Reviews.Rows found = scene.call(engine -> Readers.charged(
                engine,
                charge -> engine.builder().reviews().lookup(TABLE, "", review.upload(), List.of(keys), charge)));
        return found.rows().stream()
                .map(row -> row == null ? null : row.get("a"))
                .toList();
    }

    private static List<String> exportOf(Scene scene, UploadResult review) {
        return Scene.lines(scene.call(engine -> {
            Export export = new Export(scene.outside, 0);
            export.readReview(engine, TABLE, review.upload());
            return export;
        }));
    }
}
