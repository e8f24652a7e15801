package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFolderTest {
    @TempDir
    Path folder;

    @Test
    void pidFileThatCannotBeWrittenOverIsReplaced() throws IOException {
        Path pid = Files.createSymbolicLink(folder.resolve("pid"), Path.of("/dev/full"));

        try (Closeable _ = new NodeFolder(folder).claim()) {
            assertThat(pid).hasContent(Long.toString(ProcessHandle.current().pid()));
        }
    }

    @Test
    void onlyALogThatCannotBeReadIsSetAside() throws IOException {
        NodeFolder node = new NodeFolder(folder);
        Files.createDirectory(node.log());
        assertThat(node.prepareLog()).doesNotExist();

        Files.writeString(node.log(), "kept");
        assertThat(node.prepareLog()).hasContent("kept");
    }
}
