package almanac.checker.workload;

import almanac.checker.record.DataFile;
import almanac.checker.record.Entry;
import almanac.checker.record.Entry.Call;
import almanac.checker.record.Entry.Step;
import almanac.checker.record.Recorder;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Lookup;
import almanac.checker.record.Request.Route;
import almanac.checker.workload.Cluster.Node;
import almanac.checker.workload.Http.Message;
import almanac.client.Almanac;
import almanac.client.Lookups;
import almanac.client.Token;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Uses a few tables of a new tenant until it is told to finish. The seed fixes its choices, but not their timing. */
public final class Workload implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Cluster cluster;
    private final Recorder recorder;
    private final Http http;
    private final String revokedToken;
    private final Almanac library;
    private final Lookups client;
    private final SplittableRandom seeds;
    private final String tenant;
    private final List<Clients> tables = new ArrayList<>();
    private final ExecutorService load = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Thread> schedules = new ArrayList<>();
    private final CountDownLatch finishing = new CountDownLatch(1);
    private final Semaphore commits = new Semaphore(0);
    private final AtomicReference<@Nullable RuntimeException> crash = new AtomicReference<>();

    private record Clients(Session session, Writes writes, Reader reader, Uploader uploader) {}

    public Workload(Cluster cluster, Recorder recorder, long seed) {
        this.cluster = cluster;
        this.recorder = recorder;
        seeds = new SplittableRandom(seed);
        tenant = "check-" + recorder.nowMicros();
        List<URI> urls = cluster.nodes().stream().map(Node::url).toList();
        Almanac admin = Almanac.connect(urls, cluster.adminToken());
        admin.createTenant(tenant);
        Token revoked = admin.createToken(tenant, Token.Access.WRITE);
        admin.revokeToken(tenant, revoked.id());
        revokedToken = revoked.secret();
        http = new Http(admin.createToken(tenant, Token.Access.WRITE).secret());
        library = Almanac.connect(urls, http.token);
        client = library.openLookups();
        recorder.add(new Entry.Run(tenant, seed, cluster.historySeconds()));
    }

    /** Returns once every table has its first file and the load is running. */
    public void start() throws InterruptedException {
        for (Profile profile : Profile.ALL) {
            Session session = new Session(cluster, http, recorder, tenant, profile);
            Writes writes = new Writes(session, library.table(tenant, profile.table()));
            Uploader uploader = new Uploader(session, writes, commits::release);
            tables.add(new Clients(session, writes, new Reader(session, client), uploader));
        }
        forEachTable((table, random) -> table.uploader().fill(random));
        for (Clients table : tables) {
            Profile profile = table.session().profile;
            Reader reader = table.reader();
            every(profile.editMillis(), 24, new Editor(table.session(), table.writes(), reader)::edit);
            every(profile.uploadMillis(), 2, table.uploader()::change);
            every(300, 4, table.writes()::repeat);
            every(30, 32, reader::lookup);
            every(profile.stages() ? 10_000 : 4000, 1, reader::scan);
            every(500, 1, reader::follow);
            every(500, 2, random -> reader.info(random, Step.READ));
            every(2000, 1, random -> reader.trespass(random, revokedToken));
            if (profile.moves()) {
                every(8000, 1, random -> setCopies(table.session(), random));
            }
        }
    }

    /** Waits for the next moment at which a large upload is being staged or committed. */
    public boolean awaitCommit(Duration limit) throws InterruptedException {
        commits.drainPermits();
        return commits.tryAcquire(limit.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Lets every write reach its outcome, then reads each table whole and through every serving node. */
    public void finish() throws InterruptedException {
        finishing.countDown();
        for (Thread schedule : schedules) {
            schedule.join();
        }
        drain(load);
        forEachTable(this::readFinally);
        RuntimeException failure = crash.get();
        if (failure != null) {
            throw new IllegalStateException("A client of the workload crashed", failure);
        }
    }

    private void readFinally(Clients table, RandomGenerator random) {
        Session session = table.session();
        Reader reader = table.reader();
        table.writes().write(random, new Request.Create());
        long version = Session.until(Call::settled, _ -> reader.info(random, Step.FINAL))
                .version();
        Session.until(page -> page.version() >= version, _ -> reader.follow(random));
        Session.until(
                Call::settled, _ -> reader.scan(session.anyNode(random), Step.FINAL, new Request.Scan(null, false)));
        Lookup lookup =
                new Lookup(IntStream.range(0, 200).mapToObj(DataFile::key).toList(), version, Route.KEYS);
        for (Node node : cluster.withRole("serve")) {
            Session.until(
                    call -> call.settled() && !call.reply().path("stale").asBoolean(false),
                    _ -> reader.lookup(node, Step.FINAL, lookup));
        }
    }

    private void setCopies(Session session, RandomGenerator random) {
        int copies = 1 + random.nextInt(cluster.withRole("serve").size());
        Message message = Message.of("PATCH", session.path(), Map.of("copies", copies))
                .with("Authorization", "Bearer " + cluster.adminToken());
        session.call(
                session.anyNode(random), "", Step.READ, new Request.Copies(copies), message, Duration.ofSeconds(3));
    }

    /** Starts an action at random times, without waiting for earlier ones unless too many are under way. */
    private void every(int meanMillis, int atOnce, Consumer<RandomGenerator> action) {
        SplittableRandom random = seeds.split();
        Semaphore slots = new Semaphore(atOnce);
        schedules.add(Thread.startVirtualThread(() -> {
            try {
                while (!finishing.await(random.nextInt(2 * meanMillis), TimeUnit.MILLISECONDS)) {
                    SplittableRandom own = random.split();
                    if (slots.tryAcquire()) {
                        submit(load, () -> {
                            action.accept(own);
                            slots.release();
                        });
                    }
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }));
    }

    private void forEachTable(BiConsumer<Clients, RandomGenerator> action) throws InterruptedException {
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        for (Clients table : tables) {
            SplittableRandom random = seeds.split();
            submit(threads, () -> action.accept(table, random));
        }
        drain(threads);
    }

    private void submit(ExecutorService threads, Runnable action) {
        threads.execute(() -> {
            try {
                action.run();
            } catch (RuntimeException e) {
                crash.compareAndSet(null, e);
            }
        });
    }

    /** What is still open after this long is left so in the record, where it counts as a violation. */
    private static void drain(ExecutorService threads) throws InterruptedException {
        threads.shutdown();
        if (!threads.awaitTermination(PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
            threads.shutdownNow();
        }
        threads.close();
    }

    @Override
    public void close() {
        finishing.countDown();
        load.shutdownNow();
        client.close();
        http.close();
    }
}
