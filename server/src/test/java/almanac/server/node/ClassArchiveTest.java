package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.server.copy.FreeMemory;
import java.io.IOException;
import java.io.InputStream;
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

    @Test
    void listOfLoadedClassesIsOnNoDisk() throws IOException {
        Files.writeString(folder.resolve("a.jar"), "one");

        Path list = Path.of(options("-XX:+UseZGC").getFirst().replace("-XX:DumpLoadedClassList=", ""));

        assertThat(list.startsWith(folder)).isFalse();
        assertThat(Files.getFileStore(list.getParent()).type()).isEqualTo("tmpfs");
    }

    @Test
    void nodeThatIsShortOfMemoryStartsNoSecondJvm() throws IOException {
        Files.writeString(
                Files.createDirectory(folder.resolve("proc")).resolve("meminfo"),
                "MemTotal: 850000 kB\nMemAvailable: 130000 kB\n");

        assertThatThrownBy(() -> ClassArchive.make(
                        folder.resolve("classes/a"), InputStream.nullInputStream(), new FreeMemory(folder)))
                .hasMessageContaining("too little memory");
        assertThat(folder.resolve("classes")).isEmptyDirectory();
    }

    private List<String> options(String collector) {
        return ClassArchive.options(
                folder.resolve("node"), folder.resolve("a.jar").toString(), List.of(collector));
    }
}
