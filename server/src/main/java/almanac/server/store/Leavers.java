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
 * the only replica that a lost disk leaves. They are followed like any peer until a command has seen that list struck,
 * however long they are silent: no node can tell that its disk is not an old one, so only the operator can give one up. Any thread.
 */
public final class Leavers {
    /** By id, since cluster.json no longer has their addresses. `cluster remove` writes it before that file. */
    public static final Family<NodeConfig> FAMILY = Family.of("leaving-store/", NodeConfig.class);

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

    Stream<PeerFollower> followers() {
        return followers.stream();
    }

    /** Tries the next in turn. Blocks, and is called again and again by one thread. */
    void catchUp() throws IOException {
        List<PeerFollower> all = followers;
        if (!all.isEmpty()) {
            turn = (turn + 1) % all.size();
            all.get(turn).catchUp();
        }
    }
}
