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
import almanac.client.ClientOptions;
import almanac.client.Lookups;
import almanac.client.Token;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Uses a few tables of a new tenant until it is told to finish. The seed fixes its choices, but not their timing. */
public final class Workload implements AutoCloseable {
    private static final long LATE_LANDING_MICROS = 15_000_000;

    /** Seldom, since the next file is then stored whole, and not as a difference. */
    private static final int RESHARD_MILLIS = 60_000;

    private static final Duration HOLD_PATIENCE = Duration.ofMinutes(1);

    private final Supplier<Cluster> cluster;
    private final Recorder recorder;
    private final Http http;
    private final String revokedToken;
    private final String secondToken;
    private final Almanac library;
    private final Lookups client;
    private final LocalClient local;
    private final WatchedClient watched;
    private final SplittableRandom seeds;
    private final String tenant;
    private final Pace pace;
    private final Profile keyed;
    private final List<Clients> tables = new ArrayList<>();
    private volatile Schedule load = new Schedule();
    private volatile boolean spareCopies;
    private boolean isOver;
    private final Queue<Long> openSingleCopies = new ConcurrentLinkedQueue<>();
    private final Semaphore commits = new Semaphore(0);

    /** Or another upload would overtake one that is held. */
    private final Lock nightlyTurn = new ReentrantLock(true);

    private record Clients(Session session, Writes writes, Reader reader, Listings listings, Uploader uploader) {}

    /** @param current the cluster's nodes at any moment */
    public Workload(Supplier<Cluster> current, Recorder recorder, long seed, Pace pace) {
        this.pace = pace;
        keyed = Profile.keyed(seed);
        this.cluster = current;
        Cluster cluster = current.get();
        this.recorder = recorder;
        seeds = new SplittableRandom(seed);
        tenant = "check-" + recorder.nowMicros();
        Almanac admin = connect(cluster, cluster.adminToken());
        admin.createTenant(tenant);
        Token revoked = admin.createToken(tenant, Token.Access.WRITE);
        admin.revokeToken(tenant, revoked.id());
        revokedToken = revoked.secret();
        http = new Http(cluster, admin.createToken(tenant, Token.Access.WRITE).secret());
        secondToken = admin.createToken(tenant, Token.Access.WRITE).secret();
        library = connect(cluster, http.token);
        client = library.openLookups();
        local = new LocalClient(current, http.token, tenant);
        watched = new WatchedClient(local, recorder);
        recorder.add(new Entry.Run(tenant, seed, cluster.historySeconds()));
        recorder.add(new Entry.Remote(cluster.remoteZones()));
    }

    private static Almanac connect(Cluster cluster, String token) {
        List<URI> urls = cluster.nodes().stream().map(Node::url).toList();
        return Almanac.connect(urls, token, ClientOptions.DEFAULT.withTls(cluster.tls()));
    }

    /**
     * Returns once every table has its first file and the load is running.
     *
     * @param nightly whether to add the table of large nightly files, which is too much for a small machine
     */
    public void start(boolean nightly) throws InterruptedException {
        List<Profile> profiles = new ArrayList<>(Profile.ALL);
        profiles.add(keyed);
        if (nightly) {
            profiles.add(Profile.NIGHTLY);
        }
        start(profiles);
    }

    /** The same with that table alone. */
    public void startNightly() throws InterruptedException {
        start(List.of(Profile.NIGHTLY));
    }

    private void start(List<Profile> profiles) throws InterruptedException {
        for (Profile profile : profiles) {
            Session session = new Session(cluster, http, secondToken, recorder, tenant, profile);
            Library table = new Library(library.table(tenant, profile.table()), client, profile.keying());
            Writes writes = new Writes(session, table);
            Reader reader = new Reader(session, table, watched);
            Listings listings = new Listings(session, reader);
            Uploader uploader = new Uploader(session, writes, listings, commits::release);
            tables.add(new Clients(session, writes, reader, listings, uploader));
        }
        forEachTable((table, random) -> {
            table.uploader().fill(random);
            if (table.session().profile.stages()) {
                Session.until(Call::settled, _ -> setShards(table.session(), random, 8));
            }
        });
        startLoad();
    }

    /** It has a tenant of its own, and runs until it is closed. */
    public SteadyClient startSteadyClient() {
        return new SteadyClient(connect(cluster.get(), cluster.get().adminToken()), "steady-" + recorder.nowMicros());
    }

    /** Notes the latest writes, for {@link #resume}. */
    public void rememberWrites() {
        tables.forEach(table -> table.writes().remember());
    }

    /** After {@link #finish} and a recovery: reads what the backup held, repeats the noted writes, and starts the load again. */
    public void resume() throws InterruptedException {
        forEachTable((table, random) -> {
            Session session = table.session();
            Reader reader = table.reader();
            long token = session.newestVersion();
            Lookup lookup = new Lookup(List.of(DataFile.key(0)), token, Route.KEYS);
            Session.until(
                    Call::settled,
                    _ -> reader.scan(session.anyNode(random), Step.RECOVERED, new Request.Scan(null, false)));
            Session.until(Call::settled, _ -> reader.lookup(session.anyNode(random), Step.READ, lookup));
            Session.until(
                    Call::settled,
                    _ -> reader.scan(session.anyNode(random), Step.READ, new Request.Scan(token, false)));
        });
        forEachTable((table, random) -> table.writes().replay(random));
        load = new Schedule();
        startLoad();
    }

    /** Whether every table is to have at least two copies from now on. It waits out requests for one that may still land. */
    public void keepSpareCopies(boolean keep) throws InterruptedException {
        spareCopies = keep;
        while (keep
                && openSingleCopies.stream().anyMatch(micros -> recorder.nowMicros() - micros < LATE_LANDING_MICROS)) {
            Thread.sleep(100);
        }
    }

    private void startLoad() {
        local.startEmpty();
        every(12_000, 1, watched::disturb);
        every(50, 32, new Batches(tables.stream().map(Clients::session).toList())::send);
        Tokens tokens = new Tokens(
                connect(cluster.get(), cluster.get().adminToken()),
                tables.getFirst().session());
        every(2000, 8, tokens::grantAndRevoke);
        every(15_000, 1, tokens::revokeFromLocalClient);
        for (Clients table : tables) {
            Profile profile = table.session().profile;
            Reader reader = table.reader();
            Editor editor = new Editor(table.session(), table.writes(), reader);
            every(Math.ceilDiv(profile.editMillis(), pace.editFactor()), 24, editor::edit);
            every(5 * profile.editMillis(), 1, editor::editOrClear);
            if (profile.equals(Profile.NIGHTLY)) {
                every(
                        profile.uploadMillis(),
                        1,
                        random -> inNightlyTurn(() -> table.uploader().change(random)));
            } else {
                every(profile.uploadMillis(), 2, table.uploader()::change);
            }
            every(300, 4, table.writes()::repeat);
            every(50, 32, reader::lookup);
            every(profile.stages() ? 10_000 : 4000, 1, reader::scan);
            every(500, 6, table.listings()::follow);
            every(4000, 1, table.listings()::commits);
            every(Math.min(10_000, 2 * profile.uploadMillis()), 1, table.listings()::heldEdits);
            every(500, 2, random -> reader.info(random, Step.READ));
            every(2000, 1, random -> Tokens.use(table.session(), random, revokedToken, new Request.Revoked(0)));
            if (profile.stages()) {
                every(RESHARD_MILLIS, 1, random -> setShards(table.session(), random, 1 << random.nextInt(5)));
            }
            if (profile.moves()) {
                every(3000, 1, random -> setCopies(table.session(), random));
            }
        }
    }

    /** Starts a large upload in parts, and waits until that or another is being staged or committed. */
    public boolean awaitCommit(Duration limit) throws InterruptedException {
        commits.drainPermits();
        SplittableRandom random = seeds.split();
        Clients large = tables.stream()
                .filter(table -> table.session().profile.stages())
                .findFirst()
                .orElseThrow();
        load.start(() -> large.uploader().sendInParts(random));
        return commits.tryAcquire(limit.toMillis(), TimeUnit.MILLISECONDS);
    }

    /**
     * Starts an upload to the nightly table, and returns when most of its file is sent or it has ended. The rest goes once
     * {@code goOn} is completed.
     *
     * @param alike whether the file is much like the last one
     * @return whether the upload is being held
     */
    public boolean holdUpload(boolean alike, CompletableFuture<?> goOn) {
        CompletableFuture<Boolean> held = new CompletableFuture<>();
        SplittableRandom random = seeds.split();
        load.start(() -> inNightlyTurn(() -> {
            tables.getLast().uploader().holdMidway(random, alike, () -> {
                held.complete(true);
                goOn.join();
            });
            held.complete(false);
        }));
        return held.completeOnTimeout(false, HOLD_PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    /** While a thread holds it, no other uploads to the nightly table. */
    public Lock nightlyTurn() {
        return nightlyTurn;
    }

    /** Uploads a file that is much like the last one, and waits for its outcome. */
    public void sendNightlyFile() {
        SplittableRandom random = seeds.split();
        inNightlyTurn(() -> tables.getLast().uploader().sendNight(random));
    }

    /** Gives the nightly table so many edits that its copies take part in the next upload's rebase. */
    public void addStandingEdits() {
        Clients table = tables.getLast();
        SplittableRandom random = seeds.split();
        inNightlyTurn(() -> new Editor(table.session(), table.writes(), table.reader()).editMany(random));
    }

    private void inNightlyTurn(Runnable upload) {
        nightlyTurn.lock();
        try {
            upload.run();
        } finally {
            nightlyTurn.unlock();
        }
    }

    /** Lets every write reach its outcome, then reads each table whole, through every serving node, and through the local client. */
    public void finish() throws InterruptedException {
        if (!isOver) {
            load.finish();
            forEachTable(this::readFinally);
        }
    }

    /** The same, after which the tables are never used or read again. */
    public void finishForGood() throws InterruptedException {
        finish();
        isOver = true;
    }

    private void readFinally(Clients table, RandomGenerator random) {
        Session session = table.session();
        Reader reader = table.reader();
        table.writes().write(random, new Request.Create());
        long version = Session.until(Call::settled, _ -> reader.info(random, Step.FINAL))
                .version();
        table.listings().followThrough(random, version);
        long rows = Session.until(
                        Call::settled,
                        _ -> reader.scan(session.anyNode(random), Step.FINAL, new Request.Scan(null, false)))
                .reply()
                .at("/digest/rows")
                .asLong(-1);
        Session.until(info -> info.reply().path("rows").asLong(-1) == rows, _ -> reader.info(random, Step.FINAL));
        List<String> keys = IntStream.range(0, 200).mapToObj(DataFile::key).toList();
        for (Node node : session.cluster().withRole("serve")) {
            awaitFresh(reader, node, new Lookup(keys, version, Route.KEYS));
        }
        awaitFresh(reader, session.anyNode(random), new Lookup(keys, version, Route.CLIENT_LOCAL));
    }

    private static void awaitFresh(Reader reader, Node node, Lookup lookup) {
        Session.until(
                call -> call.settled() && !call.reply().path("stale").asBoolean(false),
                _ -> reader.lookup(node, Step.FINAL, lookup));
    }

    /** With fewer copies than there are serving nodes, so that each lacks some shards. One node may still be lost. */
    private static Call setShards(Session session, RandomGenerator random, int shards) {
        int copies = Math.clamp(session.cluster().withRole("serve").size() - 2L, 2, 3);
        Message message = Message.of("PATCH", session.path(), Map.of("shards", shards, "copies", copies))
                .with("Authorization", "Bearer " + session.cluster().adminToken());
        return session.call(
                session.anyNode(random),
                "",
                Step.READ,
                new Request.Shards(shards, copies),
                message,
                Duration.ofSeconds(3));
    }

    private void setCopies(Session session, RandomGenerator random) {
        int copies = Math.max(
                spareCopies ? 2 : 1,
                1 + random.nextInt(session.cluster().withRole("serve").size()));
        Message message = Message.of("PATCH", session.path(), Map.of("copies", copies))
                .with("Authorization", "Bearer " + session.cluster().adminToken());
        Long start = recorder.nowMicros();
        if (copies == 1) {
            openSingleCopies.add(start);
        }
        Call call = session.call(
                session.anyNode(random), "", Step.READ, new Request.Copies(copies), message, Duration.ofSeconds(3));
        if (call.settled()) {
            openSingleCopies.remove(start);
        }
    }

    private void every(int meanMillis, int atOnce, Consumer<RandomGenerator> action) {
        load.every(seeds.split(), meanMillis * pace.slowdown(), atOnce, action);
    }

    private void forEachTable(BiConsumer<Clients, RandomGenerator> action) throws InterruptedException {
        Schedule once = new Schedule();
        for (Clients table : tables) {
            SplittableRandom random = seeds.split();
            once.start(() -> action.accept(table, random));
        }
        once.finish();
    }

    @Override
    public void close() {
        load.abandon();
        client.close();
        local.close();
        http.close();
    }
}
