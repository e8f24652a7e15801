package almanac.bench;

import almanac.server.config.ClusterConfig;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;

/**
 * Times builds of the client in turns of 100 ms, on the tables that {@code bench enrich --cluster FILE --seed 1} has left. It counts only
 * the enriching thread. A side is "hollow", or a folder of classes that goes in front of the class path.
 *
 * <pre>java -cp BENCH:. almanac.bench.EventTurns CLUSTER_JSON zipf|even ROUNDS SIDE...</pre>
 */
public class EventTurns {
    public static void main(String[] a) throws Exception {
        if (a[2].equals("work")) {
            work(a);
            return;
        }
        int rounds = Integer.parseInt(a[2]), warm = 15;
        List<Process> sides = new ArrayList<>();
        for (int side = 3; side < a.length; side++) {
            List<String> command = new ArrayList<>(List.of("java", "-XX:+UseG1GC", "-Xms1g", "-Xmx1500m", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
            if (side == a.length - 1 && System.getProperty("last") != null) command.addAll(List.of(System.getProperty("last").split(" ")));
            command.addAll(List.of("-cp", a[side] + ":" + System.getProperty("java.class.path"), EventTurns.class.getName(), a[0], a[1], "work", a[side]));
            sides.add(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start());
        }
        double[][] nanos = new double[sides.size()][rounds];
        for (int round = -warm; round < rounds; round++)
            for (int side = 0; side < sides.size(); side++) {
                sides.get(side).outputWriter().append("\n").flush();
                String line;
                do line = sides.get(side).inputReader().readLine(); while (!line.startsWith("="));
                nanos[side][Math.max(0, round)] = Double.parseDouble(line.substring(1));
            }
        for (int side = 0; side < sides.size(); side++) {
            double[] ratios = new double[rounds];
            for (int round = 0; round < rounds; round++) ratios[round] = nanos[0][round] / nanos[side][round];
            Arrays.sort(ratios);
            System.out.printf("%s: %.0f ns an event, %.2f times the first's rate (quartiles %.2f and %.2f)%n", a[side + 3],
                    Arrays.stream(nanos[side]).sorted().toArray()[rounds / 2], ratios[rounds / 2], ratios[rounds / 4], ratios[3 * rounds / 4]);
            sides.get(side).outputWriter().close();
            sides.get(side).waitFor();
        }
    }

    static void work(String[] a) throws Exception {
        EventTables tables = new EventTables(3000, 1);
        EventStage stage = a[3].equals("hollow") ? new HollowStage(tables) : new EnricherStage(EventWorker.connect(ClusterConfig.read(Path.of(a[0]))), tables);
        var events = tables.events(400_000, a[1].equals("zipf"));
        System.gc();
        var clock = ManagementFactory.getThreadMXBean();
        for (int batch = 0; System.in.read() >= 0; ) {
            long start = clock.getCurrentThreadCpuTime(), done = 0;
            for (; clock.getCurrentThreadCpuTime() - start < 100_000_000; batch++, done += 1000)
                stage.enrich(events.subList(batch % 400 * 1000, batch % 400 * 1000 + 1000), wrong -> { throw new Error(wrong); });
            System.out.println("=" + (clock.getCurrentThreadCpuTime() - start) / (double) done);
        }
        System.exit(0);
    }
}
