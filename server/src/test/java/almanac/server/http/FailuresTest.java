package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.format.bytes.CorruptFileException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class FailuresTest {
    @Test
    void fileThatFailsItsOwnChecksumIsNoInternalError() {
        Throwable failure = new CompletionException(new CorruptFileException("it fails its checksum"));

        assertThat(Failures.problemOf(failure).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
