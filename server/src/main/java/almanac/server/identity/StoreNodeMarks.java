package almanac.server.identity;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.PointerStore;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The marks of store nodes are their witnesses. Two eras can't both have a majority of them. */
public record StoreNodeMarks(
        Supplier<ClusterConfig> cluster, Consumer<PointerStore.Changes> glimpses, Witnesses witnesses)
        implements StoreMarks {
    @Override
    public void glimpse(PointerStore.Changes map) {
        glimpses.accept(map);
    }

    @Override
    public CompletableFuture<List<Testimony>> read() {
        return round(Witnesses.ASK, null);
    }

    @Override
    public CompletableFuture<?> advance(Point point) {
        return round(Witnesses.MARK, point);
    }

    @Override
    public CompletableFuture<?> renew(Point point) {
        return round(Witnesses.RENEW, point);
    }

    private CompletableFuture<List<Testimony>> round(String verb, @Nullable Point point) {
        List<NodeConfig> nodes = cluster.get().listedStores();
        Round round = new Round(nodes, point);
        for (NodeConfig node : nodes) {
            var _ = witnesses.callPatiently(node, verb, point).whenComplete(round::answered);
        }
        return round.result;
    }

    private static final class Round {
        private final List<NodeConfig> nodes;
        private final @Nullable Point asked;
        private final List<Testimony> agreed = new ArrayList<>();
        private final CompletableFuture<List<Testimony>> result = new CompletableFuture<>();
        private final List<Throwable> refusals = new ArrayList<>();
        private int unmarked;
        private int pending;

        Round(List<NodeConfig> nodes, @Nullable Point asked) {
            this.nodes = nodes;
            this.pending = nodes.size();
            this.asked = asked;
        }

        synchronized void answered(@Nullable Testimony answer, @Nullable Throwable refusal) {
            Point seen = answer == null ? null : answer.seen();
            if (refusal != null) {
                refusals.add(AlmanacException.unwrap(refusal));
            } else if (answer != null && asked != null && seen != null && !asked.sharesEra(seen)) {
                refusals.add(Refusal.of(asked, answer.holder(), seen));
            } else if (answer != null && asked != null && seen == null) {
                unmarked++;
            } else if (answer != null) {
                agreed.add(answer);
            }
            pending--;
            // One mark is enough for emptied nodes to heal, so a store has none only once all have been asked.
            if (agreed.size() > nodes.size() / 2 && (pending == 0 || !Inquest.isUnmarked(agreed))) {
                result.complete(List.copyOf(agreed));
            } else if (nodes.size() - refusals.size() <= nodes.size() / 2) {
                result.completeExceptionally(refusals.getFirst());
            } else if (pending == 0 && agreed.isEmpty() && unmarked > nodes.size() / 2) {
                result.completeExceptionally(Refusal.ofLostMark("the store nodes"));
            } else if (pending == 0) {
                result.completeExceptionally(
                        ErrorCode.UNAVAILABLE.because("Too few store nodes answer. Start the others."));
            }
        }
    }
}
