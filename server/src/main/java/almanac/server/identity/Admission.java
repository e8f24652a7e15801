package almanac.server.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.ErrorCode;
import almanac.engine.port.StoreNodes;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Decides whether this store node, if its folder is empty, may take a mark, and with it writes. The folder may stand in
 * for a volume that isn't mounted, and be thrown away. So it may only while every object has a replica on some node that
 * holds its share. Any thread.
 */
public final class Admission {
    private final Path folder;
    private final Witness witness;
    private final StoreNodeMarks store;
    private volatile Standing standing;

    public Admission(Path folder, Witness witness, StoreNodeMarks store) {
        this.folder = folder;
        this.witness = witness;
        this.store = store;
        this.standing = Standing.of(folder);
    }

    Standing standing() {
        return standing;
    }

    /** Fails with a {@link Refusal}, or with {@code UNAVAILABLE} while it depends on nodes that don't answer. */
    CompletableFuture<?> admit(Point point, Executor disk) {
        if (witness.point() != null) {
            return completedFuture(true);
        }
        return callRoll(point)
                .thenAcceptAsync(
                        roll -> {
                            roll.requireRoomForAnEmptyNode();
                            if (roll.isPastFirstStart() && witness.point() == null) {
                                moveOnTo(Standing.HEALING);
                            }
                        },
                        disk);
    }

    /** Blocks. Being ready isn't enough, since a node also gets so by copying from empty peers. */
    void settle(boolean ready) {
        Point point = witness.point();
        Standing now = standing;
        if (point == null || now == Standing.SETTLED || (now == Standing.HEALING && !ready)) {
            return;
        }
        Roll roll = callRoll(point).join();
        if (roll.isAllMarked() || (now == Standing.HEALING && roll.holdsEveryObject())) {
            moveOnTo(Standing.SETTLED);
        }
    }

    private synchronized void moveOnTo(Standing next) {
        if (next.compareTo(standing) > 0) {
            try {
                next.saveIn(folder);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            standing = next;
        }
    }

    private CompletableFuture<Roll> callRoll(Point point) {
        Map<String, Testimony> answers = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(store.nodes().stream()
                        .map(node -> store.witnesses()
                                .call(node, Witnesses.ASK, null)
                                .handle((answer, _) -> answer == null ? null : answers.put(node.id(), answer)))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> new Roll(point, store.nodes(), answers));
    }

    /** What the store nodes, this one too, have answered, by id. */
    record Roll(Point point, List<NodeConfig> nodes, Map<String, Testimony> answers) {
        void requireRoomForAnEmptyNode() {
            if (isPastFirstStart() ? holdsEveryObject() : answers.size() == nodes.size()) {
                return;
            }
            List<NodeConfig> empty = lacking().stream()
                    .filter(node -> answers.containsKey(node.id()))
                    .toList();
            if (isPastFirstStart() && mayHoldAllOfAnObject(empty)) {
                throw new Refusal(
                        "The store nodes %s all lack their data, as when volumes aren't mounted, and some objects have no other replica. Put back the disks that belong together. If they are lost, recover a backup, or give those objects up with `almanac cluster force --store`"
                                .formatted(empty.stream().map(NodeConfig::id).toList()));
            }
            throw ErrorCode.UNAVAILABLE.because(
                    "This store node is empty, and too few of the others answer. Start them.");
        }

        boolean isPastFirstStart() {
            return answers.values().stream().anyMatch(word -> !isForeign(word) && word.standing() != Standing.NEW);
        }

        boolean holdsEveryObject() {
            return !mayHoldAllOfAnObject(lacking());
        }

        boolean isAllMarked() {
            return answers.size() == nodes.size() && answers.values().stream().allMatch(word -> word.seen() != null);
        }

        private List<NodeConfig> lacking() {
            return nodes.stream().filter(node -> !holdsItsShare(node)).toList();
        }

        private boolean holdsItsShare(NodeConfig node) {
            Testimony word = answers.get(node.id());
            return word != null
                    && !isForeign(word)
                    && (word.standing() == Standing.SETTLED
                            || (word.standing() == Standing.NEW && word.seen() != null));
        }

        private boolean isForeign(Testimony word) {
            Point seen = word.seen();
            return seen != null && !seen.identity().isOfLine(point.identity());
        }

        /** An object's replicas lie in as many zones as they can. */
        private boolean mayHoldAllOfAnObject(List<NodeConfig> some) {
            return some.size() >= Math.min(StoreNodes.MAX_REPLICAS, nodes.size())
                    && zonesOf(some) >= Math.min(StoreNodes.MAX_REPLICAS, zonesOf(nodes));
        }

        private static long zonesOf(List<NodeConfig> some) {
            return some.stream().map(NodeConfig::zoneOrNone).distinct().count();
        }
    }
}
