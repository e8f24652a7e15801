package almanac.server.store;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.StoreEpoch;
import almanac.server.disk.Seal;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Listing and deleting, which go to every store node. */
final class Broadcasts {
    private static final long GRACE_MILLIS = 250;

    private final Line line;
    private final Placement placement;

    Broadcasts(Line line, Placement placement) {
        this.line = line;
        this.placement = placement;
    }

    CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
        return listInto(
                new ArrayList<>(),
                prefix,
                after,
                limit,
                query -> new Round<>(Wire.LISTING::decode, Wire.Listing::ready).start(Wire.LIST, query));
    }

    /** Of the nodes that answer. It needs no node's word that it lacks nothing. */
    CompletableFuture<List<Listed>> listFolders(String prefix, String after, int limit) {
        return listInto(new ArrayList<>(), prefix, after, limit, this::askEach);
    }

    CompletableFuture<Void> requireAllFolders() {
        return askEach(anyObject()).thenAccept(listings -> {
            if (listings.size() < placement.nodes().size()) {
                throw ErrorCode.UNAVAILABLE.because(
                        "not every store node answers; start a lost one with an empty folder");
            }
        });
    }

    CompletableFuture<?> requireFoldersOfEveryObject() {
        return new Round<>(Function.identity(), _ -> true).start(Wire.LIST, anyObject());
    }

    private static Buffer anyObject() {
        return Wire.QUERY.encode(new Wire.Query("", "", 1));
    }

    private CompletableFuture<List<Wire.Listing>> askEach(Buffer query) {
        List<CompletableFuture<Buffer>> answers = placement.nodes().stream()
                .map(replica -> line.post(replica.node(), Wire.LIST, query, Patience.with(Lane.BULK, replica)))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .handle((_, _) -> answers.stream()
                        .filter(answer -> !answer.isCompletedExceptionally())
                        .map(CompletableFuture::join)
                        .map(Wire.LISTING::decode)
                        .toList());
    }

    CompletableFuture<Void> delete(List<String> names) {
        CompletableFuture<?> done = CompletableFuture.completedFuture(null);
        for (int start = 0; start < names.size(); start += Wire.MAX_PAGE) {
            List<String> page = names.subList(start, Math.min(names.size(), start + Wire.MAX_PAGE));
            done = done.thenCompose(before ->
                    new Round<>(Function.identity(), any -> true).start(Wire.DELETE, Wire.NAMES.encode(page)));
        }
        return done.thenAccept(all -> {});
    }

    CompletableFuture<Map<String, Long>> repairLags(StoreEpoch epoch) {
        Map<String, Long> lags = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(epoch.sources().stream()
                        .map(placement::node)
                        .map(replica -> line.post(
                                        replica.node(), Wire.LAG, Buffer.buffer(), Patience.with(Lane.BULK, replica))
                                .thenAccept(answer -> lags.put(
                                        replica.node().id(), lagOf(replica, epoch, Wire.REPAIR_LAG.decode(answer)))))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> lags);
    }

    private static long lagOf(Replica replica, StoreEpoch epoch, Wire.RepairLag lag) {
        if (lag.fence() != epoch.number()) {
            throw ErrorCode.UNAVAILABLE.because("store node " + replica.node().id() + " is in another epoch");
        }
        return lag.millis();
    }

    private CompletableFuture<List<Listed>> listInto(
            List<Listed> listed,
            String prefix,
            String after,
            int limit,
            Function<Buffer, CompletableFuture<List<Wire.Listing>>> ask) {
        int page = Math.min(Wire.MAX_PAGE, limit - listed.size());
        return ask.apply(Wire.QUERY.encode(new Wire.Query(prefix, after, page))).thenCompose(listings -> {
            TreeMap<String, Seal> merged = new TreeMap<>();
            listings.forEach(listing -> listing.seals()
                    .forEach(seal -> merged.merge(seal.name(), seal, (a, b) -> b.supersedes(a) ? b : a)));
            merged.values().stream().limit(page).forEach(seal -> listed.add(new Listed(seal.name(), seal.length())));
            return merged.size() < page || listed.size() == limit
                    ? CompletableFuture.completedFuture(listed)
                    : listInto(listed, prefix, listed.getLast().name(), limit, ask);
        });
    }

    /** One request to all nodes. It needs answers that cover every majority, and gives the other nodes a short grace. */
    private final class Round<T> {
        private final Function<Buffer, T> decode;
        private final Predicate<T> counts;
        private final Set<Replica> pending = new HashSet<>(placement.nodes());
        private final List<T> answers = new ArrayList<>();
        private final CompletableFuture<List<T>> result = new CompletableFuture<>();
        private final Set<String> counted = new HashSet<>();

        Round(Function<Buffer, T> decode, Predicate<T> counts) {
            this.decode = decode;
            this.counts = counts;
        }

        CompletableFuture<List<T>> start(String path, Buffer body) {
            for (Replica replica : placement.nodes()) {
                line.post(replica.node(), path, body, Patience.with(Lane.BULK, replica))
                        .thenApply(decode)
                        .whenComplete((answer, failure) -> answered(replica, answer));
            }
            return result;
        }

        private synchronized void answered(Replica replica, @Nullable T answer) {
            pending.remove(replica);
            if (answer != null) {
                answers.add(answer);
                if (counts.test(answer)) {
                    counted.add(replica.node().id());
                }
            }
            Set<String> possible = new TreeSet<>(counted);
            pending.forEach(other -> possible.add(other.node().id()));
            if (!placement.isCoveredBy(possible)) {
                result.completeExceptionally(ErrorCode.UNAVAILABLE.because(
                        "objects may lie only on other store nodes than " + possible + "; start those"));
            } else if (placement.isCoveredBy(counted)) {
                finishUnlessAwaited();
            }
        }

        private synchronized void finishUnlessAwaited() {
            if (pending.stream().allMatch(Replica::isSuspect)) {
                finish();
            } else {
                line.after(GRACE_MILLIS, this::finish);
            }
        }

        private synchronized void finish() {
            result.complete(List.copyOf(answers));
        }
    }
}
