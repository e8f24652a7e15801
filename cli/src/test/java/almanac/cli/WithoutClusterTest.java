package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.terminal.Exit;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WithoutClusterTest {
    private Installation almanac;

    @BeforeEach
    void install(@TempDir Path home) throws IOException {
        almanac = Installation.in(home);
    }

    @ParameterizedTest
    @ValueSource(strings = {"upload acme/t ''", "tenant create acme --dir="})
    void anEmptyPathIsNotTheCurrentFolder(String command) throws Exception {
        assertThat(almanac.run(command).expect(Exit.USAGE).err()).contains("the path is empty");
    }

    @Test
    void javasWarningsStayOutOfTheOutput() throws Exception {
        Installation.Result result = almanac.start(Map.of("ALMANAC_CLI_JAVA_OPTIONS", "-Xlog:jni+cds"), "--version")
                .finish();

        assertThat(result.out()).startsWith("almanac ").hasLineCount(1);
        assertThat(result.err()).contains("[warning]");
    }

    @Test
    void aRetryThatFindsNoClusterLeavesItsKeysOutcomeOpen() throws Exception {
        almanac.run("delete acme/t a").expect(Exit.UNAVAILABLE);
        assertOpen("delete acme/t a");
    }

    @Test
    void aRetryThatCannotCompareAnExportLeavesItsKeysOutcomeOpen() throws Exception {
        almanac.write("t.v1.csv", "k,v\na,1\n");
        almanac.write("token", "secret");
        try (Socket deaf = new Socket()) {
            deaf.bind(new InetSocketAddress("127.0.0.1", 0));
            assertOpen("upload acme/t t.v1.csv --timeout 1 --token-file token --url http://127.0.0.1:"
                    + deaf.getLocalPort());
        }
    }

    private void assertOpen(String command) throws Exception {
        assertThat(almanac.run(command + " --idempotency-key night")
                        .expect(Exit.OUTCOME_UNKNOWN)
                        .err())
                .contains("again with --idempotency-key night")
                .doesNotContain("Nothing was");
    }
}
