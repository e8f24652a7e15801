package almanac.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Role;
import almanac.engine.port.ObjectStore.Lane;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.disk.Seal;
import java.io.File;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Passes deletions on to the store nodes that missed them, before anything is copied from those. Each names one put of an object,
 * by its whole seal, so it can't harm a later one. Calls block, but for {@link #heed}.
 *
 * <p>A deletion holds only on its branch of history. After a forced start the map may name the object again, and the node that
 * missed the deletion has the last replica.
 */
final class PeerDeletions {
    private static final String PREFIX = "owed-";
    private static final int VERSION = 2;

    private record Debts(long branch, Map<String, OwedDeletions> byNode) {}

    private final Path folder;
    private final String self;
    private final LocalObjects objects;
    private final Line line;
    private final LongSupplier branch;
    private final Object branching = new Object();
    private @Nullable Debts debts;
    /** All other store nodes, since one that was replaced may come back. */
    private volatile List<String> members = List.of();

    private boolean hasAsked;

    PeerDeletions(Path folder, String self, LocalObjects objects, Line line, LongSupplier branch) {
        this.folder = folder;
        this.self = self;
        this.objects = objects;
        this.line = line;
        this.branch = branch;
    }

    void heed(ClusterConfig cluster) {
        members = cluster.with(Role.STORE).stream()
                .map(NodeConfig::id)
                .filter(id -> !id.equals(self))
                .toList();
    }

    /** The present one. The deletions of all others are forgotten by now. */
    long branch() {
        return debts().branch;
    }

    void note(Wire.Deleted deleted) {
        Debts now = debts();
        if (deleted.branch() == now.branch) {
            members.forEach(id -> owedTo(id, now).add(deleted.seals()));
        }
    }

    void drop(Wire.Deleted deleted) {
        if (deleted.branch() == branch()) {
            objects.drop(deleted.seals());
        }
    }

    /** Calls a peer once it has dropped what this node has deleted. */
    <T> T tellBefore(Replica peer, Supplier<T> call) {
        Debts now = debts();
        return owedTo(peer.node().id(), now).settleBefore(page -> tell(peer, stillGone(page, now)), call);
    }

    private void tell(Replica peer, Wire.Deleted deleted) {
        if (!deleted.seals().isEmpty()) {
            line.post(peer.node(), Wire.DROP, Wire.DELETED.encode(deleted), Patience.with(Lane.BULK, peer))
                    .join();
        }
    }

    Wire.Owed answer(Wire.OwedTo question) {
        Debts now = debts();
        OwedDeletions.Page page = members.contains(question.node())
                ? owedTo(question.node(), now).page(question.position())
                : OwedDeletions.Page.NONE;
        return new Wire.Owed(stillGone(page.seals(), now), page.next());
    }

    /**
     * Comes before this node first offers its objects. A peer that has joined or been emptied meanwhile knows of no deletion, and
     * may come to copy before the others have told. Those that don't answer now tell later.
     */
    synchronized void askOnce(List<Replica> peers) {
        if (hasAsked) {
            return;
        }
        Map<Replica, CompletableFuture<Wire.Owed>> firstPages =
                peers.stream().collect(Collectors.toMap(peer -> peer, peer -> ask(peer, 0)));
        firstPages.forEach((peer, first) -> {
            Wire.Owed answer = first.join();
            drop(answer.deleted());
            while (answer.next() != OwedDeletions.END) {
                answer = ask(peer, answer.next()).join();
                drop(answer.deleted());
            }
        });
        hasAsked = true;
    }

    private CompletableFuture<Wire.Owed> ask(Replica peer, long position) {
        return line.post(
                        peer.node(),
                        Wire.OWED,
                        Wire.OWED_TO.encode(new Wire.OwedTo(self, position)),
                        Patience.with(Lane.PROMPT, peer))
                .thenApply(Wire.OWED_PAGE::decode)
                .exceptionally(_ -> new Wire.Owed(new Wire.Deleted(0, List.of()), OwedDeletions.END));
    }

    /** At a stop. */
    void save() {
        debts().byNode.values().forEach(OwedDeletions::noteAbsence);
    }

    /** A peer with the old put of a name sees no need to copy the same content again, so it must keep that. */
    private Wire.Deleted stillGone(List<Seal> deleted, Debts of) {
        return new Wire.Deleted(
                of.branch,
                deleted.stream()
                        .filter(seal -> objects.catalog().find(seal.name()) == null)
                        .toList());
    }

    private OwedDeletions owedTo(String id, Debts of) {
        return of.byNode.computeIfAbsent(
                id,
                _ -> new OwedDeletions(
                        folder.resolve(prefixOf(of.branch) + URLEncoder.encode(id, UTF_8)),
                        () -> Math.max(
                                System.currentTimeMillis(), objects.catalog().latestPutMillis())));
    }

    private Debts debts() {
        synchronized (branching) {
            long now = branch.getAsLong();
            if (debts == null || debts.branch != now) {
                objects.catalog().forgetDeletions();
                deleteFilesOfOtherBranches(now);
                debts = new Debts(now, new ConcurrentHashMap<>());
            }
            return debts;
        }
    }

    /** One that stays is not read, and goes at the next start. */
    private void deleteFilesOfOtherBranches(long kept) {
        File[] files =
                folder.toFile().listFiles((_, name) -> name.startsWith(PREFIX) && !name.startsWith(prefixOf(kept)));
        for (File file : files == null ? new File[0] : files) {
            var _ = file.delete();
        }
    }

    private static String prefixOf(long branch) {
        return PREFIX + VERSION + "-" + Long.toHexString(branch) + "-";
    }
}
