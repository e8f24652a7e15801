package almanac.server.store;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Versioned;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The store nodes that have left this node's list and still run. Puts under the old list count them in their majorities, so one of them may have
 * the only replica that a lost disk leaves. They are followed like any peer until a command has seen that list struck. Any thread.
 */
public final class Leavers {
    /** By id, since cluster.json no longer has their addresses. `cluster remove` writes it before that file. */
    public static final Family<NodeConfig> FAMILY = Family.of("leaving-store/", NodeConfig.class);

    /** A node that cluster.json doesn't name can't start again, so one that won't show its objects counts as a lost disk. */
    private static final long LOST_AFTER_MILLIS = 10_000;

    private final List<Replica> probed = new CopyOnWriteArrayList<>();
    private final Function<Replica, PeerFollower> follow;
    private volatile List<PeerFollower> followers = List.of();
    private int turn;

    Leavers(Line probes, Function<Replica, PeerFollower> follow) {
        this.follow = follow;
        Replica.watch(probed, probes);
    }

    public static List<NodeConfig> in(Catalog catalog) {
        return catalog.list(FAMILY, "").stream().map(Versioned::get).toList();
    }

    synchronized void set(List<NodeConfig> nodes) {
        if (!nodes.equals(probed.stream().map(Replica::node).toList())) {
            probed.clear();
            nodes.forEach(node -> probed.add(new Replica(node)));
            followers = probed.stream().map(follow).toList();
        }
    }

    /** Without those that count as lost. */
    Stream<PeerFollower> followers() {
        return followers.stream().filter(follower -> follower.silentMillis() < LOST_AFTER_MILLIS);
    }

    /** Tries the next in turn, also one that counts as lost. Blocks, and is called again and again by one thread. */
    void catchUp() throws IOException {
        List<PeerFollower> all = followers;
        if (!all.isEmpty()) {
            turn = (turn + 1) % all.size();
            all.get(turn).catchUp();
        }
    }
}
