package almanac.checker.workload;

import almanac.checker.record.Json;
import almanac.checker.workload.Http.Reply;
import almanac.checker.workload.LocalProcess.Answer;
import almanac.checker.workload.LocalProcess.Orders;
import almanac.checker.workload.LocalProcess.Question;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** An enrichment process that keeps a tenant's tables local. It is a real process, so that it can be frozen and killed. Thread-safe. */
final class LocalClient implements AutoCloseable {
    static final long SMALL_BYTES = 2 << 20;
    static final long LARGE_BYTES = 128 << 20;

    private static final int ANSWER_SECONDS = 10;
    private static final AtomicLong NUMBERS = new AtomicLong();

    /** @param name stands for a copy, since only one run promises never to go back */
    private record Run(String name, Process process, Writer in, Map<Long, CompletableFuture<Reply>> open) {
        synchronized void send(Object message) throws IOException {
            in.write(Json.MAPPER.writeValueAsString(message) + "\n");
            in.flush();
        }

        void readAnswers() {
            try {
                process.inputReader(StandardCharsets.UTF_8)
                        .lines()
                        .map(line -> Json.MAPPER.readValue(line, Answer.class))
                        .forEach(answer -> open.getOrDefault(answer.number(), new CompletableFuture<>())
                                .complete(answer.reply()));
            } catch (RuntimeException _) {
                // A kill has cut its last line.
            }
            open.values().forEach(reply -> reply.complete(Reply.none(new IOException(name + " has ended"))));
        }
    }

    final LocalFolder folder = new LocalFolder();

    private final Supplier<Cluster> cluster;
    private final String token;
    private final String tenant;
    private boolean isClosed;
    private volatile @Nullable Run run;

    LocalClient(Supplier<Cluster> cluster, String token, String tenant) {
        this.cluster = cluster;
        this.token = token;
        this.tenant = tenant;
    }

    /** The reply names the run as its {@code copy}. */
    Reply lookUp(String table, List<String> keys, long minVersion) {
        Run asked = run;
        if (asked == null) {
            return Reply.none(new IOException("The local client is not running"));
        }
        long number = NUMBERS.incrementAndGet();
        CompletableFuture<Reply> answer = new CompletableFuture<>();
        asked.open().put(number, answer);
        try {
            asked.send(new Question(number, table, keys, minVersion));
            Reply reply = answer.completeOnTimeout(Reply.none(new TimeoutException()), ANSWER_SECONDS, TimeUnit.SECONDS)
                    .join();
            if (reply.status() == 200) {
                ((ObjectNode) reply.json()).put("copy", asked.name());
            }
            return reply;
        } catch (IOException e) {
            return Reply.none(e);
        } finally {
            asked.open().remove(number);
        }
    }

    /** Kills it and starts it again, perhaps with less room or after a loss of power. */
    synchronized void restart(RandomGenerator random) {
        kill();
        if (!isClosed) {
            folder.noteOrLosePower(random);
            start(random.nextInt(3) == 0 ? SMALL_BYTES : LARGE_BYTES, random.nextBoolean());
        }
    }

    /** Once the tables are made or recovered, since the record's model lacks what came before, which a stale answer might be of. */
    synchronized void startEmpty() {
        kill();
        folder.empty();
        start(LARGE_BYTES, /* keepsTenant= */ true);
    }

    /** Unless it is running. */
    synchronized void start(long bytes, boolean keepsTenant) {
        if (isClosed || run != null) {
            return;
        }
        try {
            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx512m",
                            "-XX:+UseSerialGC",
                            "-XX:TieredStopAtLevel=1",
                            "-Xlog:disable",
                            "--enable-native-access=ALL-UNNAMED",
                            "--sun-misc-unsafe-memory-access=allow",
                            "-cp",
                            System.getProperty("java.class.path"),
                            LocalProcess.class.getName())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            Run next = new Run(
                    "local-" + NUMBERS.incrementAndGet(),
                    process,
                    process.outputWriter(StandardCharsets.UTF_8),
                    new ConcurrentHashMap<>());
            next.send(new Orders(cluster.get().file().toString(), token, tenant, folder.path(), bytes, keepsTenant));
            Thread.ofPlatform().daemon().start(next::readAnswers);
            run = next;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean hasEndedByItself() {
        Run last = run;
        return last != null && !last.process().isAlive();
    }

    /** One that has ended by itself doesn't count. */
    boolean isKilled() {
        return run == null;
    }

    synchronized void kill() {
        Run last = run;
        run = null;
        if (last != null) {
            last.process().toHandle().destroyForcibly();
            last.process().onExit().join();
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        kill();
        folder.delete();
    }

    /** It wakes even if the checker has ended meanwhile. What the nodes have sent waits in its sockets, as after a cut. */
    void freeze(int seconds) {
        Run frozen = run;
        if (frozen != null) {
            String script = "kill -STOP %d; sleep %d; kill -CONT %1$d"
                    .formatted(frozen.process().pid(), seconds);
            try {
                new ProcessBuilder("bash", "-c", script).start().onExit().join();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
