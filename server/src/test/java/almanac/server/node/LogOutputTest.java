package almanac.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogOutputTest {
    @Test
    void lineIsOutWhenItsWriteReturns() {
        ByteArrayOutputStream target = new ByteArrayOutputStream();

        new PrintStream(new LogOutput(target, Duration.ofMinutes(1)), true, UTF_8).println("one");

        assertThat(target.toString(UTF_8)).isEqualToIgnoringNewLines("one");
    }

    @Test
    void logThatHangsStopsNoWriterAndSaysWhatItLeftOut() {
        CompletableFuture<Void> mended = new CompletableFuture<>();
        CompletableFuture<String> all = new CompletableFuture<>();
        ByteArrayOutputStream target = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int from, int length) {
                mended.join();
                super.write(bytes, from, length);
                if (new String(bytes, from, length, UTF_8).contains("left out")) {
                    all.complete(toString(UTF_8));
                }
            }
        };
        PrintStream log = new PrintStream(new LogOutput(target, Duration.ofMillis(10)), true, UTF_8);

        for (int line = 0; line < 4000; line++) {
            log.println(line + " " + "x".repeat(1000));
        }
        mended.complete(null);

        assertThat(all.join())
                .startsWith("0 x")
                .contains("\n1000 x")
                .hasSizeLessThan(LogOutput.MOST_WAITING_BYTES + 2000)
                .endsWith("bytes of this log were left out while it could not be written." + System.lineSeparator());
    }
}
