package almanac.engine.simulation;

import almanac.engine.Engine;
import almanac.engine.cluster.Member;
import almanac.engine.cluster.RemoteZones;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Levels;
import almanac.engine.core.Role;
import almanac.engine.follow.Followers;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Peers;
import almanac.format.bytes.Decoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** One node of the cluster, across its crashes. */
final class Machine {
    static final long BUDGET_BYTES = 256 << 20;

    final String id;
    final Role role;
    /** As its own cluster.json has it. */
    Member member;

    RemoteZones remote;

    final NavigableMap<String, byte[]> files = new TreeMap<>();

    /** A new one stands for a reboot, or another host. */
    FakeProof proof = new FakeProof();

    /** A process takes it in when it starts. */
    int mostAwake = Integer.MAX_VALUE;

    Levels levels = Levels.OWN;
    long fileMemoryBytes = Long.MAX_VALUE;

    long budgetBytes = BUDGET_BYTES;
    long followMaxBytes = 256 << 20;

    // Those of the latest process.
    Life life;
    Engine engine;
    FakeDisk disk;
    FakeParser parser;
    private Followers followers;

    private final Cluster cluster;
    private final Set<Runnable> unanswered = new LinkedHashSet<>();

    Machine(Cluster cluster, Member member) {
        this.cluster = cluster;
        this.member = member;
        this.remote = cluster.remote;
        this.id = member.id();
        this.role = member.roles().getFirst();
    }

    void start() {
        cluster.world.note(id, "starts");
        Life started = new Life(cluster.world, id);
        ObjectStore bytes = cluster.objects.portOf(started);
        ObjectStore store = cluster.storeNodes == null ? bytes : cluster.storeNodes.portOver(bytes, this);
        Peers peers = (to, message, timeoutMillis) -> send(started, cluster.machine(to), message, timeoutMillis);
        Node node = Node.of(
                id,
                cluster.members,
                remote,
                cluster.settings,
                started,
                store,
                cluster.pointers.portOf(started, role == Role.SERVE && !remote.has(member.zone()) ? id : null),
                peers);
        life = started;
        FakeDisk before = disk;
        disk = new FakeDisk(life, store, files);
        disk.neighbours = (neighbour, name) -> offeredBy(started, cluster.machine(neighbour), name);
        if (before != null) {
            disk.shelved.putAll(before.shelved);
        }
        disk.memory.bytes = fileMemoryBytes;
        parser = role == Role.BUILD ? new FakeParser(life, cluster.rowsPerChunk) : null;
        proof.uptime = cluster.world::nowMillis;
        engine = new Engine(node, "admin", budgetBytes, parser, disk, proof);
        if (cluster.fleet != null) {
            cluster.fleet.enrol(this, node);
        }
        if (cluster.upgrader != null) {
            cluster.upgrader.enrol(this, node);
        }
        engine.start();
        followers = null;
        if (engine.copies() != null) {
            Engine own = engine;
            life.start("limit", () -> own.copies().keepAwake(mostAwake));
        }
    }

    /** Their thread is the simulation's own, on which they take their turns in order. */
    Followers followers() {
        if (followers == null) {
            Life own = life;
            Deque<Runnable> work = new ArrayDeque<>();
            followers = new Followers(
                    engine.node(),
                    engine.copies().followed(),
                    engine.tokens(),
                    engine.budget(),
                    followMaxBytes,
                    next -> {
                        work.add(next);
                        own.start("followers", () -> work.remove().run());
                    });
        }
        return followers;
    }

    void crash() {
        cluster.world.note(id, "crashes");
        life.crash();
        List.copyOf(unanswered).forEach(Runnable::run);
    }

    /** Serves a client's request. It fails with {@code UNAVAILABLE} if the node is down, or goes down. */
    <T> CompletableFuture<T> serve(Function<Engine, T> request) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        answer(reply, () -> {
            Engine serving = engine;
            return serving.run(() -> request.apply(serving));
        });
        return reply;
    }

    private CompletableFuture<byte[]> send(Life from, Machine to, byte[] message, long timeoutMillis) {
        Network network = cluster.network;
        String tag = new Decoder(message).text();
        // The capital tells a call to a node from one to a port.
        String call = Character.toUpperCase(tag.charAt(0)) + tag.substring(1);
        return network.call(from, to.id, call, timeoutMillis, reply -> {
            to.answer(reply, () -> to.engine.receive(message));
            if (cluster.world.dice.chance(network.weather.repeated() / 4)) {
                cluster.world.after(network.delay(), () -> to.answer(reply, () -> to.engine.receive(message)));
            }
        });
    }

    /** Null if it isn't open there. As yet only the nodes of remote zones pass files on. */
    private byte[] offeredBy(Life asker, Machine neighbour, String name) {
        if (!cluster.remote.has(member.zone())) {
            return null;
        }
        return asker.await(cluster.network
                .<byte[]>call(
                        asker,
                        neighbour.id,
                        "offer " + name,
                        2000,
                        reply -> neighbour.answer(
                                reply, () -> CompletableFuture.completedFuture(neighbour.disk.offer(name))))
                .exceptionally(_ -> null));
    }

    private <T> void answer(CompletableFuture<T> reply, Supplier<CompletableFuture<T>> work) {
        Runnable breakOff = () -> reply.completeExceptionally(Network.unavailable(id));
        if (!life.isAlive()) {
            breakOff.run();
            return;
        }
        unanswered.add(breakOff);
        reply.whenComplete((_, _) -> unanswered.remove(breakOff));
        life.after(0, () -> {
            try {
                work.get().whenComplete((value, failure) -> {
                    if (failure == null) {
                        reply.complete(value);
                    } else {
                        reply.completeExceptionally(failure);
                    }
                });
            } catch (AlmanacException e) {
                reply.completeExceptionally(e);
            }
        });
    }
}
