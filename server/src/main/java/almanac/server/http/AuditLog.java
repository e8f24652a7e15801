package almanac.server.http;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.access.Grant;
import almanac.engine.access.Tokens;
import almanac.server.net.PeerNetwork;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.regex.Pattern;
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

    private static final Pattern UNAUDITED = Pattern.compile(".*/(row|rows|edits|lookup|parts|braids)(/.*)?");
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

    void note(HttpServerRequest request, Grant grant, Reply reply) {
        if (reply.status() == Reply.STREAMED.status()) {
            return;
        }
        String passedOn = network.isFromNode(request) ? request.getHeader(CLIENT_HEADER) : null;
        ObjectNode line = JSON.createObjectNode()
                .put("request", request.method() + " " + request.uri())
                .put("status", reply.status())
                .put("token", grant.token())
                .put("token_name", tokens.nameOf(grant.token()))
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

    static String clientOf(HttpServerRequest request) {
        return request.remoteAddress() == null ? "" : request.remoteAddress().hostAddress();
    }
}
