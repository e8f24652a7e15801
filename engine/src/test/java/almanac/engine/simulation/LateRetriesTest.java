package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.core.TableName;
import almanac.engine.port.Body;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A write that is sent again gets its first outcome and changes nothing, whatever has happened since. */
class LateRetriesTest {
    @Test
    void lateRetryOfAPartLeavesItsCorrection() {
        Scene.small(scene -> {
            long id = open(scene, scene.upload(TABLE, "", "id,a", "k,corrected"));
            assertThat(part(scene, "first", id, "k,wrong", "j,wrong")).isEqualTo(2);
            part(scene, "second", id, "k,corrected");
            assertThat(part(scene, "first", id, "k,wrong", "j,wrong")).isEqualTo(2);
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> part(scene, "first", id, "k,other", "j,other"));
            commit(scene, "commit", id);
            assertThat(scene.rows()).containsExactly("k,corrected");

            assertThat(part(scene, "first", id, "k,wrong", "j,wrong")).isEqualTo(2);
            assertRefused(ErrorCode.UPLOAD_CLOSED, () -> part(scene, "third", id, "k,late"));
            scene.settle();
        });
    }

    @Test
    void slowTryOfAPartGetsTheOutcomeOfItsRetryThoughTheUploadHasEnded() {
        Scene.small(scene -> {
            long id = open(scene, scene.upload(TABLE, "", "id,a", "k,1"));
            Csv csv = new Csv(List.of("id", "a"), List.of(Map.of("id", "k", "a", "1")), false);
            Body bytes = csv.body(scene.outside, 0, false);
            CompletableFuture<byte[]> end = new CompletableFuture<>();
            Body slow = () -> bytes.next()
                    .thenCompose(piece -> piece.length > 0 ? CompletableFuture.completedFuture(piece) : end);
            CompletableFuture<Long> first = scene.front.serve(
                    engine -> engine.builder().parts().putPart(TABLE, key("part"), id, 1, slow, Encoding.PLAIN));
            scene.outside.sleep(1000);
            assertThat(part(scene, "part", id, "k,1")).isOne();
            commit(scene, "commit", id);
            scene.outside.sleep(1000);

            end.complete(new byte[0]);

            assertThat(scene.outside.await(first)).isOne();
        });
    }

    @Test
    void refusedCommitAndRefusedUndoStayRefused() {
        Scene.small(scene -> {
            long id = open(scene, scene.upload(TABLE, "", "id,a", "k,1"));
            Runnable undo =
                    () -> scene.call(engine -> engine.builder().uploads().undo(TABLE, key("undo"), id));
            assertRefused(ErrorCode.MISSING_PART, () -> commit(scene, "early", id));
            assertRefused(ErrorCode.CONFLICT, undo);
            part(scene, "part", id, "k,1");
            assertRefused(ErrorCode.MISSING_PART, () -> commit(scene, "early", id));
            commit(scene, "commit", id);
            assertRefused(ErrorCode.CONFLICT, undo);
            assertThat(scene.rows()).containsExactly("k,1");
        });
    }

    @Test
    void keysOutliveTheUploadThatTheyName() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,1");
            UploadResult upload = scene.replace("", "id,a", "k,2");
            long aborted = open(scene, scene.upload(TABLE, "", "id,a", "k,3"));
            abort(scene, "abort", aborted);
            scene.outside.sleep(35_000);
            scene.passHours(20);
            Ask ask = scene.auditor.ask(scene.ledger, new Intent.Restore(1, 2L, false, true));
            LongSupplier undo =
                    () -> scene.call(engine -> engine.builder().uploads().undo(TABLE, ask.caller, upload.upload()))
                            .version();
            assertThat(undo.getAsLong()).isEqualTo(3);
            assertThat(commit(scene, "again", upload.upload())).isEqualTo(upload);
            abort(scene, "abort again", aborted);

            assertRefused(ErrorCode.UPLOAD_NOT_FOUND, () -> {
                for (int hour = 0; hour < 72; hour++) {
                    scene.passHours(1);
                    // An expired outcome goes when its run is merged.
                    IntStream.range(0, 40).forEach(edit -> scene.put("j", "a=" + edit));
                    scene.call(engine -> engine.builder().log().status(TABLE, aborted));
                }
            });
            assertThat(undo.getAsLong()).isEqualTo(3);
            assertThat(commit(scene, "again", upload.upload())).isEqualTo(upload);
            assertThat(abort(scene, "abort again", aborted)).isEqualTo(Upload.State.ABORTED);
        });
    }

    @Test
    void abortUnderAUsedKeyAbortsNothing() {
        Scene.small(scene -> {
            long id = open(scene, scene.upload(TABLE, "", "id,a", "k,1"));
            part(scene, "used", id, "k,1");
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> abort(scene, "used", id));
            assertThat(commit(scene, "commit", id).rows()).isEqualTo(1);
        });
    }

    @Test
    void fullQuotaHidesNoEarlierOutcome() {
        Scene.small(scene -> {
            Ask create = scene.auditor.ask(scene.ledger, new Intent.Create(Model.of("id", Set.of("a"), Map.of())));
            long made = scene.send(create);
            Ask upload = scene.upload(TABLE, "", "id,a", "k,1");
            long id = open(scene, upload);
            scene.drop();
            scene.send(scene.upload(new TableName(TABLE.tenant(), "other"), "", "id,a", "k,1"));
            limitTables(scene, "limit", 1);
            scene.outside.sleep(1000);
            assertRefused(ErrorCode.STORAGE_FULL, () -> open(scene, scene.upload(TABLE, "", "id,a", "k,1")));
            assertThat(scene.send(create)).isEqualTo(made);
            assertThat(open(scene, upload)).isEqualTo(id);
        });
    }

    @Test
    void lateRetryOfALimitLeavesTheNewerOne() {
        Scene.small(scene -> {
            limitTables(scene, "first", 5);
            limitTables(scene, "second", 50);
            assertThat(limitTables(scene, "first", 5)).isEqualTo(50);
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> limitTables(scene, "first", 6));
        });
    }

    /** Without a key a part is saved without the committer, so it can pass a commit that is on its way there. */
    @Test
    void partThatOvertakesACommitOfFewerIsNotLeftOut() {
        Scene.small(scene -> {
            scene.auditor.stop();
            long id = open(scene, scene.upload(TABLE, "", "id,a", "k,1"));
            part(scene, "first", id, "k,1");
            Network.Hold hold = scene.network.holdRequests(Scene.starting("Write"));
            CompletableFuture<UploadResult> commit =
                    scene.front.serve(engine -> engine.builder().parts().commitAndWait(TABLE, key("commit"), id, 1));
            scene.cluster.within(1000, "the commit is on its way", () -> hold.count() > 0);
            Body late = Body.of("id,a\nj,2\n".getBytes(UTF_8));
            scene.call(engine -> engine.builder()
                    .parts()
                    .putPart(TABLE, new Caller("", "none", false), id, 3, late, Encoding.PLAIN));

            hold.release();

            assertRefused(ErrorCode.INVALID_REQUEST, () -> scene.outside.await(commit));
            assertRefused(ErrorCode.INVALID_REQUEST, () -> commit(scene, "commit", id));
            assertRefused(ErrorCode.TABLE_NOT_FOUND, scene::rows);
        });
    }

    private static Caller key(String key) {
        return new Caller("", key);
    }

    private static long open(Scene scene, Ask ask) {
        return scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                .upload();
    }

    private static long part(Scene scene, String key, long id, String... lines) {
        List<Map<String, String>> rows = List.of(lines).stream()
                .map(line -> Map.of("id", line.split(",", -1)[0], "a", line.split(",", -1)[1]))
                .toList();
        Csv csv = new Csv(List.of("id", "a"), rows, false);
        return scene.call(engine -> engine.builder()
                .parts()
                .putPart(TABLE, key(key), id, 1, csv.body(scene.outside, 0, false), Encoding.PLAIN));
    }

    private static UploadResult commit(Scene scene, String key, long id) {
        return scene.call(engine -> engine.builder().parts().commitAndWait(TABLE, key(key), id, 1));
    }

    private static Upload.State abort(Scene scene, String key, long id) {
        return scene.call(engine -> engine.builder().parts().abort(TABLE, key(key), id))
                .state();
    }

    /** Returns the limit that then applies. */
    private static long limitTables(Scene scene, String key, long tables) {
        return scene.call(engine -> {
            Scene.makeTenant(engine, TABLE.tenant());
            engine.limits().change(TABLE.tenant(), key(key), Map.of(Limit.TABLES, tables), Set.of());
            return engine.limits().of(TABLE.tenant(), Limit.TABLES);
        });
    }
}
