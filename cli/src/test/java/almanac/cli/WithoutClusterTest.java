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
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup s3:exports/backups",
                "recover gs://exports/backups",
                "export acme/t -o s3://exports/t.csv",
                "upload acme/t first.csv s3://exports/second.csv",
                "cluster init --dir file:///prod 127.0.0.1=pointer,store,commit,build,serve"
            })
    void aUrlIsNotALocalPath(String command) throws Exception {
        assertThat(almanac.run(command).expect(Exit.USAGE).err()).contains("only a local path");
    }

    @ParameterizedTest
    @CsvSource({
        "JAVA_TOOL_OPTIONS, -Xloggc:gc.log -XX:+PrintVMOptions",
        "JAVA_TOOL_OPTIONS, -verbose:gc -XX:+UseG1GC",
        "JDK_JAVA_OPTIONS, -XX:+PrintGCDetails --show-version",
        "_JAVA_OPTIONS, -Xlog:gc -XX:+UseParallelGC",
        "ALMANAC_CLI_JAVA_OPTIONS, -Xlog:gc -XX:+UseG1GC"
    })
    void javasOptionsFromTheEnvironmentChangeNoOutput(String variable, String options) throws Exception {
        Installation.Result result =
                almanac.start(Map.of(variable, options), "--version").finish().expect(Exit.OK);

        assertThat(result.out()).startsWith("almanac ").hasLineCount(1);
        assertThat(result.err()).contains("[gc");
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
