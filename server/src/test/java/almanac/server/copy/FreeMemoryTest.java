package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreeMemoryTest {
    @TempDir
    Path root;

    @BeforeEach
    void describeHost() throws IOException {
        write("proc/meminfo", "MemTotal:       100 kB\nMemFree:  1 kB\nMemAvailable:   50 kB\n");
    }

    @Test
    void withoutALimitItIsTheHosts() throws IOException {
        write("proc/self/cgroup", "0::/\n");
        write("sys/fs/cgroup/memory.max", "max\n");
        assertThat(new FreeMemory(root).read().bytes()).isEqualTo(50 << 10);
        assertThat(new FreeMemory(Path.of("/")).read().bytes()).isPositive();
    }

    @Test
    void limitOfAnOuterGroupCounts() throws IOException {
        write("proc/self/cgroup", "0::/pod/node\n");
        write("sys/fs/cgroup/pod/node/memory.max", "max\n");
        write("sys/fs/cgroup/pod/memory.max", "1000\n");
        write("sys/fs/cgroup/pod/memory.current", "900\n");
        write("sys/fs/cgroup/pod/memory.stat", "file 600\nfile_dirty 100\ninactive_file 300\nactive_file 200\n");
        assertThat(new FreeMemory(root).read().bytes()).isEqualTo(600);
    }

    @Test
    void limitAboveWhichThreadsAreSlowedCountsToo() throws IOException {
        write("proc/self/cgroup", "0::/\n");
        write("sys/fs/cgroup/memory.max", "max\n");
        write("sys/fs/cgroup/memory.high", "1000\n");
        write("sys/fs/cgroup/memory.current", "900\n");
        write("sys/fs/cgroup/memory.stat", "file_dirty 0\ninactive_file 0\nactive_file 0\n");
        assertThat(new FreeMemory(root).read().bytes()).isEqualTo(100);
    }

    @Test
    void containerOfTheFirstVersionFindsItsGroupAtTheMount() throws IOException {
        write("proc/self/cgroup", "5:cpu:/\n4:memory:/docker/abc\n0::/\n");
        write("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000\n");
        write("sys/fs/cgroup/memory/memory.usage_in_bytes", "1000\n");
        write(
                "sys/fs/cgroup/memory/memory.stat",
                "active_file 1\ntotal_dirty 7\ntotal_inactive_file 30\ntotal_active_file 20\n");
        assertThat(new FreeMemory(root).read()).isEqualTo(new FreeMemory.Figures(50, 7));
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), text);
    }
}
