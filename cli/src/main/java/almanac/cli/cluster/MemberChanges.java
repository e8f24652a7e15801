package almanac.cli.cluster;

import static java.util.Objects.requireNonNull;

import almanac.cli.cluster.RollingRestart.Scope;
import almanac.engine.catalog.Membership;
import almanac.engine.core.Levels;
import almanac.engine.core.Role;
import almanac.engine.members.Reconciler.Outlook;
import almanac.engine.members.Requests;
import almanac.engine.members.Upgrades;
import almanac.engine.members.Wait;
import almanac.engine.tenant.Token;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.net.PeerNetwork;
import almanac.server.node.ClusterCalls;
import almanac.server.node.OperatorMap;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Asks a running cluster for a change of its members, and waits for it. The cluster makes the change, also if this command
 * is ended. Only this folder's processes and its cluster.json are looked after here.
 */
public final class MemberChanges implements AutoCloseable {
    /** A full store node drops what belongs elsewhere only every 30 s. */
    private static final Duration STUCK = Duration.ofSeconds(40);

    private final FileChannel turn;
    private final LocalCluster processes;
    private final Machines machines;
    private final ClusterCalls calls;
    private final Watch watch;
    private final Consumer<String> log;
    private final boolean force;

    /** With {@code force} it goes ahead although lookups will fail. On separate machines, {@code log} gives orders. */
    public MemberChanges(LocalCluster processes, Consumer<String> log, boolean force) throws IOException {
        this.turn = processes.takeTurn();
        this.processes = processes;
        ClusterConfig file = processes.readFile();
        this.machines = new Machines(processes, log);
        this.calls = new ClusterCalls(file, PeerNetwork.forOperator(file));
        this.watch = new Watch(file, machines, log).withoutStoppedNodes();
        this.log = log;
        this.force = force;
    }

    /** Returns once the new node is ready, and has its vote and its share of the store if it is to have them. */
    public NodeConfig add(ClusterFiles.Member member) throws IOException, InterruptedException {
        if (processes.isOnThisMachine() && !member.host().equals(Ports.LOOPBACK)) {
            throw new ClusterException("this cluster listens on loopback, where " + member.host() + " can't reach it");
        }
        ClusterConfig file = processes.readFile();
        NodeConfig node = ClusterFiles.next(file.beside(calls.welcome().members()), member, null);
        if (machines.runsHere(node)) {
            Ports.requireFree(node);
        }
        ClusterConfig next = enter(file, node, calls);
        if (!machines.runsHere(node)) {
            log.accept(
                    "Now copy the files of " + file.folder() + " to " + node.host() + ". No other machine needs them.");
        }
        machines.start(next, node);
        awaitEntry(next.node(node.id()));
        return next.node(node.id());
    }

    /** The file comes first, so that an interrupted command leaves no member that nothing can start. */
    static ClusterConfig enter(ClusterConfig file, NodeConfig node, ClusterCalls calls) throws IOException {
        ClusterConfig next = file.without(node.id()).plus(node);
        next.write();
        try {
            calls.request(new Requests.Add(node.entry()));
        } catch (ClusterException refusal) {
            file.write();
            throw refusal;
        }
        return next;
    }

    void awaitEntry(NodeConfig node) throws IOException, InterruptedException {
        watch.await(node.id() + " is ready", () -> {
            machines.requireRunning(node);
            return watch.seenBy(node).says(node, "ready");
        });
        if (node.has(Role.POINTER) || node.has(Role.STORE)) {
            await(
                    node.id() + " answers the pointer nodes",
                    Set.of(),
                    outlook -> outlook.up().contains(node.id())
                            && outlook.membership().find(node.id()).stream()
                                    .noneMatch(entry -> entry.state() == Membership.State.REPLACED));
        }
        if (node.has(Role.POINTER)) {
            await("the voters have changed", Set.of(Wait.VOTERS), _ -> true);
        }
        if (node.has(Role.STORE)) {
            if (members().listedStores().stream().allMatch(Ports::isListening)) {
                await(node.id() + " has its share of the store", Set.of(Wait.STORES), _ -> true);
            } else {
                log.accept("A store node is down. " + node.id()
                        + " gets its share once that is back, replaced or removed.");
            }
        }
    }

    /** Returns once the node holds no copy and runs no upload. It gets no new work while another node can take it. */
    public void drain(String id) throws IOException, InterruptedException {
        watch.doWithout(members().node(id));
        calls.request(new Requests.Drain(id, force));
        await(id + " is drained", Set.of(id), _ -> true);
    }

    public void cancelDrain(String id) {
        calls.request(new Requests.Keep(members().node(id).id()));
    }

    /**
     * Returns once the node is out of the cluster, and stops it. It may be dead already. Its folder stays.
     *
     * @param isLost the operator's word that a store node is gone for good. Nothing else gives up its disk
     */
    public void remove(String id, boolean isLost) throws IOException, InterruptedException {
        ClusterConfig cluster = members();
        Membership before = requireNonNull(cluster.membership());
        remove((before.find(id).isPresent() ? cluster : processes.readFile()).node(id), before, isLost);
    }

    private void remove(NodeConfig node, Membership before, boolean isLost) throws IOException, InterruptedException {
        String id = node.id();
        watch.doWithout(node);
        if (before.find(id).isPresent()) {
            calls.request(new Requests.Remove(id, isLost, force));
            await(
                    id + " has left",
                    node.has(Role.STORE) ? Set.of(id, Wait.STORES) : Set.of(id),
                    outlook -> !outlook.membership().isLeaving(id));
            if (calls.welcome().members().isRemaining(id)) {
                throw new ClusterException("the removal of " + id + " was cancelled");
            }
            await("the voters have changed", Set.of(Wait.VOTERS), _ -> true);
        }
        if (machines.runsHere(node) || Ports.isListening(node)) {
            machines.stop(node);
        }
        processes.forget(id, before);
    }

    /** Starts the nodes that are stopped, ends the changes that are under way, and restarts the others, or those that need it. */
    public List<NodeConfig> restart(boolean onlyChanged) throws IOException, InterruptedException {
        return restart(onlyChanged ? Scope.CHANGED : Scope.ALL);
    }

    /** The same for the nodes that run another release than this command, be it older or newer. The level stays. */
    public List<NodeConfig> upgrade() throws IOException, InterruptedException {
        return restart(Scope.OTHER_RELEASES);
    }

    public int level() {
        return calls.welcome().level().number();
    }

    /** Raises the level to this release's highest, and returns the one that it had. */
    public int finishUpgrade() {
        int before = level();
        calls.request(new Upgrades.Raise(Levels.OWN.highest()));
        // After a scheduler's restarts, the last node's tables still have their second copies.
        calls.request(new Requests.Restart(List.of()));
        return before;
    }

    /** Returns once the node is safe to stop. Its tables that have one copy keep a second until the next restart or upgrade ends. */
    public void prepareStop(String id) throws IOException, InterruptedException {
        new RollingRestart(machines, watch, calls, force, Scope.ALL)
                .prepareStop(inService(), members().node(id));
    }

    private List<NodeConfig> restart(Scope scope) throws IOException, InterruptedException {
        for (NodeConfig node : processes.readFile().nodes()) {
            OwnRelease.requireFit(node, watch.seenBy(node));
        }
        RollingRestart restart = new RollingRestart(machines, watch, calls, force, scope);
        restart.revive(processes.readFile());
        Membership members = calls.welcome().members();
        for (NodeConfig node : processes.readFile().named(members.retired())) {
            remove(node, members, false);
        }
        for (NodeConfig node : processes.readFile().under(members).nodes()) {
            if (members.isLeaving(node.id())) {
                remove(node, members, false);
            }
        }
        nameThoseAway("any changed settings");
        List<NodeConfig> restarted = restart.roll(inService());
        await("the members are settled", Set.of(Wait.VOTERS, Wait.STORES), _ -> true);
        return restarted;
    }

    public void rotateAdminToken() throws IOException, InterruptedException {
        ClusterConfig cluster = inService();
        nameThoseAway("the new admin.token");
        try (OperatorMap map = new OperatorMap(cluster, PeerNetwork.forOperator(cluster))) {
            Consumer<String> revoke = old -> {
                Token replaced = Token.ofReplacedAdmin(old);
                map.set(Token.FAMILY, replaced.grant().credential(), replaced);
            };
            new Rotation(this::inService, machines, log, revoke).run(cluster.adminTokenFile(), _ -> {});
        }
    }

    /** For after a rotation. Returns their ids. */
    public List<String> revokeTokensMadeSince(Instant leaked) throws IOException {
        return LeakedAdminToken.revokeMadeSince(leaked, inService(), log);
    }

    /** Restarts the pointer nodes, one at a time. */
    public void rotateSecret() throws IOException, InterruptedException {
        nameThoseAway("the new cluster.secret");
        new Rotation(this::inService, machines, log, _ -> {})
                .run(
                        processes.readFile().secretFile(),
                        now -> new RollingRestart(machines, now, calls, force, Scope.CHANGED).roll(inService()));
    }

    private void nameThoseAway(String lacked) {
        ClusterConfig inService = inService();
        for (NodeConfig node : members().nodes()) {
            if (inService.named(List.of(node.id())).isEmpty()) {
                log.accept(node.id() + " is away and was replaced, so it is left out. Give it " + lacked
                        + " before it returns.");
            }
        }
    }

    private ClusterConfig members() {
        return processes.readFile().under(calls.welcome().members());
    }

    /** The members, but for those that were replaced and are still away, and this file's nodes that have yet to enter. */
    private ClusterConfig inService() {
        Membership members = calls.welcome().members();
        ClusterConfig cluster = processes.readFile().beside(members);
        for (Membership.Entry entry : members.nodes()) {
            if (entry.state() == Membership.State.REPLACED && !Ports.isListening(cluster.node(entry.id()))) {
                cluster = cluster.without(entry.id());
            }
        }
        return cluster;
    }

    /** Until the goal holds, and nothing waits about those subjects. It gives up on what only a person can mend. */
    private void await(String what, Set<String> subjects, Predicate<Outlook> goal)
            throws IOException, InterruptedException {
        Map<Wait, Long> sinceNanos = new LinkedHashMap<>();
        watch.await(
                () -> what
                        + sinceNanos.keySet().stream()
                                .map(wait -> "\n  " + wait.text())
                                .collect(Collectors.joining()),
                () -> {
                    Outlook outlook = calls.outlook();
                    List<Wait> waits = outlook.waits().stream()
                            .filter(wait -> subjects.contains(wait.subject()))
                            .toList();
                    sinceNanos.keySet().retainAll(waits);
                    for (Wait wait : waits) {
                        long nanos = System.nanoTime() - sinceNanos.computeIfAbsent(wait, _ -> System.nanoTime());
                        if (wait.needsPerson() && nanos > STUCK.toNanos()) {
                            throw new ClusterException(wait.text() + " The change then goes on by itself.");
                        }
                    }
                    return waits.isEmpty() && goal.test(outlook);
                });
    }

    @Override
    public void close() throws IOException {
        calls.close();
        turn.close();
    }
}
