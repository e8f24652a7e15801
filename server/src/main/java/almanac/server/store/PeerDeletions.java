package almanac.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Role;
import almanac.engine.port.ObjectStore.Lane;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.disk.Seal;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Passes deletions on to the store nodes that missed them, before anything is copied from those. Each names one put of an object,
 * by its whole seal, so it can't harm a later one. Calls block, but for {@link #heed}.
 */
final class PeerDeletions {
    private static final String PREFIX_AND_VERSION = "owed-1-";

    private final Path folder;
    private final String self;
    private final LocalObjects objects;
    private final Line line;
    private final Map<String, OwedDeletions> owed = new ConcurrentHashMap<>();
    /** All other store nodes, since one that was replaced may come back. */
    private volatile List<String> members = List.of();

    private boolean hasAsked;

    PeerDeletions(Path folder, String self, LocalObjects objects, Line line) {
        this.folder = folder;
        this.self = self;
        this.objects = objects;
        this.line = line;
    }

    void heed(ClusterConfig cluster) {
        members = cluster.with(Role.STORE).stream()
                .map(NodeConfig::id)
                .filter(id -> !id.equals(self))
                .toList();
    }

    void note(List<Seal> deleted) {
        members.forEach(id -> owedTo(id).add(deleted));
    }

    /** Calls a peer once it has dropped what this node has deleted. */
    <T> T tellBefore(Replica peer, Supplier<T> call) {
        return owedTo(peer.node().id()).settleBefore(page -> tell(peer, stillGone(page)), call);
    }

    private void tell(Replica peer, List<Seal> deleted) {
        if (!deleted.isEmpty()) {
            line.post(peer.node(), Wire.DROP, Wire.SEALS.encode(deleted), Patience.with(Lane.BULK, peer))
                    .join();
        }
    }

    Wire.Owed answer(Wire.OwedTo question) {
        List<Seal> page =
                members.contains(question.node()) ? owedTo(question.node()).page(question.page()) : List.of();
        return new Wire.Owed(stillGone(page), page.size() == OwedDeletions.PAGE);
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
            objects.drop(answer.seals());
            for (int page = 1; answer.hasMore(); page++) {
                answer = ask(peer, page).join();
                objects.drop(answer.seals());
            }
        });
        hasAsked = true;
    }

    private CompletableFuture<Wire.Owed> ask(Replica peer, int page) {
        return line.post(
                        peer.node(),
                        Wire.OWED,
                        Wire.OWED_TO.encode(new Wire.OwedTo(self, page)),
                        Patience.with(Lane.PROMPT, peer))
                .thenApply(Wire.OWED_PAGE::decode)
                .exceptionally(_ -> new Wire.Owed(List.of(), false));
    }

    /** At a stop. */
    void save() {
        owed.values().forEach(OwedDeletions::noteAbsence);
    }

    /** A peer with the old put of a name sees no need to copy the same content again, so it must keep that. */
    private List<Seal> stillGone(List<Seal> deleted) {
        return deleted.stream()
                .filter(seal -> objects.catalog().find(seal.name()) == null)
                .toList();
    }

    private OwedDeletions owedTo(String id) {
        return owed.computeIfAbsent(
                id,
                _ -> new OwedDeletions(
                        folder.resolve(PREFIX_AND_VERSION + URLEncoder.encode(id, UTF_8)), System::currentTimeMillis));
    }
}
