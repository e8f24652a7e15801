package almanac.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.bench.EventTables.Event;
import almanac.cli.cluster.Trust;
import almanac.client.Almanac;
import almanac.client.ClientOptions;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import tools.jackson.databind.json.JsonMapper;

/** A process that runs one {@link EventStage}, so that all of its processor time and heap are that stage's. It has Java's usual collector. */
final class EventWorker implements AutoCloseable {
    private static final int BATCH = 1000;
    private static final int EVENTS = 400_000;
    private static final int MOST_EXAMPLES = 10;

    enum Side {
        ALMANAC,
        HOLLOW
    }

    record Setup(Side side, EventTables tables, String clusterFile) {}

    /** With no threads, it ends the worker, which then says how many bytes its stage holds. */
    record Turn(int threads, int seconds, boolean isUneven) {}

    record Result(long events, double cpuSeconds, double seconds, long missedKeys, List<String> wrong) {}

    private final Process process;

    /** Returns once the stage has its tables. */
    EventWorker(Setup setup) throws IOException {
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseG1GC",
                        "-Xms1g",
                        "-Xmx" + Math.max(1024, setup.tables().tenants() / 2) + "m",
                        "-Xlog:disable",
                        "-Djava.util.logging.config.file=/dev/null",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-cp",
                        System.getProperty("java.class.path"),
                        EventWorker.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        var _ = ask(setup, Long.class);
    }

    Result run(Turn turn) throws IOException {
        return ask(turn, Result.class);
    }

    /** The heap that its stage holds. It is the last call. */
    long bytes() throws IOException {
        return ask(new Turn(0, 0, false), Long.class);
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private <T> T ask(Object question, Class<T> answer) throws IOException {
        Writer in = process.outputWriter(UTF_8);
        in.write(JsonMapper.shared().writeValueAsString(question) + "\n");
        in.flush();
        String line = process.inputReader(UTF_8).readLine();
        if (line == null) {
            throw new BenchException("a worker has ended");
        }
        return JsonMapper.shared().readValue(line, answer);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        Setup setup = JsonMapper.shared().readValue(in.readLine(), Setup.class);
        long before = heapBytes();
        EventStage stage = setup.side() == Side.HOLLOW
                ? new HollowStage(setup.tables())
                : new EnricherStage(connect(ClusterConfig.read(Path.of(setup.clusterFile()))), setup.tables());
        try {
            takeTurns(stage, setup.tables(), in);
            System.out.println(heapBytes() - before);
        } finally {
            Reference.reachabilityFence(stage);
        }
    }

    static Almanac connect(ClusterConfig cluster) throws IOException {
        return Almanac.connect(
                cluster.nodes().stream().map(NodeConfig::url).toList(),
                cluster.adminToken(),
                Trust.in(cluster, ClientOptions.DEFAULT));
    }

    private static void takeTurns(EventStage stage, EventTables tables, BufferedReader in)
            throws IOException, InterruptedException {
        List<Event> even = tables.events(EVENTS, false);
        List<Event> uneven = tables.events(EVENTS, true);
        System.out.println(heapBytes());
        for (String line = in.readLine(); line != null; line = in.readLine()) {
            Turn turn = JsonMapper.shared().readValue(line, Turn.class);
            if (turn.threads() == 0) {
                return;
            }
            System.out.println(
                    JsonMapper.shared().writeValueAsString(time(stage, turn.isUneven() ? uneven : even, turn)));
        }
    }

    private static Result time(EventStage stage, List<Event> events, Turn turn) throws InterruptedException {
        ConcurrentLinkedQueue<String> wrong = new ConcurrentLinkedQueue<>();
        LongAdder done = new LongAdder();
        long missedBefore = stage.missedKeys();
        double cpuBefore = Usage.cpuSeconds(ProcessHandle.current());
        long startNanos = System.nanoTime();
        Thread[] threads = new Thread[turn.threads()];
        for (int thread = 0; thread < threads.length; thread++) {
            int firstBatch = EVENTS / BATCH * thread / threads.length;
            threads[thread] = Thread.ofPlatform().start(() -> {
                for (int batch = firstBatch;
                        Benchmark.secondsSince(startNanos) < turn.seconds() && wrong.isEmpty();
                        batch++) {
                    int first = batch % (EVENTS / BATCH) * BATCH;
                    stage.enrich(events.subList(first, first + BATCH), wrong::add);
                    done.add(BATCH);
                }
            });
        }
        for (Thread thread : threads) {
            thread.join();
        }
        return new Result(
                done.sum(),
                Usage.cpuSeconds(ProcessHandle.current()) - cpuBefore,
                Benchmark.secondsSince(startNanos),
                stage.missedKeys() - missedBefore,
                wrong.stream().limit(MOST_EXAMPLES).toList());
    }

    private static long heapBytes() {
        System.gc();
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
