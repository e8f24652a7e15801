package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {

    @TempDir
    Path folder;

    @Test
    void archiveIsUsedOnlyIfItIsWholeAndFitsTheBuildAndTheCollector() throws IOException {
        Path jar = Files.writeString(folder.resolve("a.jar"), "one");
        Path destination = Path.of(options("-XX:+UseZGC").getLast().split("=", 2)[1]);
        Path draft = Files.createDirectories(destination.getParent()).resolve("draft");
        Path archive = ClassArchive.publish(Files.writeString(draft, "classes"), destination);
        String uses = "-XX:SharedArchiveFile=" + archive;

        assertThat(options("-XX:+UseZGC")).containsExactly(uses);
        assertThat(options("-XX:+UseSerialGC")).isNotEmpty().doesNotContain(uses);
        Files.writeString(archive, "clashes");
        assertThat(options("-XX:+UseZGC")).isNotEmpty().doesNotContain(uses);
        Files.writeString(archive, "classes");
        Files.writeString(jar, "another");
        assertThat(options("-XX:+UseZGC")).isNotEmpty().doesNotContain(uses);
    }

    private List<String> options(String collector) {
        return ClassArchive.options(
                folder.resolve("node"), folder.resolve("a.jar").toString(), List.of(collector));
    }
}
