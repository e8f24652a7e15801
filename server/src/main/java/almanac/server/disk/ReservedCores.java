package almanac.server.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Works out which cores bulk work leaves to everything else: none on a machine that does nothing else, and at most half. It
 * goes by the time that threads of normal priority have had in any process, so the nodes of a machine agree without knowing
 * of each other. One thread at a time.
 */
final class ReservedCores {
    /** For each core's worth of that time. A quarter as much again is spent in the kernel, and a queue is short only on a core that is half idle. */
    private static final double CORES_PER_BUSY_CORE = 2.5;

    /** What is left of a peak at the next look. */
    private static final double DECAY = 0.7;

    /** Of a line of /proc/stat, up to the time that the host took. Those that follow are counted in earlier ones too. */
    private static final int TIME_COLUMNS = 8;

    private record Ticks(long normal, long all) {}

    private final Path root;
    private final Map<Integer, Ticks> before = new HashMap<>();
    private final Map<Integer, Integer> firstSiblings = new HashMap<>();
    private double busyCores;

    ReservedCores(Path root) {
        this.root = root;
    }

    /** With hardly any cores, work that gave way would starve. */
    static boolean canSpareAny(int cores) {
        return cores > 2;
    }

    /** The cores for bulk work, as of the time since the last call. */
    List<Integer> othersAmong(List<Integer> allowed) throws IOException {
        busyCores = Math.max(measure(allowed), DECAY * busyCores);
        long reserved = canSpareAny(allowed.size())
                ? Math.min(allowed.size() / 2, Math.round(CORES_PER_BUSY_CORE * busyCores))
                : 0;
        // Two hardware threads of one core slow each other, so they go to the same side.
        return allowed.stream()
                .sorted(Comparator.comparing(core -> firstSiblings.computeIfAbsent(core, this::readFirstSibling)))
                .skip(reserved)
                .toList();
    }

    private double measure(List<Integer> allowed) throws IOException {
        double busy = 0;
        try (BufferedReader lines = Files.newBufferedReader(root.resolve("proc/stat"), US_ASCII)) {
            // The first line has the sums.
            var _ = lines.readLine();
            for (String line; (line = lines.readLine()) != null && line.startsWith("cpu"); ) {
                String[] words = line.split(" ");
                int core = Integer.parseInt(words[0].substring("cpu".length()));
                long all = 0;
                for (int column = 1; column <= TIME_COLUMNS; column++) {
                    all += Long.parseLong(words[column]);
                }
                Ticks now = new Ticks(Long.parseLong(words[1]), all);
                Ticks then = before.put(core, now);
                if (then != null && now.all() > then.all() && allowed.contains(core)) {
                    busy += (double) (now.normal() - then.normal()) / (now.all() - then.all());
                }
            }
        }
        return busy;
    }

    private int readFirstSibling(int core) {
        Path siblings = root.resolve("sys/devices/system/cpu/cpu" + core + "/topology/thread_siblings_list");
        try {
            return Integer.parseInt(Files.readString(siblings).split("\\D", 2)[0]);
        } catch (IOException | NumberFormatException _) {
            return core;
        }
    }
}
