package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.Cbor;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.Edit;
import almanac.reference.Xxh3Twins;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Another request under a used idempotency key is refused, even if it was made to have the first one's checksum. */
class CraftedRequestsTest {
    /** As a request is laid out when it is hashed. */
    private record Content(String kind, Object value) {}

    @Test
    void editWithTheSameXxh3IsAnotherRequest() {
        Scene.small(scene -> {
            scene.replace("", "id,a", "k,first");
            scene.auditor.stop();
            int padding = IntStream.range(0, Xxh3Twins.BYTES)
                    .filter(bytes -> Cbor.fingerprint(new Content("edit", put(bytes, Xxh3Twins.FIRST)))
                            == Cbor.fingerprint(new Content("edit", put(bytes, Xxh3Twins.SECOND))))
                    .findFirst()
                    .orElseThrow();
            long version = edit(scene, put(padding, Xxh3Twins.FIRST));

            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> edit(scene, put(padding, Xxh3Twins.SECOND)));

            assertThat(edit(scene, put(padding, Xxh3Twins.FIRST))).isEqualTo(version);
        });
    }

    @Test
    void partWithTheSameCrcIsAnotherRequest() {
        Scene.small(scene -> {
            Ask ask = scene.upload(TABLE, "", "id,a");
            long id = scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                    .upload();
            putPart(scene, id, "hwpvcnxfu");

            assertRefused(ErrorCode.IDEMPOTENCY_KEY_REUSED, () -> putPart(scene, id, "uxrhrvmwn"));

            assertThat(putPart(scene, id, "hwpvcnxfu")).isOne();
        });
    }

    private static List<Edit> put(int padding, String text) {
        return List.of(Edit.of(Edit.Op.PUT, "k", Map.of("a", "x".repeat(padding) + text + "x".repeat(100))));
    }

    private static long edit(Scene scene, List<Edit> edits) {
        return scene.call(engine -> Scene.edit(engine, TABLE, new Caller("", "edit"), edits))
                .version();
    }

    private static long putPart(Scene scene, long upload, String value) {
        Csv part = new Csv(List.of("id", "a"), List.of(Map.of("id", "k", "a", value)), false);
        return scene.call(engine -> engine.builder()
                .parts()
                .putPart(TABLE, new Caller("", "part"), upload, 1, part.body(scene.outside, 0, false), Encoding.PLAIN));
    }
}
