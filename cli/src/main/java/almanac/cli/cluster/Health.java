package almanac.cli.cluster;

import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A node's answer to {@code /health}.
 *
 * @param refusal why it won't be ready until the operator steps in
 */
record Health(boolean ready, @Nullable String refusal) {
    private static final int TIMEOUT_MILLIS = 2000;
    private static final Health UNREADY = new Health(false, null);

    static Health of(NodeConfig node, @Nullable SSLSocketFactory tls) {
        try {
            HttpURLConnection health =
                    (HttpURLConnection) node.url().resolve("/health").toURL().openConnection(Proxy.NO_PROXY);
            if (tls != null) {
                ((HttpsURLConnection) health).setSSLSocketFactory(tls);
            }
            health.setConnectTimeout(TIMEOUT_MILLIS);
            health.setReadTimeout(TIMEOUT_MILLIS);
            try {
                return health.getResponseCode() == HttpURLConnection.HTTP_OK
                        ? new Health(true, null)
                        : explained(health.getErrorStream());
            } finally {
                health.disconnect();
            }
        } catch (IOException | JacksonException notListeningYet) {
            return UNREADY;
        }
    }

    boolean isRetired() {
        return refusal != null && refusal.startsWith(Roster.RETIRED);
    }

    private static Health explained(@Nullable InputStream body) {
        if (body == null) {
            return UNREADY;
        }
        JsonNode error = JsonMapper.shared().readTree(body).path("error");
        return error.path("needs_operator").asBoolean(false)
                ? new Health(false, error.path("message").asString(""))
                : UNREADY;
    }
}
