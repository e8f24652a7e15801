package almanac.server.pointer;

import almanac.engine.core.Role;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.port.PointerStore.Swap;
import almanac.engine.port.PointerStore.Update;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.net.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.FileUtils;

/**
 * Leads a throwaway group of two on loopback for a few seconds. A process that has only ever followed would otherwise load
 * and compile a leader's code at the worst moment, with every edit waiting. It shares nothing with the real group.
 */
final class Rehearsal {
    private static final int ENTRIES = 2000;
    private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(20);

    private Rehearsal() {}

    /** Blocks, and returns how many entries it committed. It deletes the folder before and after. */
    static int play(ClusterConfig cluster, Path folder, BooleanSupplier isCalledOff) throws IOException {
        FileUtils.deleteFully(folder);
        List<NodeConfig> cast = List.of(standIn("rehearsal-1"), standIn("rehearsal-2"));
        Admission admission = new Admission(
                cast.stream()
                        .map(node -> Admission.peer(node.id(), node.host() + ":" + node.raftPort()))
                        .toList(),
                new Image(
                        Position.firstOf(1, ThreadLocalRandom.current().nextLong()), new Changes(0, true, List.of())));
        ClusterConfig stage = new ClusterConfig(cluster.folder(), cast, Map.of());
        Sockets plain = new PeerNetwork(cluster.secret()).sockets();
        List<RaftRun> runs = new ArrayList<>();
        try (Feed feed = new Feed()) {
            feed.start();
            for (NodeConfig node : cast) {
                Path run = new MemberDisk(folder.resolve(node.id())).install(admission.image());
                runs.add(new RaftRun(stage, node, plain, run, admission, 1, Pledge.unkept(), feed::wake));
            }
            return lead(runs, feed, isCalledOff);
        } finally {
            for (RaftRun run : runs) {
                run.close();
            }
            FileUtils.deleteFully(folder);
        }
    }

    private static int lead(List<RaftRun> runs, Feed feed, BooleanSupplier isCalledOff) {
        Swap swap = new Swap(List.of(), List.of(new Update("rehearsal", new byte[32])));
        byte[] entry = Wire.entry(List.of(Wire.swaps(Collections.nCopies(4, swap))));
        UUID client = UUID.randomUUID();
        long endNanos = System.nanoTime() + MOST_NANOS;
        int committed = 0;
        for (long call = 1;
                committed < ENTRIES && System.nanoTime() - endNanos < 0 && !isCalledOff.getAsBoolean();
                call++) {
            RaftRun leader = runs.stream().filter(RaftRun::leads).findAny().orElse(null);
            if (leader == null) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
                continue;
            }
            var _ = feed.changesAfter(
                    new Feed.Question(leader.map(), leader.map().revision(), null), 0);
            committed += leader.submit(client, call, entry)
                    .handle((_, failure) -> failure == null ? 1 : 0)
                    .completeOnTimeout(0, 1, TimeUnit.SECONDS)
                    .join();
        }
        return committed;
    }

    private static NodeConfig standIn(String id) throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            URI url = URI.create("http://127.0.0.1:1");
            return new NodeConfig(id, List.of(Role.POINTER), url, id, null, null, null, null, free.getLocalPort());
        }
    }
}
