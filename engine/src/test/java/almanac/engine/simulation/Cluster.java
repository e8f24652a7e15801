package almanac.engine.simulation;

import almanac.engine.cluster.Member;
import almanac.engine.cluster.RemoteZones;
import almanac.engine.core.Levels;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Seven real engines on fakes of their ports. */
final class Cluster {
    static final List<Member> MEMBERS = List.of(
            new Member("commit-1", List.of(Role.COMMIT), "a"),
            new Member("commit-2", List.of(Role.COMMIT), "b"),
            new Member("build-1", List.of(Role.BUILD), "a"),
            new Member("build-2", List.of(Role.BUILD), "b"),
            new Member("serve-1", List.of(Role.SERVE), "a"),
            new Member("serve-2", List.of(Role.SERVE), "a"),
            new Member("serve-3", List.of(Role.SERVE), "b"));

    static final RemoteZones FAR = new RemoteZones(List.of("far"), 2);

    /** With three serving nodes in a remote zone. */
    static final List<Member> WITH_FAR_ZONE = Stream.concat(
                    MEMBERS.stream(),
                    Stream.of("far-1", "far-2", "far-3").map(id -> new Member(id, List.of(Role.SERVE), "far")))
            .toList();

    /** One way, between a node in the zone {@code far} and any other or the stores. */
    static final long FAR_MICROS = 40_000;

    /** The process of the clients and of the test itself, which never fails. */
    final Life outside;

    final World world;

    /** Nodes take them in when they start. */
    Settings settings;

    final RemoteZones remote;
    final int rowsPerChunk;
    final Network network;
    final FakePointers pointers;
    final FakeObjects objects;
    final List<Member> members;
    final List<Machine> machines;

    /** Null while the store is one whole, like a bucket. Nodes take it in when they start. */
    FakeStoreNodes storeNodes;

    /** Null unless the members are in the map, with pointer and store nodes among them. */
    Fleet fleet;

    /** Null unless the nodes play several releases. */
    Upgrader upgrader;

    /** Returns once all nodes are ready. */
    Cluster(Life outside, Settings settings, int rowsPerChunk) {
        this(outside, settings, rowsPerChunk, MEMBERS);
    }

    Cluster(Life outside, Settings settings, int rowsPerChunk, List<Member> members) {
        this(outside, settings, rowsPerChunk, members, RemoteZones.NONE);
    }

    Cluster(Life outside, Settings settings, int rowsPerChunk, List<Member> members, RemoteZones remote) {
        this(outside, settings, rowsPerChunk, members, remote, Levels.OWN.highest());
    }

    /** @param level below the highest for a cluster whose upgrade isn't finished */
    Cluster(Life outside, Settings settings, int rowsPerChunk, List<Member> members, RemoteZones remote, int level) {
        this.remote = remote;
        this.members = members;
        this.outside = outside;
        this.world = outside.world;
        this.settings = settings;
        this.rowsPerChunk = rowsPerChunk;
        network = new Network(world);
        members.stream().filter(member -> member.zone().equals("far")).forEach(member -> network.far.add(member.id()));
        pointers = new FakePointers(world, network);
        pointers.startAt(level);
        objects = new FakeObjects(world, network);
        machines = members.stream().map(member -> new Machine(this, member)).toList();
        machines.forEach(Machine::start);
        within(5000, "all nodes are ready", () -> machines.stream().allMatch(machine -> machine.engine.isReady()));
    }

    Machine machine(String id) {
        for (Machine machine : machines) {
            if (machine.id.equals(id)) {
                return machine;
            }
        }
        if (fleet != null && fleet.keepers.containsKey(id)) {
            return fleet.keepers.get(id);
        }
        throw new AssertionError("there is no node " + id);
    }

    List<Machine> with(Role role) {
        return machines.stream().filter(machine -> machine.role == role).toList();
    }

    List<Machine> in(String zone) {
        return members.stream()
                .filter(member -> member.zone().equals(zone))
                .map(member -> machine(member.id()))
                .toList();
    }

    /** The nodes and the two stores. */
    List<String> endpoints() {
        return Stream.concat(members.stream().map(Member::id), Stream.of(Network.STORE, Network.POINTER))
                .toList();
    }

    /** Lets simulated time pass until the condition holds. */
    void within(long millis, String what, BooleanSupplier condition) {
        long deadline = world.nowMillis() + millis;
        while (!condition.getAsBoolean()) {
            if (world.nowMillis() > deadline) {
                throw new AssertionError("not within " + millis + " ms: " + what);
            }
            outside.sleep(5);
        }
    }
}
