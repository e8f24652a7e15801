package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownFileTest {
    @Test
    void aReplaceThatCannotAskForTheLastFileLeavesItsKeysOutcomeOpen() throws IOException {
        Csv large = Csv.of("k\n" + "a".repeat((int) KnownFile.LEAST_BYTES));
        UploadOptions retry = UploadOptions.DEFAULT.base(1).idempotencyKey("night");
        try (Socket deaf = new Socket()) {
            deaf.bind(new InetSocketAddress("127.0.0.1", 0));
            Table table = Almanac.connect(
                            List.of(URI.create("http://127.0.0.1:" + deaf.getLocalPort())),
                            "secret",
                            ClientOptions.DEFAULT.withDeadline(Duration.ofMillis(100)))
                    .table("acme/t");
            assertThatThrownBy(() -> table.replace(large, retry))
                    .isInstanceOfSatisfying(
                            OutcomeUnknownException.class,
                            unknown -> assertThat(unknown.idempotencyKey()).isEqualTo("night"));
        }
    }
}
