package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.admit.Budget;
import almanac.engine.admit.NodeLimit;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Sha256;
import almanac.engine.port.Body;
import almanac.engine.protocol.Edit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What one node has no memory for, a larger one may save under the same key. */
class SmallNodesTest {
    private static final Edit WIDE = Edit.of(Edit.Op.PUT, "k0", Map.of("a", "x".repeat(1_000_000)));

    @Test
    void committerRefusesWhatItCannotHoldOnlyAsTheOutcomeOfItsKey() {
        Scene.small(scene -> {
            FairnessTest.makeTables(scene);
            List<Edit> huge = Collections.nCopies(127, WIDE);
            Ask saved = scene.edit(TABLE, Edit.Op.PUT, "k0", "a=2");
            scene.send(saved);
            Caller refused = new Caller("", "refused");
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> edit(scene, saved.caller, huge));
            assertRefused(ErrorCode.TOO_LARGE, () -> edit(scene, refused, huge));
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> edit(scene, refused, List.of(WIDE)));
        });
    }

    @Test
    void builderRefusesWhatItCannotHoldAsTheOutcomeOfItsKey() {
        Scene.small(scene -> {
            Ask ask = scene.upload(TABLE, "", Scene.file(1, "1"));
            assertRefused(ErrorCode.TOO_LARGE, () -> replace(scene, ask, true, tooWide(scene)));
            // A builder that could hold it repeats the refusal.
            assertRefused(ErrorCode.TOO_LARGE, () -> scene.send(ask));
            Ask keyless = scene.upload(TABLE, "", Scene.file(1, "2"));
            assertRefused(ErrorCode.TOO_LARGE, () -> replace(scene, keyless, false, tooWide(scene)));
        });
    }

    @Test
    void builderDoesNotRefuseWhatMayBeTheFileThatItsKeySaved() {
        Scene.small(scene -> {
            Ask ask = scene.upload(TABLE, "", Scene.file(1, "1"));
            scene.send(ask);
            assertLeftOpen(() -> replace(scene, ask, true, tooWide(scene)));
        });
    }

    @Test
    void largerNodeKnowsTheRequestThatASmallOneCouldNotRead() {
        Scene.small(scene -> {
            FairnessTest.makeTables(scene);
            Caller first = new Caller("", "unread").sentAs(Sha256.of("the batch"));
            Caller other = new Caller("", "unread").sentAs(Sha256.of("another batch"));
            AlmanacException limit = NodeLimit.exceeded(1, "Split it.");
            AlmanacException refusal = scene.call(engine -> engine.tables().refuseUnread(TABLE, first, limit));
            assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_LARGE);

            assertRefused(ErrorCode.TOO_LARGE, () -> edit(scene, first, List.of(WIDE)));
            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> edit(scene, other, List.of(WIDE)));
        });
    }

    private static Body tooWide(Scene scene) {
        return () -> {
            new Budget(scene.outside, "small", 1 << 20).charge("acme", 2 << 20);
            return CompletableFuture.completedFuture(new byte[0]);
        };
    }

    private static void assertLeftOpen(Runnable write) {
        assertThatThrownBy(write::run)
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NODE_TOO_SMALL));
    }

    private static void edit(Scene scene, Caller caller, List<Edit> edits) {
        scene.call(engine -> Scene.edit(engine, TABLE, caller, edits));
    }

    private static void replace(Scene scene, Ask ask, boolean isKeyOwn, Body body) {
        Caller caller = new Caller(ask.caller.token(), ask.caller.idempotencyKey(), isKeyOwn);
        scene.call(engine -> engine.builder().uploads().replace(TABLE, caller, ask.options(), body, Encoding.PLAIN));
    }
}
