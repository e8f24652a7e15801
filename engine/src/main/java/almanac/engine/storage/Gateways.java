package almanac.engine.storage;

import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Members;
import almanac.engine.core.AlmanacException;
import almanac.engine.port.MappedFiles.Route;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Permits;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.rows.StripeSet;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a file cross to a remote zone once. One node there is its <em>gateway</em>. The others ask it to get the file ready, and then fetch it
 * from there. It takes a row file whole and cuts each one's shards from that, since their shares may overlap. Each file ranks the nodes in
 * one order, and a node asks only one that ranks higher, so no two wait for each other. If anything fails, the store still has it. Tasks only.
 */
public final class Gateways {
    /** Of each gateway. Enough to keep a long link full. A cut wastes what has come of these. */
    private static final int AT_ONCE = 2;

    private static final long FETCH_MILLIS = 600_000;

    /** The others want the same files in the same order, at the pace of the same link. */
    private static final long KEEP_MILLIS = 10_000;

    /** Answered once that node offers the file, or these stripes of a row file. It tries {@code neighbours} before the store. */
    @JsonTypeName("fetch-for-zone")
    public record Fetch(FileRef file, StripeSet stripes, long seed, List<String> neighbours) implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    private final Scheduler scheduler;
    private final Calls calls;
    private final Members members;
    private final Map<String, Permits> turns = new HashMap<>();

    public Gateways(Scheduler scheduler, Calls calls, Members members) {
        this.scheduler = scheduler;
        this.calls = calls;
        this.members = members;
    }

    public void start(OpenFiles keyed, OpenRowSets sets) {
        calls.answer(Fetch.class, fetch -> {
            FileRef file = fetch.file();
            Route route = new Route(fetch.neighbours(), true);
            if (!file.isRowFile()) {
                keep(keyed.acquire(file, route), () -> keyed.release(file));
                return true;
            }
            KeyHash hash = new KeyHash(fetch.seed());
            keep(sets.acquireFile(file, StripeSet.ALL, hash, route), () -> sets.releaseFile(file, StripeSet.ALL));
            if (!fetch.stripes().isAll()) {
                keep(
                        sets.acquireFile(file, fetch.stripes(), hash, Route.STORE),
                        () -> sets.releaseFile(file, fetch.stripes()));
            }
            return true;
        });
    }

    /** Waits until the route's gateway has the file, and returns the route to take then. */
    Route prepare(FileRef file, StripeSet stripes, long seed, Route route) {
        String gateway = route.gateway();
        if (gateway == null || (gateway.equals(calls.self()) && stripes.isAll())) {
            return route;
        }
        boolean isSelf = gateway.equals(calls.self());
        List<String> others = route.neighbours().stream()
                .filter(other -> !other.equals(gateway))
                .toList();
        // For its own shards a gateway needs only the whole file, from which it then cuts them.
        Fetch fetch = new Fetch(file, isSelf ? StripeSet.ALL : stripes, seed, others);
        try {
            turns.computeIfAbsent(gateway, _ -> new Permits(scheduler, AT_ONCE))
                    .with(() -> members.call(gateway, fetch, FETCH_MILLIS));
        } catch (AlmanacException | MissingObjectException _) {
            return new Route(others, route.passedOn());
        }
        return new Route(isSelf ? List.of() : List.of(gateway), false);
    }

    private void keep(CompletableFuture<?> opening, Runnable release) {
        try {
            scheduler.await(opening);
        } catch (RuntimeException e) {
            release.run();
            throw e;
        }
        scheduler.start("keep a file for the zone", () -> {
            scheduler.sleep(KEEP_MILLIS);
            release.run();
        });
    }
}
