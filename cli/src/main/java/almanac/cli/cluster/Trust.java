package almanac.cli.cluster;

import almanac.client.Authorities;
import almanac.client.ClientOptions;
import almanac.server.config.ClusterConfig;
import almanac.server.config.TlsFiles;
import java.io.IOException;

/** Lets a client accept the certificates of a cluster whose folder is at hand. */
public final class Trust {
    private Trust() {}

    /** The options are left as they are if the cluster doesn't use TLS. */
    public static ClientOptions in(ClusterConfig cluster, ClientOptions options) throws IOException {
        return cluster.usesTls() ? options.withTls(Authorities.in(TlsFiles.authoritiesOf(cluster))) : options;
    }
}
