package almanac.server.copy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What this process could have for files: memory that is free or only caches some, within the limit of each of its cgroups. */
public final class FreeMemory {
    /** @param unwrittenBytes of those, what a limited group has yet to write to a disk */
    public record Figures(long bytes, long unwrittenBytes) {}

    private record Names(String mount, String limit, String usage, String statPrefix, String dirty) {}

    private record Group(Path folder, Names names) {}

    private static final Names VERSION_1 = new Names(
            "sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_", "total_dirty ");
    private static final Names VERSION_2 =
            new Names("sys/fs/cgroup", "memory.max", "memory.current", "", "file_dirty ");

    private final Path root;
    private final List<Group> groups = new ArrayList<>();

    /** A container sees its own group at the mount, and may see none of the folders that its path names. */
    public FreeMemory(Path root) throws IOException {
        this.root = root;
        Path own = root.resolve("proc/self/cgroup");
        for (String line : Files.exists(own) ? Files.readAllLines(own) : List.<String>of()) {
            String[] fields = line.split(":", 3);
            if (fields[1].isEmpty() || fields[1].equals("memory")) {
                Names names = fields[1].isEmpty() ? VERSION_2 : VERSION_1;
                Path mount = root.resolve(names.mount());
                for (Path folder = Path.of(mount + fields[2]).normalize();
                        folder != null && folder.startsWith(mount);
                        folder = folder.getParent()) {
                    if (Files.exists(folder.resolve(names.limit())) && Files.exists(folder.resolve("memory.stat"))) {
                        groups.add(new Group(folder, names));
                    }
                }
            }
        }
    }

    public Figures read() throws IOException {
        long unwritten = 0;
        List<String> host = Files.readAllLines(root.resolve("proc/meminfo"));
        long free = figure(host, "MemAvailable:") << 10;
        for (Group group : groups) {
            Names names = group.names();
            long limit = number(group.folder().resolve(names.limit()));
            // Above this one the kernel kills nothing, but makes the group's threads sleep.
            Path high = group.folder().resolve("memory.high");
            if (Files.exists(high)) {
                limit = Math.min(limit, number(high));
            }
            if (limit < figure(host, "MemTotal:") << 10) {
                List<String> stat = Files.readAllLines(group.folder().resolve("memory.stat"));
                long cached = figure(stat, names.statPrefix() + "active_file ")
                        + figure(stat, names.statPrefix() + "inactive_file ");
                free = Math.min(free, limit - number(group.folder().resolve(names.usage())) + cached);
                unwritten = Math.max(unwritten, figure(stat, names.dirty()));
            }
        }
        return new Figures(free, unwritten);
    }

    private static long number(Path file) throws IOException {
        String text = Files.readAllLines(file).getFirst();
        return text.equals("max") ? Long.MAX_VALUE : Long.parseLong(text);
    }

    private static long figure(List<String> lines, String name) throws IOException {
        return lines.stream()
                .filter(line -> line.startsWith(name))
                .map(line -> Long.valueOf(line.split(" +", 3)[1]))
                .findFirst()
                .orElseThrow(() -> new IOException("the system doesn't tell " + name));
    }
}
