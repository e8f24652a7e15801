package almanac.cli.cluster;

import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;

/** Nodes with and without TLS can't talk, so no rolling change can take a cluster from one to the other. */
public final class TlsSwitch {
    private static final int TIMEOUT_MILLIS = 2000;

    private TlsSwitch() {}

    /** Refuses if a node is still running as it did before the setting changed. */
    public static void requireNone(ClusterConfig cluster) {
        boolean tls = cluster.usesTls();
        for (NodeConfig node : cluster.nodes()) {
            if (tls ? speaks("http", node) : !speaks("http", node) && speaks("https", node)) {
                throw new ClusterException(
                        ("%s runs %s TLS, but cluster.json turns it %s, and all nodes must switch TLS"
                                        + " together. Stop them all, %s, copy the folder to any other machines, and start them all."
                                        + " On one machine, `almanac down` stops them and `almanac up` starts them. Or put the setting back")
                                .formatted(
                                        node.id(),
                                        tls ? "without" : "with",
                                        tls ? "on" : "off",
                                        tls ? "run `almanac cluster certify`" : "write http in every url"));
            }
        }
    }

    /** It sends no secret, and avoids /health, where it would pass for a balancer. A certificate shows TLS whether or not it is trusted. */
    private static boolean speaks(String scheme, NodeConfig node) {
        try {
            HttpURLConnection page =
                    (HttpURLConnection) URI.create(scheme + "://" + node.url().getRawAuthority() + "/")
                            .toURL()
                            .openConnection(Proxy.NO_PROXY);
            page.setConnectTimeout(TIMEOUT_MILLIS);
            page.setReadTimeout(TIMEOUT_MILLIS);
            try {
                return page.getResponseCode() > 0;
            } finally {
                page.disconnect();
            }
        } catch (IOException e) {
            return e instanceof SSLException && e.getCause() instanceof CertificateException;
        }
    }
}
