package almanac.server.config;

import java.nio.file.Path;

/**
 * The PEM files with which one host speaks TLS: those that the settings name, or else those in the cluster's tls folder.
 *
 * @param certificate the host's certificate, followed by any intermediate ones
 * @param key its private key, as unencrypted PKCS #8
 * @param authorities the certificates that nodes trust
 */
public record TlsFiles(Path certificate, Path key, Path authorities) {
    static final String CERTIFICATE_SETTING = "tls_certificate";

    public static TlsFiles of(ClusterConfig cluster, String host) {
        return new TlsFiles(
                locate(cluster, CERTIFICATE_SETTING, "tls/hosts/" + host + ".pem"),
                locate(cluster, "tls_key", "tls/hosts/" + host + ".key"),
                authoritiesOf(cluster));
    }

    public static Path authoritiesOf(ClusterConfig cluster) {
        return locate(cluster, "tls_ca", "tls/ca.pem");
    }

    private static Path locate(ClusterConfig cluster, String setting, String otherwise) {
        return cluster.folder().resolve(cluster.settings().getOrDefault(setting, otherwise));
    }
}
