package almanac.engine.tenant;

import almanac.engine.cluster.Call;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/**
 * Keeps a clock that is set back from giving a token more time. Each node runs a timer for each token that expires. Timers
 * end with their process, so a token is also revoked once most nodes' timers have run out. One node's word is not enough for
 * that, since it may have started with its clock ahead.
 */
public final class TokenExpiry {
    private static final long LOOK_MILLIS = 1000;
    private static final long ANSWER_MILLIS = 500;
    private static final int TOKENS_PER_CALL = 500;

    /** Asks for which of the tokens the node's timers have run out. */
    @JsonTypeName("which-expired")
    public record WhichExpired(List<String> tokens) implements Call<Expired> {
        @Override
        public Class<Expired> replyType() {
            return Expired.class;
        }
    }

    public record Expired(List<String> tokens) {}

    private final Node node;
    private final Tokens tokens;

    public TokenExpiry(Node node, Tokens tokens) {
        this.node = node;
        this.tokens = tokens;
    }

    /** Before the mirror's first map. */
    public void start() {
        String prefix = Token.FAMILY.prefix();
        node.catalog().onChange(key -> {
            if (key.startsWith(prefix)) {
                time(key.substring(prefix.length()));
            }
        });
        node.calls()
                .answer(
                        WhichExpired.class,
                        asked -> new Expired(asked.tokens().stream()
                                .filter(node.tokenTimers()::hasRunOut)
                                .toList()));
        if (node.catalog().isWhole()) {
            Tasks.repeat(node.scheduler(), "revoke expired tokens", LOOK_MILLIS, () -> {
                if (node.catalog().isFollowing()) {
                    node.tokenTimers().runOut().stream()
                            .gather(Gatherers.windowFixed(TOKENS_PER_CALL))
                            .forEach(this::revokeIfMostAgree);
                }
            });
        }
    }

    /** A token that comes after the first map is new, so no clock of this node is needed to tell what is left of it. */
    private void time(String id) {
        Token token = node.catalog().get(Token.FAMILY, id);
        Long expiresMillis = token == null ? null : token.grant().expiresMillis();
        if (token == null || token.revoked() || expiresMillis == null) {
            node.tokenTimers().cancel(id);
            return;
        }
        long createdMillis = Objects.requireNonNull(token.createdMillis());
        long nowMillis = node.catalog().hasSynced()
                ? createdMillis
                : Math.max(createdMillis, node.scheduler().wallMillis());
        node.tokenTimers().start(id, expiresMillis - nowMillis);
    }

    private void revokeIfMostAgree(List<String> ids) {
        List<CompletableFuture<List<Set<String>>>> asked = node.members().all().stream()
                .map(member -> node.calls()
                        .send(member, new WhichExpired(ids), ANSWER_MILLIS)
                        .thenApply(answer -> List.of(Set.copyOf(answer.tokens())))
                        .exceptionally(_ -> List.of()))
                .toList();
        List<Set<String>> answers =
                asked.stream().map(node::await).flatMap(List::stream).toList();
        List<String> agreed = ids.stream()
                .filter(id -> 2
                                * answers.stream()
                                        .filter(answer -> answer.contains(id))
                                        .count()
                        > asked.size())
                .toList();
        if (!agreed.isEmpty()) {
            tokens.revokeEach(agreed);
        }
    }
}
