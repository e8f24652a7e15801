package almanac.cli.cluster;

import almanac.client.Almanac;
import almanac.client.ClientOptions;
import almanac.client.Paging;
import almanac.client.TokenSummary;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Ends what the holder of a leaked admin token may have left. Only the operator knows since when there was such a holder. */
final class LeakedAdminToken {
    private LeakedAdminToken() {}

    /**
     * Revokes the tokens that an admin token has made since then, with those that they made, and returns the ids of those that it
     * revoked by name. Call it once the leaked token can make no more.
     */
    static List<String> revokeMadeSince(Instant leaked, ClusterConfig cluster, Consumer<String> log)
            throws IOException {
        try (Almanac admin = Almanac.connect(
                cluster.nodes().stream().map(NodeConfig::url).toList(),
                cluster.adminToken(),
                Trust.in(cluster, ClientOptions.DEFAULT))) {
            Set<String> unconfirmed = new TreeSet<>();
            List<String> revoked = new ArrayList<>();
            Consumer<TokenSummary> revoke = token -> {
                token.tenant()
                        .map(tenant -> admin.revokeToken(tenant, token.id()))
                        .orElseGet(() -> admin.revokeReadAllToken(token.id()))
                        .path("unconfirmed_nodes")
                        .valueStream()
                        .forEach(node -> unconfirmed.add(node.asString()));
                revoked.add(token.id());
                log.accept("Revoked " + token.id() + " of " + token.tenant().orElse("all tenants") + ".");
            };
            madeSince(leaked, admin.allTokens(Paging.FIRST).all().toList())
                    .filter(token -> token.madeBy().isEmpty())
                    .forEach(revoke);
            // A manager that was revoked with keep_issued isn't listed, so it may be the intruder's. Only now can none
            // of those make more.
            List<TokenSummary> left = admin.allTokens(Paging.FIRST).all().toList();
            Set<String> listed = left.stream().map(TokenSummary::id).collect(Collectors.toSet());
            madeSince(leaked, left)
                    .filter(token -> token.madeBy()
                            .filter(maker -> !listed.contains(maker))
                            .isPresent())
                    .forEach(revoke);
            if (!unconfirmed.isEmpty()) {
                log.accept("These nodes did not confirm it, and may go on answering those tokens' lookups: "
                        + String.join(", ", unconfirmed) + ".");
            }
            return revoked;
        }
    }

    private static Stream<TokenSummary> madeSince(Instant leaked, List<TokenSummary> tokens) {
        return tokens.stream()
                .filter(token -> token.created()
                        .filter(time -> !Instant.parse(time).isBefore(leaked))
                        .isPresent());
    }
}
