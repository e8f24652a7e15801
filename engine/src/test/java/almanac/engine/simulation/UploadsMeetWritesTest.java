package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.SHORT_HISTORY_MILLIS;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.Body;
import almanac.engine.protocol.UploadResult;
import almanac.engine.rebase.Preview;
import almanac.engine.rebase.Rebased;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** How an upload and other writes meet. Each story is played on a small table and on a large one. */
class UploadsMeetWritesTest {
    @Test
    void editsAfterTheBaseAreAppliedLastDeletesToo() {
        play(scene -> {
            Scene.OpenUpload upload = scene.open("", "id,a,b", "x,2,2", "y,2,2", "z,2,2");
            scene.put("x", "a=mine");
            scene.delete("y");
            scene.delete("z");
            assertThat(upload.finish().edits()).isEqualTo(new Rebased.Counts(3, 0, 0, 0, 0));
            assertThat(scene.rows()).containsExactly("x,mine,");
        });
    }

    @Test
    void patchAfterTheBaseTakesItsOtherColumnsFromTheFileOrStaysWhole() {
        play(scene -> {
            Scene.OpenUpload upload = scene.open("", "id,a,b", "x,2,2");
            scene.patch("x", "a=mine");
            scene.patch("y", "a=mine");
            upload.finish();
            assertThat(scene.rows()).containsExactly("x,mine,2", "y,mine,1");
        });
    }

    @Test
    void editAfterTheBaseRefusesAnUploadThatAskedForThat() {
        play(scene -> {
            Scene.OpenUpload upload = scene.open("on_conflict=refuse", "id,a,b", "x,2,2");
            scene.patch("x", "a=mine");
            assertRefused(ErrorCode.CONFLICT, upload::finish);
            assertThat(scene.rows()).containsExactly("x,mine,1", "y,1,1");
        });
    }

    @Test
    void badBaseIsRefusedAtTheOpening() {
        play(scene -> {
            scene.patch("x", "a=mine");
            assertRefused(ErrorCode.CONFLICT, () -> scene.open("base=1", "id,a,b", "x,2,2"));
            assertRefused(ErrorCode.INVALID_BASE, () -> scene.open("base=3", "id,a,b", "x,2,2"));
        });
    }

    @Test
    void baseOlderThanTheHistoryHasExpired() {
        Scene.large(scene -> {
            scene.replace("", file(2, "1"));
            scene.delete("k0");
            scene.outside.sleep(2 * SHORT_HISTORY_MILLIS);
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.open("base=1&on_conflict=rebase", file(2, "2")));
        });
    }

    @Test
    void uploadRestoreOrDropAfterTheBaseAlwaysWins() {
        List<Consumer<Scene>> rivals =
                List.of(scene -> scene.replace("", "id,a,b", "x,3,3"), scene -> scene.restore(1), Scene::drop);
        rivals.forEach(rival -> play(scene -> {
            Scene.OpenUpload upload = scene.open("on_conflict=rebase", "id,a,b", "x,2,2");
            rival.accept(scene);
            assertRefused(ErrorCode.CONFLICT, upload::finish);
            assertThat(scene.ledger.now().version()).isEqualTo(2);
        }));
    }

    @Test
    void fixAddedRowAndDeletionOutliveFilesThatDoNotKnowOfThem() {
        play(scene -> {
            scene.patch("x", "a=mine");
            scene.delete("y");
            scene.put("z", "a=mine");
            for (int night = 0; night < 2; night++) {
                assertThat(scene.replace("", "id,a,b", "x,1,1", "y,1,1").edits())
                        .isEqualTo(new Rebased.Counts(0, 3, 0, 0, 0));
                assertThat(scene.rows()).containsExactly("x,mine,1", "z,mine,");
            }
        });
    }

    @Test
    void fileChangesOnlyTheCellsThatNoEditHolds() {
        play(scene -> {
            scene.patch("x", "a=mine");
            scene.patch("y", "a=mine");
            scene.replace("", "id,a,b", "x,1,2", "y,2,1");
            assertThat(scene.rows()).containsExactly("x,mine,2", "y,mine,1");
        });
    }

    @Test
    void fileThatAddsRemovesOrRewritesAnEditedRowDropsNoEdit() {
        play(scene -> {
            scene.patch("x", "a=mine");
            scene.delete("y");
            scene.put("z", "a=mine");
            assertThat(scene.replace("", "id,a,b", "y,2,1", "z,2,2").edits())
                    .isEqualTo(new Rebased.Counts(0, 3, 0, 2, 0));
            assertThat(scene.rows()).containsExactly("x,mine,1", "z,mine,");
        });
    }

    @Test
    void declaredBaseOrOverwriteReplacesEarlierEdits() {
        List.of("base=3", "overwrite_edits=true")
                .forEach(query -> play(scene -> {
                    scene.patch("x", "a=mine");
                    scene.put("z", "a=mine");
                    assertThat(scene.replace(query, "id,a,b", "x,1,1").edits())
                            .isEqualTo(new Rebased.Counts(0, 0, 2, 0, 0));
                    assertThat(scene.rows()).containsExactly("x,1,1");
                }));
    }

    @Test
    void columnThatAStayingEditWroteCannotBeRemoved() {
        play(scene -> {
            scene.patch("x", "b=mine");
            assertRefused(ErrorCode.SCHEMA_MISMATCH, () -> scene.replace("", "id,a", "x,1"));
            assertRefused(ErrorCode.CONFLICT, () -> scene.replace("allow_schema_change=true", "id,a", "x,1"));
            scene.put("x", "a=mine");
            scene.replace("allow_schema_change=true", "id,a", "x,1");
            assertThat(scene.rows()).containsExactly("x,mine");
        });
    }

    @Test
    void keyColumnCannotChange() {
        play(scene -> assertRefused(
                ErrorCode.CONFLICT, () -> scene.replace("key=a&allow_schema_change=true", "a,id,b", "1,x,1")));
    }

    @Test
    void tableKeepsTheOrderAndSpellingOfItsColumns() {
        play(scene -> {
            scene.replace("", "ID,B,A", "x,b,a");
            assertThat(scene.outside.await(scene.export(null, 0)).rows.getFirst())
                    .containsExactly(Map.entry("id", "x"), Map.entry("a", "a"), Map.entry("b", "b"));
        });
    }

    @Test
    void undoBringsBackWhatWasOverwrittenAndKeepsEditsDuringAndAfter() {
        play(scene -> {
            scene.patch("x", "a=before");
            Scene.OpenUpload upload = scene.open("overwrite_edits=true", "id,a,b", "x,2,2", "y,2,2");
            scene.patch("y", "a=during");
            UploadResult result = upload.finish();
            scene.patch("x", "b=after");
            scene.undo(result);
            assertThat(scene.rows()).containsExactly("x,before,after", "y,during,1");
        });
    }

    @Test
    void editThatAnUndoBroughtBackBesideAPatchIsStillAnEdit() {
        play(scene -> {
            scene.patch("x", "a=mine");
            UploadResult overwriting = scene.replace("overwrite_edits=true", "id,a,b", "x,1,1", "y,1,1");
            scene.patch("x", "b=1");
            scene.undo(overwriting);
            assertRefused(ErrorCode.CONFLICT, () -> scene.replace("allow_schema_change=true", "id,b", "x,1", "y,1"));

            Scene.OpenUpload upload = scene.open("", "id,a,b", "x,2,1", "y,1,1");
            scene.patch("x", "b=racing");
            assertThat(upload.finish().edits()).isEqualTo(new Rebased.Counts(1, 1, 0, 1, 0));
            assertThat(scene.rows()).containsExactly("x,mine,racing", "y,1,1");
        });
    }

    @Test
    void retryOfAnUploadThatWasCutShortKeepsItsBase() {
        play(scene -> {
            Ask ask = scene.upload(TABLE, "overwrite_edits=true", "id,a,b", "x,2,2");
            Body cut =
                    () -> CompletableFuture.failedFuture(ErrorCode.REQUEST_TIMEOUT.because("The connection was cut."));
            assertRefused(ErrorCode.REQUEST_TIMEOUT, () -> scene.call(engine -> Scene.replace(engine, ask, cut)));
            scene.patch("x", "a=mine");
            scene.send(ask);
            assertThat(scene.rows()).containsExactly("x,mine,2");
        });
    }

    @Test
    void uploadThatIsCutShortBindsNoRefusal() {
        play(scene -> {
            scene.patch("x", "a=mine");
            Ask ask = scene.upload(TABLE, "base=1", "id,a,b", "x,2,2");
            Body cut =
                    () -> CompletableFuture.failedFuture(ErrorCode.REQUEST_TIMEOUT.because("The connection was cut."));
            assertRefused(ErrorCode.REQUEST_TIMEOUT, () -> scene.call(engine -> Scene.replace(engine, ask, cut)));
            assertRefused(ErrorCode.CONFLICT, () -> scene.send(ask));
        });
    }

    @Test
    void dryRunSendsNothingToTheCopies() {
        Scene.nightly(scene -> {
            scene.replace("", Scene.file(1000, "1"));
            scene.outside.sleep(500);
            List<Machine> copies = scene.cluster.with(Role.SERVE);
            List<Set<String>> before =
                    copies.stream().map(copy -> Set.copyOf(copy.files.keySet())).toList();
            scene.network.holdRequests(Scene.starting("Stage").or(Scene.starting("Index")));
            long startMillis = scene.outside.world.nowMillis();

            assertThat(scene.replace("dry_run=true", Scene.file(1000, "2"))
                            .preview()
                            .changed())
                    .isEqualTo(1000);

            assertThat(scene.outside.world.nowMillis() - startMillis)
                    .as("simulated time, with no staging to wait for")
                    .isLessThan(5000);
            assertThat(copies.stream().map(copy -> Set.copyOf(copy.files.keySet())))
                    .isEqualTo(before);
        });
    }

    @Test
    void dryRunSeesNoChangeInColumnsThatOnlyStandInAnotherOrder() {
        Scene.small(scene -> {
            Ask dryRun = scene.upload(TABLE, "dry_run=true", "id,b,a", "x,2,1");
            Deque<CompletableFuture<byte[]>> pieces = new ArrayDeque<>(List.of(
                    CompletableFuture.completedFuture("id,b,a\nx,2,1\n".getBytes(UTF_8)), new CompletableFuture<>()));
            CompletableFuture<byte[]> end = pieces.getLast();
            CompletableFuture<UploadResult> result =
                    scene.front.serve(engine -> Scene.replace(engine, dryRun, pieces::remove));
            scene.cluster.within(1000, "the header is read", pieces::isEmpty);
            scene.send(scene.auditor.ask(
                    scene.ledger, new Intent.Create(Model.of("id", new TreeSet<>(List.of("a", "b")), Map.of()))));
            scene.put("x", "a=1", "b=2");
            scene.outside.sleep(100);
            end.complete(new byte[0]);
            assertThat(scene.outside.await(result).preview()).isEqualTo(new Preview(0, 0, 0, List.of()));
        });
    }

    @Test
    void brokenFileThatIsSentTwiceIsNotTakenForAnotherRequest() {
        play(scene -> {
            Ask ask = scene.upload(TABLE, "on_conflict=refuse", "id,a,b");
            Csv broken = new Csv(List.of("id", "a", "b"), List.of(), true);
            CompletableFuture<byte[]> end = new CompletableFuture<>();
            Deque<CompletableFuture<byte[]>> pieces = new ArrayDeque<>(
                    List.of(CompletableFuture.completedFuture(broken.text().getBytes(UTF_8)), end));
            CompletableFuture<UploadResult> first =
                    scene.front.serve(engine -> Scene.replace(engine, ask, pieces::remove));
            scene.cluster.within(1000, "the rows are being read", pieces::isEmpty);
            scene.delete("x");
            assertRefused(
                    ErrorCode.CONFLICT,
                    () -> scene.call(engine -> Scene.replace(engine, ask, broken.body(scene.outside, 0, false))));
            end.complete(new byte[0]);
            assertRefused(ErrorCode.CONFLICT, () -> scene.outside.await(first));
        });
    }

    private static void play(Consumer<Scene> story) {
        Consumer<Scene> firstFile = scene -> scene.replace("", "id,a,b", "x,1,1", "y,1,1");
        Scene.small(firstFile.andThen(story));
        Scene.large(firstFile.andThen(story));
    }
}
