package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Body;
import almanac.engine.protocol.UploadOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A refused file gets its refusal again under its key, whatever has become of the table. Another file never does. */
class RefusedFilesTest {
    private static final String RAGGED = "id,a\nk,1,2\n";
    private static final String MENDED = "id,a\nk,1\n";

    @ParameterizedTest
    @ValueSource(strings = {"", "id,a\n"})
    void emptyFileIsRefusedAsEmptyAfterAnotherUpload(String empty) {
        Scene.small(scene -> {
            scene.auditor.stop();
            assertRefused(ErrorCode.EMPTY_UPLOAD, () -> replace(scene, "", body(empty)));
            scene.replace("", "id,a", "k,other");

            assertRefused(ErrorCode.EMPTY_UPLOAD, () -> replace(scene, "", body(empty)));
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> replace(scene, "", body(MENDED)));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"on_conflict=refuse", "on_conflict=rebase"})
    void refusalOutlastsAnEditAndAPurge(String query) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,first");
            assertRefused(ErrorCode.INVALID_CSV, () -> replace(scene, query, body(RAGGED)));

            scene.put("k", "a=edited");
            assertRefused(ErrorCode.INVALID_CSV, () -> replace(scene, query, body(RAGGED)));
            purge(scene);
            assertRefused(ErrorCode.INVALID_CSV, () -> replace(scene, query, body(RAGGED)));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mendedFileIsNotBlamedForTheBrokenOne(boolean restNeverComes) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            String rest = "more,1\n".repeat(20);
            Body first = restNeverComes ? stalling(RAGGED + rest) : body(RAGGED + rest + rest);
            assertRefused(ErrorCode.INVALID_CSV, () -> replace(scene, "", first));
            scene.replace("", "id,a", "k,other");

            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> replace(scene, "", body(MENDED + rest + rest)));
            assertRefused(ErrorCode.INVALID_CSV, () -> replace(scene, "", body(RAGGED + rest + rest)));
        });
    }

    @Test
    void wholeFileIsNotBlamedForItsCutStart() {
        Scene.small(scene -> {
            scene.auditor.stop();
            assertRefused(ErrorCode.INVALID_CSV, () -> replace(scene, "", body("id,a\nk")));
            scene.replace("", "id,a", "k,other");

            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> replace(scene, "", body(MENDED)));
        });
    }

    /** What came before the break may be damaged too. */
    @ParameterizedTest
    @CsvSource({"false,INVALID_CSV", "true,INVALID_CSV", "true,DIGEST_MISMATCH", "true,REQUEST_TIMEOUT"})
    void bodyThatBrokeOffBindsOnlyItsBase(boolean isGarbled, ErrorCode fault) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,first");
            String start = isGarbled ? RAGGED + "more,1\n".repeat(100) : "";
            Supplier<CompletableFuture<byte[]>> end = () -> scene.outside
                    .timer(500)
                    .thenCompose(_ -> CompletableFuture.failedFuture(fault.because("The body stops.")));
            assertRefused(fault, () -> replace(scene, "on_conflict=refuse", ending(start, end)));
            scene.put("k", "a=edited");

            assertRefused(ErrorCode.CONFLICT, () -> replace(scene, "on_conflict=refuse", body(MENDED)));
        });
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void damageThatShowsLongAfterTheParserStoppedBindsNoKey(boolean isPart, boolean isInHeader) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,first");
            Consumer<Body> send = sender(scene, isPart);
            String rest = "more,1\n".repeat(100);
            Body damaged = checkedLate(
                    scene,
                    (isInHeader ? "id,b\nk,1\n" : RAGGED) + rest,
                    () -> CompletableFuture.failedFuture(ErrorCode.DIGEST_MISMATCH.because("It was changed.")));

            assertRefused(ErrorCode.DIGEST_MISMATCH, () -> send.accept(damaged));

            send.accept(body(MENDED + rest));
        });
    }

    @ParameterizedTest
    @CsvSource({"false,INVALID_CSV", "false,SCHEMA_MISMATCH", "true,INVALID_CSV", "true,SCHEMA_MISMATCH"})
    void flawOfASlowFileThatProvesWholeBindsItsKey(boolean isPart, ErrorCode fault) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,first");
            Consumer<Body> send = sender(scene, isPart);
            String rest = "more,1\n".repeat(100);
            String flawed = (fault == ErrorCode.INVALID_CSV ? RAGGED : "id,b\nk,1\n") + rest;
            Body slow = checkedLate(scene, flawed, () -> CompletableFuture.completedFuture(new byte[0]));

            assertRefused(fault, () -> send.accept(slow));

            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> send.accept(body(MENDED + rest)));
            assertRefused(fault, () -> send.accept(body(flawed)));
        });
    }

    @Test
    void bodyThatBrokeOffCanBeSentAgain() {
        Scene.small(scene -> {
            scene.auditor.stop();
            Body broken = () -> CompletableFuture.failedFuture(ErrorCode.INVALID_CSV.because("The zstd data stops."));
            assertRefused(ErrorCode.INVALID_CSV, () -> replace(scene, "", broken));
            assertRefused(ErrorCode.INVALID_CSV, () -> replace(scene, "", broken));

            replace(scene, "", body(MENDED));

            assertThat(scene.rows()).containsExactly("k,1");
        });
    }

    @Test
    void brokenRetryWithoutADigestIsNotTakenForAnotherFile() {
        Scene.small(scene -> {
            scene.auditor.stop();
            replace(scene, "", body(MENDED));
            Body broken =
                    () -> CompletableFuture.failedFuture(ErrorCode.INVALID_REQUEST.because("A record is repeated."));

            assertRefused(ErrorCode.INVALID_REQUEST, () -> replace(scene, "", broken));
        });
    }

    @ParameterizedTest
    @CsvSource({"'',SCHEMA_MISMATCH", "base=0,CONFLICT"})
    void unreadableFileDoesNotGetTheRefusalOfASoundOne(String query, ErrorCode refusal) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,first");
            assertRefused(refusal, () -> replace(scene, query, body("id,b\nk,1\n")));

            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> replace(scene, query, body("")));
            assertRefused(refusal, () -> replace(scene, query, body("id,b\nk,1\n")));
        });
    }

    @Test
    void emptyFileIsNotBlamedForAnothersDuplicates() {
        Scene.small(scene -> {
            scene.auditor.stop();
            assertRefused(ErrorCode.DUPLICATE_KEY, () -> replace(scene, "", body("id,a\nk,1\nk,2\n")));
            scene.replace("", "id,a", "k,other");

            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> replace(scene, "", body("")));
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"INVALID_CSV", "DUPLICATE_KEY", "EMPTY_UPLOAD"})
    void noOtherRequestTakesTheKeyOfARefusedFile(ErrorCode fault) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,first");
            String file = switch (fault) {
                case INVALID_CSV -> RAGGED;
                case DUPLICATE_KEY -> "id,a\nk,1\nk,2\n";
                default -> "id,a\n";
            };
            assertRefused(fault, () -> replace(scene, "", body(file)));

            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> replace(scene, "", body(MENDED)));
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> replace(scene, "key=a", body(file)));
            assertRefused(
                    ErrorCode.IDEMPOTENCY_KEY_REUSED,
                    () -> scene.call(engine -> engine.tables().drop(TABLE, new Caller("", "nightly"))));

            assertRefused(fault, () -> replace(scene, "", body(file)));
            assertThat(scene.rows()).containsExactly("k,first");
        });
    }

    @Test
    void refusedPartIsNotSavedUnderItsKey() {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.call(engine -> engine.tables()
                    .create(TABLE, new Caller("", "create"), StoryKeys.PLAIN.ofNewTable("id"), List.of("id", "a")));
            long id = open(scene, "");
            assertRefused(ErrorCode.SCHEMA_MISMATCH, () -> put(scene, id, "part", "id,secret\nk,1\n"));

            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> put(scene, id, "part", MENDED));
            assertThat(put(scene, id, "correction", MENDED)).isOne();
            scene.call(engine -> engine.builder().parts().commitAndWait(TABLE, new Caller("", "commit"), id, 1));

            assertRefused(ErrorCode.SCHEMA_MISMATCH, () -> put(scene, id, "part", "id,secret\nk,1\n"));
            purge(scene);
            assertThatThrownBy(() -> put(scene, id, "part", "id,secret\nk,1\n"))
                    .hasMessageContaining("purge")
                    .hasMessageNotContaining("secret");
        });
    }

    @Test
    void partThatWasRefusedStaysSoOnceItsTableIsMade() {
        Scene.small(scene -> {
            scene.auditor.stop();
            long id = open(scene, "mode=merge&delete_column=gone");
            assertRefused(ErrorCode.UNKNOWN_COLUMN, () -> put(scene, id, "part", MENDED));
            scene.replace("", "id,a", "k,other");

            assertRefused(ErrorCode.UNKNOWN_COLUMN, () -> put(scene, id, "part", MENDED));
        });
    }

    private static void replace(Scene scene, String query, Body body) {
        scene.call(engine -> engine.builder()
                .uploads()
                .replace(TABLE, new Caller("", "nightly"), options(scene, query), body, Encoding.PLAIN));
    }

    private static long open(Scene scene, String query) {
        return scene.call(engine -> engine.builder().parts().open(TABLE, new Caller("", "open"), options(scene, query)))
                .upload();
    }

    private static long put(Scene scene, long id, String key, String text) {
        return put(scene, id, key, body(text));
    }

    private static long put(Scene scene, long id, String key, Body body) {
        return scene.call(
                engine -> engine.builder().parts().putPart(TABLE, new Caller("", key), id, 1, body, Encoding.PLAIN));
    }

    /** Sends each body under the same key. */
    private static Consumer<Body> sender(Scene scene, boolean isPart) {
        if (!isPart) {
            return body -> replace(scene, "", body);
        }
        long id = open(scene, "");
        return body -> put(scene, id, "part", body);
    }

    /** With a digest, whose verdict comes ten seconds after the text. */
    private static Body checkedLate(Scene scene, String text, Supplier<CompletableFuture<byte[]>> verdict) {
        Body body = ending(text, () -> scene.outside.timer(10_000).thenCompose(_ -> verdict.get()));
        return new Body() {
            @Override
            public CompletableFuture<byte[]> next() {
                return body.next();
            }

            @Override
            public boolean isChecked() {
                return true;
            }
        };
    }

    private static void purge(Scene scene) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
    }

    private static UploadOptions options(Scene scene, String query) {
        return scene.upload(TABLE, query, "id").options();
    }

    private static Body body(String text) {
        return Body.of(text.getBytes(UTF_8));
    }

    private static Body stalling(String start) {
        return ending(start, CompletableFuture::new);
    }

    private static Body ending(String start, Supplier<CompletableFuture<byte[]>> end) {
        Body body = body(start);
        return () -> body.next()
                .thenCompose(piece -> piece.length == 0 ? end.get() : CompletableFuture.completedFuture(piece));
    }
}
