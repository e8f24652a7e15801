package almanac.cli.cluster;

import almanac.client.Almanac;
import almanac.client.ClientOptions;
import almanac.client.Paging;
import almanac.client.TokenSummary;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Ends what the holder of a leaked admin token may have left. Only the operator knows since when there was such a holder. */
final class LeakedAdminToken {
    private LeakedAdminToken() {}

    /**
     * Revokes the tokens that an admin token has made since then, with those that they made, and returns the ids of the former. Call it
     * once the leaked token can make no more.
     */
    static List<String> revokeMadeSince(Instant leaked, ClusterConfig cluster, Consumer<String> log)
            throws IOException {
        try (Almanac admin = Almanac.connect(
                cluster.nodes().stream().map(NodeConfig::url).toList(),
                cluster.adminToken(),
                Trust.in(cluster, ClientOptions.DEFAULT))) {
            List<TokenSummary> suspects = admin.allTokens(Paging.FIRST)
                    .all()
                    .filter(token -> token.madeBy().isEmpty())
                    .filter(token -> token.created()
                            .filter(time -> !Instant.parse(time).isBefore(leaked))
                            .isPresent())
                    .toList();
            Set<String> unconfirmed = new TreeSet<>();
            for (TokenSummary token : suspects) {
                token.tenant()
                        .map(tenant -> admin.revokeToken(tenant, token.id()))
                        .orElseGet(() -> admin.revokeReadAllToken(token.id()))
                        .path("unconfirmed_nodes")
                        .valueStream()
                        .forEach(node -> unconfirmed.add(node.asString()));
                log.accept("Revoked " + token.id() + " of " + token.tenant().orElse("all tenants") + ".");
            }
            if (!unconfirmed.isEmpty()) {
                log.accept("These nodes did not confirm it, and may go on answering those tokens' lookups: "
                        + String.join(", ", unconfirmed) + ".");
            }
            return suspects.stream().map(TokenSummary::id).toList();
        }
    }
}
