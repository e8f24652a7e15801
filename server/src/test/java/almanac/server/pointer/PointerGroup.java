package almanac.server.pointer;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Identity;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.LostVersions;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Recovered;
import almanac.engine.core.Role;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.PointerStore.Condition;
import almanac.engine.port.PointerStore.Swap;
import almanac.engine.port.PointerStore.SwapResult;
import almanac.engine.port.PointerStore.Update;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.disk.Disk;
import almanac.server.disk.ProofFolder;
import almanac.server.identity.Inquest;
import almanac.server.identity.Witness;
import almanac.server.net.PeerNetwork;
import almanac.server.net.SocketStreams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** A formatted group of pointer nodes that can run in this process, and a client of it. */
final class PointerGroup implements AutoCloseable {
    /** Where Ratis lets a test hold up or fail a follower. */
    static final String FOLLOWER_APPENDS = "RaftServerImpl.appendEntries";

    private static final int FIRST_PORT = 21000;
    private static final int PORTS = 900;
    private static final long PATIENCE_MILLIS = 90_000;
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger((int) (ProcessHandle.current().pid() * 131 % PORTS));

    volatile ClusterConfig cluster;
    final PeerNetwork network;
    final RemotePointerStore store;
    private final List<NodeConfig> everListed = new ArrayList<>();
    private final List<DatagramSocket> reservations = new ArrayList<>();
    private final Map<Integer, PointerService> running = new ConcurrentHashMap<>();

    PointerGroup(Path folder, int members, Map<String, String> settings) throws IOException {
        List<NodeConfig> nodes = new ArrayList<>();
        for (int number = 0; number < members; number++) {
            nodes.add(newNode());
        }
        cluster = new ClusterConfig(folder, nodes, settings);
        cluster.write();
        nodes.forEach(node -> PointerService.format(cluster, node));
        network = new PeerNetwork(cluster.secret());
        store = new RemotePointerStore(cluster, network);
    }

    static PointerGroup started(Path folder, int members, Map<String, String> settings) throws IOException {
        PointerGroup group = new PointerGroup(folder, members, settings);
        group.startAll();
        return group;
    }

    /** Three members whose elections take so long to begin that no stall of the machine changes the leader. */
    static PointerGroup steady(Path folder, Map<String, String> settings) throws IOException {
        Map<String, String> all = new HashMap<>(settings);
        all.put("pointer_election_millis", "30000");
        PointerGroup group = new PointerGroup(folder, 3, all);
        group.start(0, 1, 2);
        await("all run", () -> group.run(0) != null && group.run(1) != null && group.run(2) != null);
        await("a member leads", group::electUnlessLed);
        group.awaitReady();
        return group;
    }

    /** Does for a {@link #steady} group what its timers would do much later. Returns whether it had a leader. */
    private boolean electUnlessLed() throws IOException, ReflectiveOperationException {
        List<RaftRun> runs = List.of(run(0), run(1), run(2));
        if (runs.stream().allMatch(run -> run.role().equals("follower"))) {
            RaftRun longest = Collections.max(
                    runs, Comparator.comparing(run -> run.silence().logEnd(), Position.ORDER));
            longest.standInPlaceOf(Objects.requireNonNullElse(longest.followedLeader(), "nobody"));
        }
        return runs.stream().anyMatch(RaftRun::leads);
    }

    /**
     * Runs a check whose calls have the product's own time limit. A wrong answer always stands. A call that gave up does too, unless
     * the machine was slow to sleep and to sync a file beside it.
     */
    void checkInTime(Runnable check) {
        await("the machine is prompt enough for the check", () -> {
            long slowestNanos = 0;
            long lastNanos = System.nanoTime();
            CompletableFuture<?> checked =
                    CompletableFuture.runAsync(check, Thread.ofPlatform().daemon()::start);
            do {
                Disk.sync(Files.write(cluster.folder().resolve("pace"), new byte[1]));
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
                slowestNanos = Math.max(slowestNanos, System.nanoTime() - lastNanos);
                lastNanos = System.nanoTime();
            } while (!checked.isDone());
            if (checked.isCompletedExceptionally() && checked.exceptionNow() instanceof AssertionError wrong) {
                throw wrong;
            }
            if (checked.isCompletedExceptionally()
                    && slowestNanos < TimeUnit.MILLISECONDS.toNanos(MemberCalls.ANSWER_MILLIS)) {
                throw new AssertionError("it failed on a prompt machine", checked.exceptionNow());
            }
            return !checked.isCompletedExceptionally();
        });
    }

    /** Null unless it runs Ratis. */
    RaftRun run(int member) throws ReflectiveOperationException {
        return ((Member) field(service(member), "member")).run();
    }

    static Object field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    /** Asks again while the member is late, as in accepting the connection, and throws its refusal. */
    byte[] post(MemberCalls calls, int member, String uri, byte[] body) {
        List<CompletableFuture<byte[]>> tries = new ArrayList<>();
        await("it answers", () -> {
            tries.add(calls.tell(node(member), uri, body, PATIENCE_MILLIS));
            return tries.getLast()
                    .handle((_, failure) ->
                            failure == null || failure.getMessage().contains(" answered "))
                    .join();
        });
        return tries.getLast().join();
    }

    private NodeConfig newNode() throws IOException {
        String id = "p" + everListed.size();
        URI url = URI.create("http://127.0.0.1:1");
        everListed.add(new NodeConfig(id, List.of(Role.POINTER), url, id, null, null, null, freePort(), freePort()));
        return everListed.getLast();
    }

    /** Gives these members, and the client, a new cluster.json that lists them. Others keep their old one. The voters stay. */
    void list(int... members) throws IOException {
        while (everListed.size() <= IntStream.of(members).max().orElseThrow()) {
            newNode();
        }
        cluster = new ClusterConfig(
                cluster.folder(), IntStream.of(members).mapToObj(this::node).toList(), cluster.settings());
        store.learn(cluster);
        IntStream.of(members)
                .filter(running::containsKey)
                .forEach(member -> service(member).learn(cluster));
    }

    /** Lists the members, and has the map want them as voters, as the reconciler would. */
    void want(int... members) throws IOException {
        list(members);
        Membership wanted = new Membership(
                0,
                everListed.stream().map(NodeConfig::entry).toList(),
                IntStream.of(members).mapToObj(member -> node(member).id()).toList(),
                cluster.stores(),
                List.of());
        write(new Update(Membership.FAMILY.key(""), Membership.FAMILY.encoder().apply(wanted)));
    }

    NodeConfig node(int member) {
        return everListed.get(member);
    }

    /** To a member's Raft port. Nothing has been sent on it yet. */
    RaftLink linkTo(int member) throws IOException {
        Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), node(member).raftPort());
        return new RaftLink(SocketStreams.plain(socket));
    }

    PointerService service(int member) {
        return running.get(member);
    }

    void start(int... members) {
        for (int member : members) {
            start(member, (_, _, _) -> Inquest.Findings.NONE);
        }
    }

    void start(int member, PointerService.Approval approval) {
        running.computeIfAbsent(
                member, _ -> PointerService.start(cluster, node(member), network, witness(member), approval));
    }

    private Witness witness(int member) {
        try {
            return new Witness(folder(member));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void startAll() {
        start(IntStream.range(0, cluster.nodes().size()).toArray());
        awaitReady();
    }

    /** As a power cut, which leaves no proof. */
    void stop(int... members) {
        crash(members);
        for (int member : members) {
            try {
                proofs(member).forget();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    ProofFolder proofs(int member) {
        return ProofFolder.of(node(member).id(), folder(member));
    }

    /** Ends only the processes. None leaves its pledge with another, as one would that has long seemed needed. */
    void crash(int... members) {
        IntStream.of(members).parallel().forEach(member -> {
            try {
                Path inPlaceOfTheDraft = Files.createDirectories(folder(member).resolve("receipt.new"));
                stopAsPlanned(member);
                Files.delete(inPlaceOfTheDraft);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void stopAsPlanned(int member) {
        running.remove(member).close();
    }

    void stopAll() {
        stop(running.keySet().stream().mapToInt(member -> member).toArray());
    }

    void awaitReady() {
        await("every running member is ready", () -> running.values().stream().allMatch(PointerService::isReady));
    }

    /** For a group whose members all run. */
    int leader() {
        int[] leader = {-1};
        await("a member leads", () -> {
            leader[0] = (leader[0] + 1) % running.size();
            return "leader".equals(service(leader[0]).status().get("role"));
        });
        return leader[0];
    }

    void awaitRole(int member, String role) {
        await(
                "p" + member + " is " + role,
                () -> role.equals(service(member).status().get("role")));
    }

    Path folder(int member) {
        return cluster.folderOf(node(member));
    }

    void wipe(int member) throws IOException {
        FileUtils.deleteFully(folder(member));
    }

    /** It begins again if the member renames a file meanwhile. */
    void saveDisk(int member) {
        await("the disk is copied", () -> {
            List<Path> before = files(member, "");
            FileUtils.deleteFully(saved(member));
            copy(folder(member), saved(member));
            return files(member, "").equals(before);
        });
    }

    void rollBack(int member) throws IOException {
        wipe(member);
        copy(saved(member), folder(member));
    }

    List<Path> files(int member, String prefix) throws IOException {
        try (Stream<Path> files = Files.walk(folder(member))) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .sorted()
                    .toList();
        }
    }

    static Swap swap(String key, long generation, String value) {
        return new Swap(List.of(new Condition(key, generation)), List.of(new Update(key, value.getBytes(UTF_8))));
    }

    /** Writes until it is acknowledged. */
    void put(String key, String value) {
        write(new Update(key, value.getBytes(UTF_8)));
    }

    private void write(Update update) {
        Swap swap = new Swap(List.of(), List.of(update));
        await("a swap applies", () -> store.swap(List.of(swap)).join().getFirst() instanceof SwapResult.Applied);
    }

    /** The whole map but its identity, after a barrier, as a new reader gets it from the feed. */
    Map<String, String> read() {
        Mirror mirror = new Mirror();
        await("a new reader catches up", () -> mirror.catchUp(store.barrier().join()));
        Map<String, String> values = new HashMap<>();
        mirror.entries.forEach((key, change) -> values.put(key, new String(change.value(), UTF_8)));
        values.remove(Membership.FAMILY.key(""));
        values.remove(Identity.FAMILY.key(""));
        values.remove(Level.FAMILY.key(""));
        values.keySet().removeIf(key -> key.startsWith(Runs.FAMILY.prefix()));
        return values;
    }

    /** The same after a forced start, without the records of its jump, which must be there. */
    Map<String, String> readAfterForce() {
        Map<String, String> values = read();
        Objects.requireNonNull(values.remove(Recovered.FAMILY.key("")));
        Objects.requireNonNull(values.remove(LostVersions.FAMILY.key(LostVersions.OTHER_TABLES)));
        Objects.requireNonNull(values.remove(Hold.FAMILY.key(Hold.FORCED_START)));
        return values;
    }

    final class Mirror {
        final Map<String, Change> entries = new HashMap<>();
        long revision;

        boolean catchUp(long target) {
            while (revision < target) {
                Changes changes = store.changesAfter(revision).join();
                if (changes.revision() < revision) {
                    throw new AssertionError("the feed went from " + revision + " back to " + changes.revision());
                }
                if (changes.complete()) {
                    entries.clear();
                }
                changes.changes()
                        .forEach(change ->
                                entries.compute(change.key(), (_, _) -> change.value() == null ? null : change));
                revision = changes.revision();
            }
            return true;
        }
    }

    /** A condition that throws an exception counts as not met yet. */
    static void await(String what, Callable<Boolean> condition) {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(PATIENCE_MILLIS);
        Exception last = null;
        while (System.nanoTime() - deadline < 0) {
            try {
                if (condition.call()) {
                    return;
                }
            } catch (Exception e) {
                last = e;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
        throw new AssertionError("timed out waiting until " + what, last);
    }

    private Path saved(int member) {
        return cluster.folder().resolve("saved-" + member);
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }

    /** A stopped member's port looks free, so the UDP port of that number is held to keep other test runs off it. */
    private int freePort() throws IOException {
        for (int attempt = 0; ; attempt++) {
            int port = FIRST_PORT + NEXT_PORT.getAndIncrement() % PORTS;
            try {
                reservations.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return port;
            } catch (IOException e) {
                if (attempt == PORTS) {
                    throw e;
                }
            }
        }
    }

    @Override
    public void close() {
        store.close();
        stopAll();
        reservations.forEach(DatagramSocket::close);
    }
}
