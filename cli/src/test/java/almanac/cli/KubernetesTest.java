package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs what each pod of deploy/kubernetes does before it starts its node. */
class KubernetesTest {
    private static final Pattern UNPACKING =
            Pattern.compile("args:\n +- \\|\n(.*?) +exec almanac node", Pattern.DOTALL);
    private static final List<String> SECRETS = List.of("admin.token", "cluster.secret");
    private static final List<String> ROTATING = List.of("admin.token.rotating", "cluster.secret.rotating");

    @Test
    void podThatRestartsKeepsRotatedSecretsAndTakesNewSettings(@TempDir Path home) throws Exception {
        List<String> scripts = UNPACKING
                .matcher(Files.readString(Path.of("../deploy/kubernetes/nodes.yaml")))
                .results()
                .map(found -> found.group(1).replace(" /data", " data").replace(" /secret/", " "))
                .toList();
        assertThat(scripts).hasSize(3);

        for (String script : scripts) {
            Path pod = Files.createTempDirectory(home, "pod");
            start(pod, "first", script);
            for (String secret : SECRETS) {
                assertThat(pod.resolve("data/prod/" + secret)).hasContent("first");
                Files.writeString(pod.resolve("data/prod/" + secret), "rotated");
            }

            for (String file : ROTATING) {
                Files.writeString(pod.resolve("data/prod/" + file), "rotated");
            }

            start(pod, "second", script);

            assertThat(Stream.concat(SECRETS.stream(), ROTATING.stream()))
                    .allSatisfy(secret ->
                            assertThat(pod.resolve("data/prod/" + secret)).hasContent("rotated"));
            assertThat(pod.resolve("data/prod/cluster.json")).hasContent("second");
        }
    }

    /** Each file of the Secret has that content. */
    private static void start(Path pod, String content, String script) throws Exception {
        String pack =
                "mkdir -p prod; echo %s | tee prod/{admin.token,cluster.secret}{,.rotating} prod/cluster.json; tar -czf prod.tgz -C prod .\n"
                        .formatted(content);
        Process shell = new ProcessBuilder("bash", "-ec", pack + script)
                .directory(pod.toFile())
                .redirectErrorStream(true)
                .start();
        List<String> output = shell.inputReader().lines().toList();
        assertThat(shell.waitFor()).as("%s", output).isZero();
    }
}
