package almanac.engine.tenant;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Members;
import almanac.engine.core.Role;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Carries revocations to nodes whose mirror has stopped, and which go on answering lookups. The node that revokes tells
 * all others, and a node whose feed is silent asks them in turn. A revocation is for good, so news of one is never stale.
 */
public final class Revocations {
    private static final long PAUSE_MILLIS = 250;
    private static final long SILENCE_MILLIS = 1000;
    private static final long ANSWER_MILLIS = 500;
    private static final int PEERS_PER_ROUND = 8;

    /** Tells of revoked tokens, and asks for those that a mirror at {@code revision} lacks. */
    @JsonTypeName("compare-revoked")
    public record CompareRevoked(long revision, List<String> tokens) implements Call<Revoked> {
        @Override
        public Class<Revoked> replyType() {
            return Revoked.class;
        }
    }

    public record Revoked(List<String> tokens) {}

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final Members members;
    private final Calls calls;
    /** The ids of revoked tokens, until the mirror shows them. */
    private final Set<String> heard = new ConcurrentSkipListSet<>();

    /** Before the first barrier, the least revision at which another node has vouched for a token. */
    private long vouchedRevision = Long.MAX_VALUE;

    private Runnable onChange = () -> {};
    private int turn;

    public Revocations(Scheduler scheduler, Catalog catalog, Members members, Calls calls) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.members = members;
        this.calls = calls;
    }

    public void start() {
        calls.answer(CompareRevoked.class, theirs -> {
            hear(theirs.tokens());
            return new Revoked(Stream.concat(heard.stream(), revokedAfter(theirs.revision()))
                    .toList());
        });
        Tasks.repeat(scheduler, "revocations", PAUSE_MILLIS, () -> {
            if (heard.removeIf(this::isInMirror)) {
                onChange.run();
            }
            if (catalog.servesLookups() ? catalog.silentMillis() > SILENCE_MILLIS : vouchedRevision < Long.MAX_VALUE) {
                compareWith(nextPeers(), _ -> {});
            }
        });
    }

    /** For a node without a map that takes a token on the word of a mirror at that revision. */
    public void followFrom(long revision) {
        vouchedRevision = Math.min(vouchedRevision, revision);
    }

    /** Asks all nodes in reach for those that a mirror at that revision lacks. */
    public void gatherSince(long revision) {
        followFrom(revision);
        scheduler.await(compareWith(nodes(), _ -> {}));
    }

    /** Takes another node's word that these have ended. Tasks only. */
    public void hear(List<String> ids) {
        if (heard.addAll(ids)) {
            onChange.run();
        }
    }

    /** Those that the mirror may not show. */
    public List<String> heard() {
        return List.copyOf(heard);
    }

    /** The one listener runs in a task, also before this node confirms a revocation that its mirror lacks. */
    public void onChange(Runnable listener) {
        onChange = listener;
    }

    /** Any thread. Ask this before the mirror, to which an id moves from here. */
    boolean hasHeardOf(String id) {
        return heard.contains(id);
    }

    /** Returns once all nodes that answer promptly refuse the tokens. The result is the others, sorted. */
    List<String> announce(List<String> ids) {
        heard.addAll(ids);
        Set<String> unconfirmed = new ConcurrentSkipListSet<>(nodes());
        scheduler.awaitDone(compareWith(nodes(), unconfirmed::remove), ANSWER_MILLIS);
        return List.copyOf(unconfirmed);
    }

    private CompletableFuture<Void> compareWith(List<String> nodes, Consumer<String> confirmed) {
        CompareRevoked mine =
                new CompareRevoked(catalog.servesLookups() ? catalog.revision() : vouchedRevision, List.copyOf(heard));
        return CompletableFuture.allOf(nodes.stream()
                .map(node -> calls.send(node, mine, ANSWER_MILLIS)
                        .thenCompose(theirs -> scheduler.spawn(() -> {
                            hear(theirs.tokens());
                            confirmed.accept(node);
                            return true;
                        }))
                        .exceptionally(_ -> false))
                .toArray(CompletableFuture<?>[]::new));
    }

    private List<String> nextPeers() {
        List<String> nodes = nodes();
        int first = turn % nodes.size();
        turn = first + PEERS_PER_ROUND;
        return IntStream.range(0, Math.min(nodes.size(), PEERS_PER_ROUND))
                .mapToObj(index -> nodes.get((first + index) % nodes.size()))
                .toList();
    }

    private List<String> nodes() {
        return Stream.of(Role.values())
                .flatMap(role -> members.with(role).stream())
                .distinct()
                .toList();
    }

    private Stream<String> revokedAfter(long revision) {
        return catalog.revision() <= revision
                ? Stream.empty()
                : catalog.stream(Token.FAMILY, "", "")
                        .filter(token ->
                                token.generation() > revision && token.get().revoked())
                        .map(Versioned::name);
    }

    private boolean isInMirror(String id) {
        Token token = catalog.get(Token.FAMILY, id);
        return token != null && token.revoked();
    }
}
