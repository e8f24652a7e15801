package almanac.server.config;

import almanac.engine.core.Sha256;
import java.util.HexFormat;
import java.util.List;

/** What a cluster's {@link SecretFile}s accept at one moment. Each list has the current one first. */
public record Secrets(List<String> adminTokens, List<String> betweenNodes) {
    public static Secrets of(ClusterConfig cluster) {
        return new Secrets(
                cluster.adminTokenFile().accepted(), cluster.secretFile().accepted());
    }

    /** The same on all nodes whose files say the same. It gives no secret away. */
    public String digest() {
        return HexFormat.of().formatHex(Sha256.of("secrets " + adminTokens + betweenNodes), 0, 8);
    }

    @Override
    public String toString() {
        return digest();
    }
}
