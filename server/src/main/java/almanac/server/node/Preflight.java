package almanac.server.node;

import almanac.engine.catalog.Level;
import almanac.engine.core.Levels;
import almanac.server.compress.CompressingStore;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.identity.Adoption;
import almanac.server.identity.Rebuff;
import almanac.server.identity.Refusal;
import almanac.server.identity.StoreNodeMarks;
import almanac.server.identity.Testimony;
import almanac.server.identity.Witnesses;
import almanac.server.net.PeerNetwork;
import almanac.server.s3.ObjectStores;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What an operator's command checks before it touches a cluster. Calls block, and throw a {@link Refusal}. */
public final class Preflight {
    private Preflight() {}

    /** Spares the wait for a map that won't come, as from nodes of another release. */
    static void requireWilling(List<NodeConfig> nodes, PeerNetwork network) {
        ask(
                network,
                witnesses -> witnesses.askAll(nodes).thenAccept(words -> {
                    Optional<String> objection = words.stream()
                            .map(Testimony::objection)
                            .filter(Objects::nonNull)
                            .findFirst();
                    if (objection.isPresent() && words.stream().noneMatch(Testimony::following)) {
                        throw witnesses.hasMetOtherRelease()
                                ? new Refusal.OfRelease(objection.get())
                                : new Refusal(objection.get());
                    }
                }));
    }

    static Optional<Rebuff> rebuffBy(List<NodeConfig> nodes, PeerNetwork network) {
        return ask(network, witnesses -> witnesses.rebuffBy(nodes));
    }

    static void requireSpoken(Level level) {
        Levels.OWN.objectionTo("The cluster", level.number()).ifPresent(reason -> {
            throw new Refusal.OfRelease(reason);
        });
    }

    /** Whether a cluster has run on the store. */
    public static boolean isMarked(CompressingStore store, ClusterConfig cluster, PeerNetwork network) {
        List<Testimony> marks = ask(
                network,
                witnesses -> ObjectStores.marksOf(store, new StoreNodeMarks(() -> cluster, _ -> {}, witnesses))
                        .read());
        return marks.stream().anyMatch(mark -> mark.seen() != null);
    }

    /** Whether the store has any cluster's objects. Strangers' don't count. */
    public static boolean hasObjects(CompressingStore store) {
        return Patiently.await(() -> CompletableFuture.supplyAsync(() -> Adoption.anyObject(store)))
                .isPresent();
    }

    private static <T> T ask(PeerNetwork network, Function<Witnesses, CompletableFuture<T>> question) {
        Vertx loop = PeerNetwork.eventLoops(1);
        try {
            Witnesses witnesses = new Witnesses(network, loop);
            return Patiently.await(() -> question.apply(witnesses));
        } finally {
            PeerNetwork.close(loop);
        }
    }
}
