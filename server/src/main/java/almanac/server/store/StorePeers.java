package almanac.server.store;

import almanac.engine.port.StoreEpoch;
import almanac.server.config.ClusterConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A store node's placement, and a {@link PeerFollower} for each other node in it. Any thread. */
final class StorePeers {
    private record View(Placement placement, List<PeerFollower> followers) {}

    private final String self;
    private final Line line;
    private final PeerCopies copies;
    private final PeerDeletions deletions;
    private final long settleMillis;
    private volatile View view;
    private volatile boolean hasHeededMap;

    StorePeers(
            ClusterConfig cluster,
            String self,
            Line line,
            PeerCopies copies,
            PeerDeletions deletions,
            long settleMillis) {
        this.self = self;
        this.line = line;
        this.copies = copies;
        this.deletions = deletions;
        deletions.heed(cluster);
        this.settleMillis = settleMillis;
        view = viewOf(new Placement(cluster, null), List.of(), true);
    }

    /** Takes in members that are no older than this process. The first of them say whom it must reconcile with. */
    synchronized void heed(ClusterConfig cluster) {
        deletions.heed(cluster);
        View before = view;
        Placement next = new Placement(cluster, before.placement);
        boolean isFirst = !hasHeededMap;
        boolean wasMisled =
                isFirst && !next.epoch().lists().equals(before.placement.epoch().lists());
        hasHeededMap = true;
        view = viewOf(next, wasMisled ? List.of() : before.followers, isFirst);
    }

    private View viewOf(Placement placement, List<PeerFollower> kept, boolean isFirst) {
        List<PeerFollower> followers = new ArrayList<>();
        for (Replica peer : placement.nodes()) {
            String id = peer.node().id();
            PeerFollower known = kept.stream()
                    .filter(each -> each.peerId().equals(id))
                    .findAny()
                    .orElse(null);
            if (known != null && known.peer().equals(peer)) {
                followers.add(known);
            } else if (!id.equals(self)) {
                followers.add(new PeerFollower(peer, line, copies, deletions, this::placement, self, settleMillis));
                if (isFirst ? !sharesAList(placement, id) : known == null) {
                    followers.getLast().excuse();
                }
            }
        }
        return new View(placement, followers);
    }

    private boolean sharesAList(Placement placement, String peer) {
        return placement.epoch().lists().stream()
                .map(StoreEpoch::idsIn)
                .anyMatch(ids -> ids.contains(self) && ids.contains(peer));
    }

    synchronized void reconcileAnew() {
        followers().filter(each -> sharesAList(placement(), each.peerId())).forEach(PeerFollower::startOver);
    }

    /** Unless the list has changed. A pass under the next list begins only after this, so it can't count on the object. */
    synchronized void dropUnder(Placement judge, LocalObjects objects, String stray) throws IOException {
        if (placement().listNumber() == judge.listNumber()) {
            objects.dropStray(stray);
        }
    }

    Placement placement() {
        return view.placement;
    }

    /** Not the one that the folder remembers, which may be that of a cluster that is now being recovered. */
    long fence() {
        return hasHeededMap ? placement().epoch().fence() : 0;
    }

    Stream<PeerFollower> followers() {
        return view.followers.stream();
    }

    Wire.RepairLag repairLag() {
        View now = view;
        StoreEpoch epoch = now.placement.epoch();
        long millis = 0;
        for (PeerFollower follower : now.followers) {
            if (!epoch.away().contains(follower.peerId())) {
                millis = Math.max(millis, follower.lagMillis(now.placement.listNumber()));
            } else if (follower.isNeeded()) {
                millis = Long.MAX_VALUE;
            }
        }
        return new Wire.RepairLag(epoch.fence(), epoch.isFenced() ? millis : Long.MAX_VALUE);
    }
}
