package almanac.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What Linux says of this process, from memory. Elsewhere each figure is 0. */
final class ProcessFigures {
    private ProcessFigures() {}

    /** Mapped files are included. */
    static long residentBytes() {
        return read("status", "VmRSS:") << 10;
    }

    /** Resident memory that no file backs. Linux counts a ZGC heap apart, as shared. */
    static long anonymousBytes() {
        return read("status", "RssAnon:") << 10;
    }

    /** What it has sent to disks, or left in the page cache to be sent. A RAM disk doesn't count. */
    static long writtenBytes() {
        return read("io", "write_bytes:");
    }

    private static long read(String file, String label) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self", file))) {
            return lines.filter(line -> line.startsWith(label))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            return 0;
        }
    }
}
