package almanac.server.copy;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import almanac.server.disk.Libc;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Readies the process itself for scarce memory. Neither step is undone. See journal/more-than-memory.md. */
final class OwnMemory {
    /** A private mapping of a library or of an archive of classes: its start, its end, and whether it can be written and run. */
    private static final Pattern PROGRAM =
            Pattern.compile("(\\w+)-(\\w+) r(.)(.)p .*\\.(so[.\\d]*|jsa|aot)( \\(deleted\\))?");

    private static final int READ = 1;
    private static final int WRITE = 2;
    private static final int RUN = 4;
    private static final int LAZILY = 1;
    private static final int TRIM_THRESHOLD = -1;
    private static final int MAPPING_THRESHOLD = -3;
    private static final int KEPT_BYTES = 512 << 10;

    private static final AtomicBoolean PREPARED = new AtomicBoolean();

    private OwnMemory() {}

    /** Only the first call does anything. */
    static void prepare() throws IOException {
        if (!PREPARED.getAndSet(true)) {
            holdProgram();
            keepLittleOfWhatIsFreed();
        }
    }

    /**
     * Puts private copies in the place of the pages of the JVM and of its libraries. Linux would evict those that run seldom, and the next
     * thread to need one would wait for the disk: an event loop, or all threads at a safepoint. A system that forbids it changes nothing.
     */
    @SuppressWarnings("restricted")
    private static void holdProgram() throws IOException {
        List<String> mappings = mappingsOfProgram();
        // A library that is being loaded changes its mappings. This waits for that to end, so what is listed twice has
        // settled.
        Libc.call(Libc.returningLong("dlopen", JAVA_LONG, JAVA_INT), 0L, LAZILY);
        mappings.retainAll(mappingsOfProgram());
        MethodHandle protect = Libc.function("mprotect", JAVA_LONG, JAVA_LONG, JAVA_INT);
        mappings.stream().flatMap(line -> PROGRAM.matcher(line).results()).forEach(mapping -> {
            long start = Long.parseUnsignedLong(mapping.group(1), 16);
            long bytes = Long.parseUnsignedLong(mapping.group(2), 16) - start;
            int rights = READ
                    | (mapping.group(3).equals("w") ? WRITE : 0)
                    | (mapping.group(4).equals("x") ? RUN : 0);
            if (Libc.call(protect, start, bytes, rights | WRITE) == 0) {
                Advice.POPULATE_TO_WRITE.give(MemorySegment.ofAddress(start).reinterpret(bytes));
                Libc.call(protect, start, bytes, rights);
            }
        });
    }

    /** Once glibc has freed a large block, it keeps twice as much in each of its arenas, and a thread may have one of its own. */
    private static void keepLittleOfWhatIsFreed() {
        MethodHandle set = Libc.function("mallopt", JAVA_INT, JAVA_INT);
        Libc.call(set, TRIM_THRESHOLD, KEPT_BYTES);
        Libc.call(set, MAPPING_THRESHOLD, KEPT_BYTES);
    }

    private static List<String> mappingsOfProgram() throws IOException {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/maps"), ISO_8859_1)) {
            return lines.filter(PROGRAM.asMatchPredicate()).collect(Collectors.toCollection(ArrayList::new));
        }
    }
}
