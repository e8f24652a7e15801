package almanac.server.http;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.core.AlmanacException;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Tokens;
import almanac.readers.options.StrictText;
import almanac.server.net.PeerNetwork;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Logs one line of JSON for each write that a token has asked for, on the node that answered it. Edits are left to the
 * history. No line holds a row, a key or a secret, so a purge has nothing to erase here.
 */
final class AuditLog {
    /** Tells a node to which a request is passed where it came from. */
    static final String CLIENT_HEADER = "Almanac-Client";

    private static final Logger LOG = LoggerFactory.getLogger("audit");
    /** Replies hold column names, which stay out of a table that all requests share. */
    private static final JsonMapper JSON = new JsonMapper(JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .build());

    private static final Pattern UNAUDITED = Pattern.compile(".*/(row|rows|edits|lookup|parts)(/.*)?");
    private static final String HIDDEN = "...";
    private static final List<String> RESULTS = List.of("id", "upload", "version", "rows", "resumed");

    private final Tokens tokens;
    private final PeerNetwork network;

    AuditLog(Tokens tokens, PeerNetwork network) {
        this.tokens = tokens;
        this.network = network;
    }

    static boolean covers(Route route) {
        return !route.method().equals(HttpMethod.GET)
                && !route.method().equals(HttpMethod.HEAD)
                && !UNAUDITED.matcher(route.path()).matches();
    }

    /** A request without a valid token leaves none, since anyone could fill the log with those. */
    void note(Exchange exchange, Reply reply) {
        Grant grant = exchange.knownGrant();
        if (grant == null || reply.status() == Reply.STREAMED.status()) {
            return;
        }
        HttpServerRequest request = exchange.request;
        String passedOn = network.isFromNode(request) ? request.getHeader(CLIENT_HEADER) : null;
        ObjectNode line = JSON.createObjectNode()
                .put("request", request.method() + " " + pathOf(exchange) + queryOf(exchange))
                .put("status", reply.status())
                .put("token", grant.token())
                .put("token_name", Tokens.withoutSecrets(tokens.nameOf(grant.token())))
                .put("client", requireNonNullElse(passedOn, clientOf(request)));
        JsonNode body = JSON.readTree(reply.body(), 0, reply.length());
        if (body.has("error")) {
            line.set("error", body.at("/error/code"));
        } else if (request.method().equals(HttpMethod.PATCH)) {
            line.set("settings", body);
        } else {
            RESULTS.stream()
                    .filter(field -> body.path(field).isValueNode())
                    .forEach(field -> line.set(field, body.get(field)));
        }
        LOG.info("{}", line);
    }

    private String pathOf(Exchange exchange) {
        return exchange.segments.stream().map(this::shown).collect(Collectors.joining("/", "/", ""));
    }

    /** An option that the route doesn't take may hold anything, such as a row's key. */
    private String queryOf(Exchange exchange) {
        String query = exchange.request.query();
        List<String> known = exchange.entry().route().options();
        return query == null
                ? ""
                : Stream.of(query.split("&"))
                        .map(option -> option.split("=", 2))
                        .map(pair ->
                                pair.length == 2 && known.contains(pair[0]) ? pair[0] + "=" + shown(pair[1]) : HIDDEN)
                        .collect(Collectors.joining("&", "?", ""));
    }

    /** A part of a URL as it was sent, unless it holds a secret, or further parts that may be a row's key. */
    private String shown(String encoded) {
        try {
            String text = StrictText.percentDecoded(encoded);
            if (text.contains("/") || text.contains("=")) {
                return HIDDEN;
            }
            String masked = Tokens.withoutSecrets(text);
            if (!masked.equals(text)) {
                return masked;
            }
            // An operator may have written an admin token of any shape.
            return tokens.recognize(text) == null ? encoded : HIDDEN;
        } catch (AlmanacException _) {
            return HIDDEN;
        }
    }

    static String clientOf(HttpServerRequest request) {
        return request.remoteAddress() == null ? "" : request.remoteAddress().hostAddress();
    }
}
