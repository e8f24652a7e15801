package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Cbor;
import almanac.engine.protocol.UploadResult;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UploadRepliesTest {
    @Test
    void resultThatReleaseOneSavedClaimsNoCountOfThePreviousFile() {
        byte[] saved = Cbor.encode(Map.of("upload", 1, "version", 2, "rows", 501, "edits", Map.of("kept", 3)));

        assertThat(UploadReplies.result(Cbor.decode(saved, 0, UploadResult.class)))
                .containsEntry("rows", 501L)
                .doesNotContainKey("previous_rows");
    }
}
