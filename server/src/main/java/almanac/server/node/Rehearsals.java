package almanac.server.node;

import almanac.engine.Engine;
import almanac.engine.cluster.Call;
import almanac.engine.core.Cbor;
import almanac.engine.port.RowParser;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.rebase.MadeUpRebase;
import almanac.format.rows.RowFile;
import almanac.readers.parse.ParallelRowParser;
import almanac.server.disk.Threads;
import almanac.server.store.Frames;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Does after a node's start, on cores that nobody needs, what its first upload would otherwise wait for: loading classes, linking a rebase, and
 * compiling the loops over rows. See journal/main-job-cold.md.
 */
final class Rehearsals {
    private static final int LEAST_IDLE_CORES = 8;
    private static final long LEAST_HEAP_BYTES = 4L << 30;
    private static final long LOOK_MILLIS = 200;
    private static final int MOST_LOOKS = 100;
    private static final int ROUNDS = 3;
    private static final Pattern OF_UPLOADS =
            Pattern.compile("almanac/(format|engine|readers/(csv|parse)|server/(copy|store|http))/[\\w/$]+\\.class");

    private interface Step {
        void run() throws IOException, ClassNotFoundException;
    }

    private Rehearsals() {}

    /**
     * The zstd library links all its native calls at the first, which takes a quarter of a second. That would otherwise fall to the node's
     * first difference, and edits wait for a committer and a store node to read that. So this waits for no idle core.
     */
    static void linkZstd() {
        inBackground(() -> {
            byte[] packed = Frames.compress(new byte[Frames.BLOCK_BYTES]);
            int start = Frames.prefixBytes(packed);
            var _ = Frames.read(Arrays.copyOf(packed, start))
                    .range(Arrays.copyOfRange(packed, start, packed.length), 0, 1);
        });
    }

    /** @param spansHosts whether the cluster does. Otherwise all its nodes would take the idle cores at once */
    static void start(Engine engine, @Nullable RowParser parser, boolean spansHosts) {
        if (Runtime.getRuntime().maxMemory() < (spansHosts ? LEAST_HEAP_BYTES / 2 : LEAST_HEAP_BYTES)) {
            return;
        }
        int cores = Runtime.getRuntime().availableProcessors();
        inBackground(() -> {
            if (awaitIdle(spansHosts ? Math.clamp(cores / 2, 1, LEAST_IDLE_CORES) : LEAST_IDLE_CORES, cores)) {
                if (parser != null) {
                    inBackground(() -> {
                        for (int round = 0; round < ROUNDS; round++) {
                            MadeUpRows.SHAPES.forEach(shape -> MadeUpRows.pack(parser, shape));
                        }
                    });
                }
                load(classNames());
                for (int round = 0; engine.committer() != null && round < ROUNDS; round++) {
                    engine.run(() -> MadeUpRebase.run(engine.node())).join();
                }
            }
        });
    }

    private static void inBackground(Step step) {
        Threads.yielding("rehearsal")
                .newThread(() -> {
                    try {
                        step.run();
                    } catch (IOException | ClassNotFoundException | RuntimeException e) {
                        LoggerFactory.getLogger(Rehearsals.class)
                                .info("The first upload may be slower: {}", e.toString());
                    }
                })
                .start();
    }

    private static void load(List<String> names) throws ClassNotFoundException {
        MessageTypes messages = new MessageTypes();
        for (String name : names) {
            Class<?> type = Class.forName(name, /* initialize= */ false, Rehearsals.class.getClassLoader());
            // That verifies it, and runs none of its code.
            var _ = type.getDeclaredConstructors();
            if (type.isRecord()
                    && Stream.of(Call.class, Operation.class, Outcome.class)
                            .anyMatch(sent -> sent.isAssignableFrom(type))) {
                messages.prepare(type);
            }
        }
    }

    private static List<String> classNames() throws IOException {
        List<String> names = new ArrayList<>();
        for (Class<?> ofJar : List.of(RowFile.class, Cbor.class, ParallelRowParser.class, Rehearsals.class)) {
            try (ZipFile jar = new ZipFile(new File(URI.create(
                    ofJar.getProtectionDomain().getCodeSource().getLocation().toString())))) {
                jar.stream()
                        .map(ZipEntry::getName)
                        .filter(OF_UPLOADS.asMatchPredicate())
                        .forEach(file -> names.add(
                                file.substring(0, file.lastIndexOf('.')).replace('/', '.')));
            }
        }
        return names;
    }

    private static boolean awaitIdle(int wanted, int cores) {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        // Each figure is of the time since the last.
        var _ = system.getCpuLoad();
        for (int look = 0; look < MOST_LOOKS; look++) {
            LockSupport.parkNanos(LOOK_MILLIS * 1_000_000);
            if (Math.min(1, 1 - system.getCpuLoad()) * cores >= wanted) {
                return true;
            }
        }
        return false;
    }
}
