package almanac.cli.operate;

import almanac.server.config.ClusterConfig;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that go into the settings of cluster.json. */
final class SettingOptions {
    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for cluster.json.")
    Map<String, String> named = new LinkedHashMap<>();

    @Option(
            names = "--tls",
            description = "Encrypt every connection. Makes a private CA and certificates, unless settings name yours.")
    boolean tls;

    Map<String, String> all() {
        Map<String, String> settings = new LinkedHashMap<>(named);
        if (tls) {
            settings.put(ClusterConfig.TLS, "true");
        }
        return settings;
    }
}
