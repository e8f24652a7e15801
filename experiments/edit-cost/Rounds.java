package almanac.server.pointer;

import almanac.engine.port.PointerStore.Swap;
import almanac.engine.port.PointerStore.Update;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** Rounds FOLDER WINDOWS: three pointer processes commit 460 entries of 8 swaps a second. Compile it against the server's tests. */
public class Rounds {
    public static void main(String[] arguments) throws Exception {
        try (PointerGroup group = new PointerGroup(Files.createTempDirectory(Path.of(arguments[0]), "rounds"), 3, Map.of());
                MemberProcesses members = new MemberProcesses(group, "-XX:+UseZGC", "-Xms512m", "-Xmx512m", "-XX:+AlwaysPreTouch", "-XX:-DoEscapeAnalysis")) {
            members.startAll();
            members.awaitReady();
            for (int window = Integer.parseInt(arguments[1]); window > 0; window--) {
                Map<String, long[]> before = sample(members);
                long[] nanos = new long[4600];
                List<CompletableFuture<?>> calls = new ArrayList<>();
                long start = System.nanoTime();
                for (int round = 0; round < nanos.length; round++) {
                    LockSupport.parkNanos(start + round * 2_174_000L - System.nanoTime());
                    List<Swap> swaps = ThreadLocalRandom.current().ints(8, 0, 10_000)
                            .mapToObj(key -> new Swap(List.of(), List.of(new Update("key" + key, new byte[80])))).toList();
                    int number = round;
                    long sent = System.nanoTime();
                    calls.add(group.store.swap(swaps).thenRun(() -> nanos[number] = System.nanoTime() - sent));
                }
                calls.forEach(CompletableFuture::join);
                Arrays.sort(nanos);
                double[] sums = new double[2];
                StringBuilder threads = new StringBuilder();
                sample(members).forEach((name, now) -> {
                    long[] old = before.getOrDefault(name, new long[2]);
                    double micros = Math.max(0, now[0] - old[0]) / 1e3 / nanos.length, wakings = Math.max(0, now[1] - old[1]) / (double) nanos.length;
                    sums[0] += micros;
                    sums[1] += wakings;
                    threads.append(micros < 5 ? "" : "%n  %s %.0f us, %.1f".formatted(name, micros, wakings));
                });
                System.out.printf("%.0f us and %.1f wakings a round; p50 %.2f ms, p99 %.2f%s%n", sums[0], sums[1],
                        nanos[nanos.length / 2] / 1e6, nanos[nanos.length * 99 / 100] / 1e6, window == 1 ? threads : "");
            }
        }
        System.exit(0);
    }

    /** Each thread's CPU time and voluntary switches, but for the compilers. */
    static Map<String, long[]> sample(MemberProcesses members) {
        Map<String, long[]> found = new TreeMap<>();
        for (int member = 0; member < 3; member++) {
            for (java.io.File task : new java.io.File("/proc/" + members.process(member).pid() + "/task").listFiles()) {
                try {
                    String name = Files.readString(task.toPath().resolve("comm")).strip();
                    long nanos = Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]);
                    String switches = Files.readString(task.toPath().resolve("status")).split("\nvoluntary_ctxt_switches:")[1].strip().split("\n")[0];
                    if (!name.contains("Compiler")) {
                        found.put("p" + member + " " + name + " " + task.getName(), new long[] {nanos, Long.parseLong(switches)});
                    }
                } catch (java.io.IOException _) {
                    // The thread has ended.
                }
            }
        }
        return found;
    }
}
