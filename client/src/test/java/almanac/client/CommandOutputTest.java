package almanac.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class CommandOutputTest {
    @Test
    void hasWhatTheCommandsChildrenWriteAfterItHasExited() throws IOException {
        ProcessBuilder command = new ProcessBuilder(
                "sh",
                "-c",
                "echo k; (while kill -0 $$ 2>/dev/null; do sleep 0.05; done;"
                        + " for row in a b c; do sleep 0.1; echo $row; done) &");

        // A retry runs it again.
        for (int attempt = 0; attempt < 2; attempt++) {
            try (InputStream output = new CommandOutput(command)) {
                assertThat(new String(output.readAllBytes(), UTF_8)).isEqualTo("k\na\nb\nc\n");
            }
        }
    }
}
