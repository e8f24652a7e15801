package almanac.bench;

import almanac.bench.Reader.Protocol;
import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import almanac.server.node.Footprint;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One copy's capacity, in a closed loop of uniformly random keys that are all present. */
@Command(
        name = "lookups",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description =
                "Look keys up on one copy as fast as it answers, and give the keys a second for each core it used.")
final class LookupsBenchmark extends Benchmark {
    enum Style {
        HTTP(Protocol.HTTP, 1, 1),
        HTTP_BATCH(Protocol.HTTP, 1, 100),
        SINGLE(Protocol.RESP, 1, 1),
        PIPELINED(Protocol.RESP, 16, 1),
        BATCH(Protocol.RESP, 1, 100);

        final Protocol protocol;
        final int depth;
        final int keys;

        Style(Protocol protocol, int depth, int keys) {
            this.protocol = protocol;
            this.depth = depth;
            this.keys = keys;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    @Option(
            names = "--styles",
            split = ",",
            paramLabel = "STYLE",
            description = "Which to run. Default: all of ${COMPLETION-CANDIDATES}.")
    List<Style> styles = List.of(Style.values());

    @Option(
            names = "--connections",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Clients, each with a connection. Default: ${DEFAULT-VALUE}.")
    int connections = 50;

    @Option(
            names = "--threads",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "The threads that they share. Default: ${DEFAULT-VALUE}.")
    int threads = 4;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            converter = Count.class,
            description = "Untimed, before each style. Default: ${DEFAULT-VALUE}.")
    int warmUpSeconds = 5;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            converter = Count.Positive.class,
            description = "Of each style. Default: ${DEFAULT-VALUE}.")
    int durationSeconds = 10;

    LookupsBenchmark() {
        super(1, 30_000_000);
    }

    @Override
    Dataset.Shape plan() {
        return Dataset.Shape.oneTable(data.rows, data.text());
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        run.createTenants();
        run.createTables(0);
        run.deleteHotFile(0);
        int copy = run.placement.copiesOf(Dataset.HOT)[0];
        NodeConfig node = run.cluster.with(Role.SERVE).get(copy);
        Path folder = run.cluster.folderOf(node);
        double bytesPerRow =
                Files.exists(folder) ? (double) Footprint.of(folder).bytes() / data.rows : 0;
        if (bytesPerRow > 0) {
            report.line("copy", "%.2f bytes a row in the files that %s maps", bytesPerRow, node.id());
            report.figure("bytes_per_row", bytesPerRow);
        }
        List<EventLoop> loops = Stream.generate(() -> run.loops.create("lookups"))
                .limit(threads)
                .toList();
        for (Style style : styles) {
            new Round(run, style, copy).measure(loops, Usage.roleOf(node), report);
        }
        run.verify(0);
    }

    /** One style's clients. */
    private final class Round {
        private final Run run;
        private final Style style;
        private final int copy;
        private final Timings timings = new Timings();
        private final CountDownLatch ended = new CountDownLatch(connections);
        private volatile boolean stopped;

        Round(Run run, Style style, int copy) {
            this.run = run;
            this.style = style;
            this.copy = copy;
        }

        void measure(List<EventLoop> loops, String role, Report report) throws IOException, InterruptedException {
            List<Reader> readers = new ArrayList<>();
            loops.forEach(loop -> readers.add(run.reader(loop, style.protocol, Math.ceilDiv(connections, threads))));
            for (int number = 0; number < connections; number++) {
                Client client = new Client(readers.get(number % threads), number / threads);
                client.reader.loop.execute(client::send);
            }
            Thread.sleep(Duration.ofSeconds(warmUpSeconds));
            Usage.Cpu before = run.usage.cpu();
            timings.reset();
            Thread.sleep(Duration.ofSeconds(durationSeconds));
            Timings.Window window = timings.endWindow();
            double cores = run.usage.cpu().since(before).of(role) / window.seconds();
            stopped = true;
            if (!ended.await(1, TimeUnit.MINUTES)) {
                throw new BenchException("lookups have had no reply for a minute; is the node frozen?");
            }
            Timings.Summary trip = window.of(Series.LOOKUP_REPLACED);
            report.line(
                    style.toString(),
                    "%,11.0f keys/s on %.2f server cores; round trip p50 %.2f ms, p99 %.2f ms",
                    timings.keysPerSecond(),
                    cores,
                    trip.p50(),
                    trip.p99());
            report.errors("in these", run.model.findings);
            report.figure(style + "_keys_per_second", timings.keysPerSecond());
            if (cores > 0) {
                report.figure(style + "_keys_per_core_second", timings.keysPerSecond() / cores);
            }
        }

        /** Sends a pipeline's worth of requests, and the next when all are answered. */
        private final class Client implements Lookup.Listener {
            private final Reader reader;
            private final int connection;
            private long sentNanos;
            private int waiting;

            Client(Reader reader, int connection) {
                this.reader = reader;
                this.connection = connection;
            }

            void send() {
                if (stopped) {
                    ended.countDown();
                    return;
                }
                waiting = style.depth;
                for (int request = 0; request < style.depth; request++) {
                    int[] keys = new int[style.keys];
                    for (int i = 0; i < keys.length; i++) {
                        keys[i] = ThreadLocalRandom.current().nextInt(data.rows);
                    }
                    reader.send(connection, Dataset.HOT, copy, keys, 0, this);
                }
                sentNanos = System.nanoTime();
            }

            @Override
            public void done(@Nullable String error) {
                if (error == null) {
                    timings.answered(style.keys);
                } else {
                    run.model.findings.error("lookup " + error);
                }
                if (--waiting == 0) {
                    timings.recordSince(Series.LOOKUP_REPLACED, sentNanos);
                    send();
                }
            }
        }
    }
}
