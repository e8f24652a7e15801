package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Transaction;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Member;
import almanac.engine.core.Role;
import almanac.engine.members.Checkup;
import almanac.engine.members.Enrolment;
import almanac.engine.members.Policy;
import almanac.engine.members.Reconciler;
import almanac.engine.members.Requests;
import almanac.engine.node.Node;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import almanac.engine.task.Tasks;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Adds pointer and store nodes to a scene, with the members in the map. The Raft group is a fake that follows the map. */
final class Fleet {
    static final long REPLACE_AFTER_MILLIS = 30_000;

    /** The pointer and store nodes. */
    final Map<String, Machine> keepers = new TreeMap<>();

    final FakeStoreNodes stores;
    /** The store nodes that report no room. */
    final Set<String> full = new TreeSet<>();

    List<String> voters;
    /** While set, no member leads, so no step is taken. */
    boolean isLeaderless;
    /** Chooses the leader among the voters that run. */
    int term;

    private final Scene scene;
    private final Cluster cluster;
    private final Policy policy;

    /** Each node is named by its role, and may have a zone: {@code store-1@a}. {@code pointer-1+store} has both roles. */
    Fleet(Scene scene, Policy policy, List<String> nodes) {
        this.scene = scene;
        this.cluster = scene.cluster;
        this.policy = policy;
        stores = new FakeStoreNodes(cluster.world);
        List<Member> members = nodes.stream().map(Fleet::member).toList();
        voters = policy.firstVoters(members.stream()
                .filter(member -> member.roles().contains(Role.POINTER))
                .toList());
        List<String> list = members.stream()
                .filter(member -> member.roles().contains(Role.STORE))
                .map(member -> StoreNodes.entry(member.id(), member.zone()))
                .sorted()
                .toList();
        Membership first = new Membership(
                1,
                Stream.concat(Cluster.MEMBERS.stream(), members.stream())
                        .map(Fleet::entry)
                        .toList(),
                voters,
                StoreEpoch.first(1, list, List.of()),
                List.of());
        scene.call(engine -> engine.node()
                .catalog()
                .swap(new Transaction().replace(engine.node().catalog().read(Membership.FAMILY, ""), first)));
        cluster.machines.forEach(Machine::crash);
        cluster.fleet = this;
        cluster.storeNodes = stores;
        members.forEach(member -> keepers.put(member.id(), new Machine(cluster, member)));
        keepers.values().forEach(Machine::start);
        cluster.machines.forEach(Machine::start);
        Tasks.repeat(scene.outside, "change the voters", 300, this::followTheMap);
        pass(2000);
    }

    void enrol(Machine machine, Node node) {
        Enrolment.start(
                node,
                entry(machine.member),
                () -> new Checkup(
                        0,
                        machine.member.roles().contains(Role.STORE)
                                ? new Checkup.Store(
                                        !full.contains(machine.id),
                                        1000,
                                        100,
                                        0,
                                        List.of(),
                                        stores.cutOff.contains(machine.id) ? List.of() : List.copyOf(stores.cutOff))
                                : null));
        if (machine.member.roles().contains(Role.STORE)) {
            stores.started(machine);
        }
        if (machine.role == Role.POINTER) {
            new Reconciler(node, policy, new Group(machine.id)).start();
        }
    }

    Membership membership() {
        return cluster.pointers.get(Membership.FAMILY, "");
    }

    List<String> listed() {
        return StoreEpoch.idsIn(membership().stores().list());
    }

    /** It enters by itself. */
    void add(String node) {
        Machine machine = new Machine(cluster, member(node));
        keepers.put(machine.id, machine);
        machine.start();
    }

    /** It is a member, and has yet to be started. */
    void register(String node) {
        Machine machine = new Machine(cluster, member(node));
        machine.start();
        machine.crash();
        keepers.put(machine.id, machine);
        request(new Requests.Add(entry(machine.member)));
    }

    <R> R request(Call<R> request) {
        String asked = running().getFirst();
        return scene.call(engine -> engine.node().await(engine.node().calls().send(asked, request, 10_000)));
    }

    void crash(String... ids) {
        Stream.of(ids).map(cluster::machine).forEach(Machine::crash);
    }

    void start(String... ids) {
        Stream.of(ids).map(cluster::machine).forEach(Machine::start);
    }

    /** These nodes reach only each other, and the bytes behind the store nodes among them. */
    void cutOff(String... ids) {
        stores.cutOff.addAll(List.of(ids));
        acrossTheCut(cluster.network::cut);
    }

    void heal() {
        acrossTheCut(cluster.network::mend);
        stores.cutOff.clear();
    }

    /** The store nodes repair meanwhile. */
    void pass(long millis) {
        for (long passed = 0; passed < millis; passed += 500) {
            scene.outside.sleep(500);
            stores.repair();
        }
    }

    void await(String what, BooleanSupplier condition) {
        for (long passed = 0; !condition.getAsBoolean(); passed += 500) {
            assertThat(passed).as("waiting until %s: %s", what, membership()).isLessThan(3 * REPLACE_AFTER_MILLIS);
            pass(500);
        }
    }

    private void acrossTheCut(BiConsumer<String, String> link) {
        Stream.concat(cluster.endpoints().stream(), keepers.keySet().stream())
                .filter(other -> !stores.cutOff.contains(other) && !other.equals(Network.STORE))
                .forEach(other -> stores.cutOff.forEach(id -> {
                    link.accept(id, other);
                    link.accept(other, id);
                }));
    }

    private List<String> running() {
        return voters.stream().filter(this::runs).toList();
    }

    private boolean runs(String id) {
        return keepers.get(id).life.isAlive() && !stores.cutOff.contains(id);
    }

    private void followTheMap() {
        List<String> wanted = membership().voters();
        if (running().size() > voters.size() / 2 && wanted.stream().allMatch(id -> voters.contains(id) || runs(id))) {
            assertThat(Stream.concat(voters.stream(), wanted.stream())
                            .filter(id -> voters.contains(id) != wanted.contains(id)))
                    .as("the change from %s to %s", voters, wanted)
                    .hasSizeLessThan(2);
            voters = wanted;
        }
    }

    private static Member member(String node) {
        String[] idAndZone = node.replace("+store", "").split("@", 2);
        Role role = Role.valueOf(node.substring(0, node.indexOf('-')).toUpperCase(Locale.ROOT));
        return new Member(
                idAndZone[0],
                node.contains("+store") ? List.of(role, Role.STORE) : List.of(role),
                idAndZone.length == 2 ? idAndZone[1] : "");
    }

    private static Membership.Entry entry(Member member) {
        return new Membership.Entry(member, "", Membership.State.STAYING);
    }

    private final class Group implements Reconciler.Group {
        private final String id;

        Group(String id) {
            this.id = id;
        }

        @Override
        public boolean leads() {
            List<String> running = running();
            return !isLeaderless
                    && running.size() > voters.size() / 2
                    && running.get(term % running.size()).equals(id);
        }

        @Override
        public List<String> settledVoters() {
            return leads() ? voters : List.of();
        }
    }
}
