package almanac.server.pointer;

import almanac.engine.catalog.Membership;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.PointerStore;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.pointer.Wire.Outcome;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The pointer service as any node sees it. Thread-safe. Futures complete on an event loop, so what follows them must not
 * block.
 */
public final class RemotePointerStore implements PointerStore, AutoCloseable {
    /** Decoding a whole map would hold up the swaps on the event loop, and is too rare to keep a thread for. */
    private static final Executor RESYNC_THREAD =
            task -> Thread.ofPlatform().name("pointer-resync").daemon().start(task);

    private final MemberCalls calls;
    private final FeedRoute feed;
    private final String shareQuery;
    private final EntryQueue entries;
    private final Set<Runnable> onClose = ConcurrentHashMap.newKeySet();
    private final Contacts contacts;
    private volatile boolean closed;

    /** Its feed gives the whole map. */
    public RemotePointerStore(ClusterConfig cluster, PeerNetwork network) {
        this(cluster, network, null);
    }

    /** Its feed gives the {@linkplain almanac.engine.catalog.Shares share} of {@code holder}, if there is one. */
    public RemotePointerStore(ClusterConfig cluster, PeerNetwork network, @Nullable String holder) {
        this.shareQuery = holder == null ? "" : "&holder=" + URLEncoder.encode(holder, StandardCharsets.UTF_8);

        this.calls = new MemberCalls(network);
        this.contacts = new Contacts(cluster, calls);
        LeaderRoute route = new LeaderRoute(contacts, calls);
        this.feed = new FeedRoute(contacts::given, calls, route);
        this.entries = new EntryQueue(route, feed::noteCommitted);
    }

    /** Takes in other members and seeds. */
    public void learn(ClusterConfig changed) {
        contacts.learn(changed);
    }

    /** Takes in the members as a seed knows them, only to ask their pointer nodes. */
    public void hear(Membership members) {
        contacts.hear(members);
    }

    /** Swaps that take more than 16 MiB together go as several entries, one after the other. */
    @Override
    public CompletableFuture<List<SwapResult>> swap(List<Swap> swaps) {
        byte[] encoded = Wire.swaps(swaps);
        if (encoded.length < Wire.MAX_ENTRY_BYTES) {
            return commit(encoded, swaps.size())
                    .thenApply(Outcome::results)
                    .exceptionally(failure -> unknown(
                            swaps,
                            String.valueOf(AlmanacException.unwrap(failure).getMessage())));
        }
        if (swaps.size() == 1) {
            return CompletableFuture.completedFuture(unknown(swaps, "one swap is larger than a log entry"));
        }
        List<Swap> rest = swaps.subList(swaps.size() / 2, swaps.size());
        return swap(swaps.subList(0, swaps.size() / 2)).thenCompose(first -> {
            CompletableFuture<List<SwapResult>> second = first.getLast() instanceof SwapResult.Unknown(String cause)
                    ? CompletableFuture.completedFuture(unknown(rest, cause))
                    : swap(rest);
            return second.thenApply(results -> {
                List<SwapResult> all = new ArrayList<>(first);
                all.addAll(results);
                return all;
            });
        });
    }

    @Override
    public CompletableFuture<Long> barrier() {
        return commit(MemberCalls.EMPTY, 0).thenApply(Outcome::revision);
    }

    @Override
    public CompletableFuture<Long> barrierOfAllVoters() {
        return barrier().thenCompose(revision -> {
            CompletableFuture<Long> answer = new CompletableFuture<>();
            onLoop(
                    answer,
                    () -> new Laggards(contacts, calls)
                            .awaitNone()
                            .onComplete(_ -> answer.complete(revision), answer::completeExceptionally));
            return answer;
        });
    }

    /** A member drops its old log only once an entry follows it, so each call commits one. */
    @Override
    public CompletableFuture<List<String>> forgetThrough(long revision, List<String> members) {
        return barrier().thenCompose(_ -> {
            CompletableFuture<List<String>> answer = new CompletableFuture<>();
            onLoop(
                    answer,
                    () -> new Laggards(contacts, calls)
                            .withLogsThrough(revision, members)
                            .onComplete(answer::complete, answer::completeExceptionally));
            return answer;
        });
    }

    @Override
    public CompletableFuture<Changes> changesAfter(long revision) {
        CompletableFuture<Changes> answer = new CompletableFuture<>();
        onLoop(
                answer,
                () -> feed.changesAfter(revision, shareQuery)
                        .onComplete(answer::complete, answer::completeExceptionally));
        return answer.thenCompose(changes -> changes.complete()
                ? resync(changes.revision(), shareQuery)
                : CompletableFuture.completedFuture(changes));
    }

    /** At that revision or a later one, whatever the feed gives. */
    public CompletableFuture<Changes> wholeMap(long leastRevision) {
        return resync(leastRevision, "");
    }

    /** Any member will do, which spreads a crowd of readers and mostly spares the leader. */
    private CompletableFuture<Changes> resync(long leastRevision, String share) {
        List<NodeConfig> order = new ArrayList<>(contacts.all());
        Collections.shuffle(order);
        String uri = Wire.RESYNC + "?least=" + leastRevision + share;
        CompletableFuture<Changes> answer = new CompletableFuture<>();
        onLoop(answer, () -> {
            CompletableFuture<byte[]> bytes = calls.download(order.getFirst(), uri);
            for (NodeConfig member : order.subList(1, order.size())) {
                bytes = bytes.exceptionallyCompose(_ -> calls.download(member, uri));
            }
            bytes.thenApplyAsync(image -> answer.complete(Image.viewMap(image)), RESYNC_THREAD)
                    .exceptionally(failure -> answer.completeExceptionally(ErrorCode.UNAVAILABLE.because(
                            "no pointer node sent its map (" + AlmanacException.unwrap(failure) + "); retry")));
        });
        return answer;
    }

    private CompletableFuture<Outcome> commit(byte[] swaps, int count) {
        EntryQueue.Call call =
                new EntryQueue.Call(swaps, count, LeaderRoute.deadlineFromNow(), new CompletableFuture<>());
        onLoop(call.outcome(), () -> entries.add(call));
        return call.outcome();
    }

    /** Runs the task on the event loop, and fails its answer if the store closes first. */
    private void onLoop(CompletableFuture<?> answer, Runnable task) {
        Runnable fail =
                () -> answer.completeExceptionally(ErrorCode.UNAVAILABLE.because("this node is stopping; use another"));
        onClose.add(fail);
        answer.whenComplete((_, _) -> onClose.remove(fail));
        try {
            if (closed) {
                fail.run();
            } else {
                calls.context().runOnContext(_ -> task.run());
            }
        } catch (RejectedExecutionException e) {
            fail.run();
        }
    }

    private static List<SwapResult> unknown(List<Swap> swaps, String cause) {
        return Collections.nCopies(swaps.size(), new SwapResult.Unknown(cause));
    }

    @Override
    public void close() {
        closed = true;
        calls.close();
        onClose.forEach(Runnable::run);
    }
}
