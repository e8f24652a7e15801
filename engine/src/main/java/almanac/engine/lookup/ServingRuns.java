package almanac.engine.lookup;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.ServingRun;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Call;
import almanac.engine.core.ErrorCode;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Relief;
import almanac.engine.storage.ObjectNames;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Tells whether a {@link ServingRun} is its node's last. No mirror can, since it may have been cut off before the next began.
 * So a run's end is saved both in the store and in the map, and either alone can deny it. Tasks only.
 */
final class ServingRuns {

    private static final long CONFIRM_MILLIS = 5000;

    /** Only the object's name matters. This is its format's version. */
    private static final byte[] END = {1};

    @JsonTypeName("is-last-run")
    record IsLast(String node, ServingRun run) implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    private final Node node;
    private final Catalog catalog;

    ServingRuns(Node node) {
        this.node = node;
        this.catalog = node.catalog();
    }

    void start() {
        node.calls().answer(IsLast.class, this::answer);
    }

    /** Ends this node's last run, and returns the next. */
    ServingRun begin(int machine, boolean isRemote) {
        ServingRun run = ServingRun.on(machine, isRemote, node.scheduler().random());
        catalog.update(transaction -> {
            Versioned<ServingRun> last = catalog.read(ServingRun.FAMILY, node.id());
            if (run.equals(last.value())) {
                return;
            }
            if (last.value() != null) {
                // Before the swap, after which nothing names that run.
                end(last.get());
            }
            transaction.replace(last, run);
        });
        return run;
    }

    /** After a barrier, for a node that has no map, and is about to forward lookups that a proof on another machine would lack. */
    void endIfElsewhere(String asker, int machine) {
        ServingRun run = catalog.get(ServingRun.FAMILY, asker);
        if (run != null && run.isRemote()) {
            throw ErrorCode.UNAVAILABLE.because("A run in a remote zone ends only once its successor has waited.");
        }
        if (run != null && run.machine() != machine) {
            end(run);
        }
    }

    /** A full store must not keep a copy from starting. */
    private void end(ServingRun run) {
        node.await(node.store().putToFreeRoom(ObjectNames.endOfRun(run.id()), END, Relief.REMOVAL));
    }

    /** Asks through a node that has a map. Throws {@code UNAVAILABLE} if that reaches neither the store nor the pointer service. */
    boolean isLast(ServingRun run, String through) {
        return node.await(node.calls().send(through, new IsLast(node.id(), run), CONFIRM_MILLIS));
    }

    /** Asks both at once, since the one that is down may take long to fail. */
    private boolean answer(IsLast ask) {
        CompletableFuture<Boolean> first = new CompletableFuture<>();
        var _ = CompletableFuture.allOf(race(first, () -> isLastInMap(ask)), race(first, () -> isLastInStore(ask)))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        first.completeExceptionally(failure);
                    }
                });
        return node.await(first);
    }

    private CompletableFuture<?> race(CompletableFuture<Boolean> first, Supplier<Boolean> verdict) {
        return node.scheduler().spawn(verdict).thenAccept(first::complete);
    }

    private boolean isLastInMap(IsLast ask) {
        catalog.sync();
        return ask.run().equals(catalog.get(ServingRun.FAMILY, ask.node()));
    }

    private boolean isLastInStore(IsLast ask) {
        try {
            node.await(node.store().get(ObjectNames.endOfRun(ask.run().id()), 0, END.length, Lane.PROMPT));
            return false;
        } catch (MissingObjectException _) {
            return true;
        }
    }
}
