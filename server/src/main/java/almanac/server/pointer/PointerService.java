package almanac.server.pointer;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.engine.members.Reconciler;
import almanac.engine.port.PointerStore.Changes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.SavedMembers;
import almanac.server.disk.ProofFolder;
import almanac.server.identity.Inquest;
import almanac.server.identity.NodeIdentity;
import almanac.server.identity.Point;
import almanac.server.identity.Witness;
import almanac.server.net.PeerNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The pointer role of a node: one member of the Raft group that holds the compare-and-swap map. */
public final class PointerService implements Reconciler.Group, AutoCloseable {
    private static final String RATIS_LEVEL = "org.slf4j.simpleLogger.log.org.apache.ratis";
    private static final long REPORT_MILLIS = 3000;

    static {
        // Ratis logs each retry to an absent peer. The member's own log and status say what matters.
        System.getProperties().putIfAbsent(RATIS_LEVEL, "error");
        // These two report each call that arrives while Ratis is closing as an error.
        System.getProperties().putIfAbsent(RATIS_LEVEL + ".server.RaftServer$Division", "off");
        System.getProperties().putIfAbsent(RATIS_LEVEL + ".server.impl.SnapshotInstallationHandler", "off");
    }

    /** Decides on a cold start, as {@link Inquest#approve} does. */
    public interface Approval {
        Inquest.Findings approve(Changes map, boolean forced, @Nullable Point shown);

        /** As {@link Inquest#isOfLatestEra}. Where there is no store, nothing speaks against it. */
        default boolean isOfLatestEra(Changes map) {
            return true;
        }

        static Approval by(Inquest inquest) {
            return new Approval() {
                @Override
                public Inquest.Findings approve(Changes map, boolean forced, @Nullable Point shown) {
                    return inquest.approve(map, forced, shown);
                }

                @Override
                public boolean isOfLatestEra(Changes map) {
                    return inquest.isOfLatestEra(map);
                }
            };
        }
    }

    private final EraGuard guard;
    private final Feed feed = new Feed();
    private final MemberCalls calls;
    private final Member member;
    private final PointerEndpoint endpoint;
    private volatile boolean closed;

    private PointerService(
            ClusterConfig cluster, NodeConfig node, PeerNetwork network, Witness witness, Approval approval) {
        MemberDisk disk = disk(cluster, node);
        this.guard = new EraGuard(witness, approval, disk);
        this.calls = new MemberCalls(network);
        this.member = new Member(
                cluster, node, disk, ProofFolder.of(node.id(), cluster.folderOf(node)), guard, calls, feed::wake);
        this.endpoint = new PointerEndpoint(network, member, feed);
    }

    /** Binds the node's pointer port and returns. The member then finds its way into the group, whatever its disk holds. */
    public static PointerService start(
            ClusterConfig cluster, NodeConfig node, PeerNetwork network, Witness witness, Approval approval) {
        PointerService service = new PointerService(cluster, node, network, witness, approval);
        try {
            // The port comes first: it keeps a second process of this node away from the folder.
            service.endpoint.listen(node);
        } catch (RuntimeException e) {
            service.close();
            throw e;
        }
        service.feed.start();
        service.member.start();
        // On one machine the members would only take its processors from each other.
        if (cluster.spansHosts() && cluster.with(Role.POINTER).size() > 1) {
            Thread.ofPlatform().name("pointer-rehearsal").daemon().start(() -> service.rehearse(cluster, node));
        }
        return service;
    }

    /** Gives a node of a new cluster an empty map. Refuses a folder that has been in use. */
    public static void format(ClusterConfig cluster, NodeConfig node) {
        format(cluster, node, new Changes(0, true, List.of()));
    }

    /** As {@link #format(ClusterConfig, NodeConfig)}, with a map from a backup. Give every pointer node the same one. */
    public static void format(ClusterConfig cluster, NodeConfig node, Changes completeMap) {
        if (!completeMap.complete()) {
            throw new IllegalArgumentException("a pointer node can be formatted only with a complete map");
        }
        try {
            MemberDisk disk = disk(cluster, node);
            if (disk.load()
                    .filter(own -> own.position().isAfter(Position.FORMATTED)
                            || own.map().revision() > completeMap.revision())
                    .isPresent()) {
                throw new IllegalStateException(
                        "pointer node " + node.id() + " already holds data; empty its folder to format it");
            }
            Files.deleteIfExists(SavedMembers.of(cluster, node).file());
            disk.install(new Image(Position.FORMATTED, completeMap));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether the node's folder here has been part of a running group. */
    public static boolean hasRun(ClusterConfig cluster, NodeConfig node) throws IOException {
        return disk(cluster, node)
                .load()
                .filter(own -> own.position().isAfter(Position.FORMATTED))
                .isPresent();
    }

    /**
     * Lets this stopped node's next start, within an hour, go ahead with a majority of the members in place of all. Swaps that only the
     * absent members hold are lost, which can happen only if a present member's disk is also old or empty.
     *
     * @return false, and it is not forced, if the others are working. They would go on to save writes that nobody meant to give up
     */
    public static boolean force(ClusterConfig cluster, NodeConfig node) {
        try {
            if (isGroupWorking(cluster.beside(SavedMembers.of(cluster, node).read()))) {
                disk(cluster, node).endForce();
                return false;
            }
            disk(cluster, node).markForced();
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Asks the pointer nodes that are known here, and all that those know, since some may have joined while this one was down. */
    private static boolean isGroupWorking(ClusterConfig cluster) {
        try (MemberCalls calls = new MemberCalls(PeerNetwork.forOperator(cluster))) {
            Set<NodeConfig> members = new HashSet<>();
            List<NodeConfig> unasked = cluster.with(Role.POINTER);
            while (members.addAll(unasked)) {
                unasked = answers(calls, unasked, Wire.MEMBERS, Roll::read)
                        .flatMap(roll -> roll.members().stream())
                        .filter(member -> !members.contains(member))
                        .distinct()
                        .toList();
            }
            Map<String, Report> byId = new HashMap<>();
            answers(calls, members, Wire.REPORT, Report::read).forEach(report -> byId.put(report.id(), report));
            List<Report> reports = List.copyOf(byId.values());
            return reports.stream()
                    .anyMatch(report -> report.leads() && new Census(report, reports, List.of()).hasQuorum(report));
        }
    }

    /** Those that come in time. */
    private static <T> Stream<T> answers(
            MemberCalls calls, Collection<NodeConfig> members, String path, Function<byte[], T> reader) {
        return members.stream()
                .map(member -> calls.tell(member, path, MemberCalls.EMPTY, REPORT_MILLIS)
                        .thenApply(bytes -> Stream.of(reader.apply(bytes)))
                        .exceptionally(_ -> Stream.empty()))
                .toList()
                .stream()
                .flatMap(CompletableFuture::join);
    }

    /** Takes in other members and seeds. The group's voters follow the map, and not these. */
    public void learn(ClusterConfig cluster) {
        member.learn(cluster);
    }

    /** Takes in the members as a seed knows them, only to ask their pointer nodes. */
    public void hear(Membership members) {
        member.hear(members);
    }

    /** A member that can do nothing while its disk is lost counts as absent. */
    public void watchDisk(BooleanSupplier isLost) {
        member.watchDisk(isLost);
    }

    @Override
    public boolean leads() {
        RaftRun run = member.run();
        return run != null && run.leads();
    }

    @Override
    public List<String> settledVoters() {
        RaftRun run = member.run();
        return run != null && run.leads() ? run.settledVoters() : List.of();
    }

    /** Before a planned stop: if this member leads, another takes over without waiting for an election. Blocks briefly. */
    public void handOver() {
        member.handOver();
    }

    /** A slow member that leads hands over to one that isn't. */
    public void setSlow(boolean slow) {
        member.setSlow(slow);
    }

    public NodeIdentity.Member guard() {
        return guard;
    }

    /** Whether this is a voting member that has caught up, or a spare, in a group with a leader. */
    public boolean isReady() {
        return member.report().ready() || member.isSpare();
    }

    /** The fields are listed in server/README.md. */
    public Map<String, Object> status() {
        return member.status();
    }

    private void rehearse(ClusterConfig cluster, NodeConfig node) {
        while (!closed && !isReady()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
        }
        try {
            Rehearsal.play(
                    cluster,
                    cluster.folderOf(node).resolve("rehearsal"),
                    () -> closed || member.report().leads());
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(PointerService.class)
                    .warn("This member could not rehearse, so it will be slow when it first leads", e);
        }
    }

    private static MemberDisk disk(ClusterConfig cluster, NodeConfig node) {
        return new MemberDisk(cluster.folderOf(node).resolve("pointer"));
    }

    @Override
    public void close() {
        closed = true;
        member.close();
        endpoint.close();
        feed.close();
        calls.close();
    }
}
