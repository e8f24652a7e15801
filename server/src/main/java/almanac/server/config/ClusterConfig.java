package almanac.server.config;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.Role;
import almanac.engine.core.Sha256;
import almanac.engine.port.StoreNodes;
import almanac.server.disk.Disk;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster's folder: cluster.json, the admin's token, and the secret with which nodes authenticate to each other.
 * {@code settings} overrides defaults by name, such as {@code history_seconds}.
 */
public record ClusterConfig(Path folder, List<NodeConfig> nodes, Map<String, String> settings) {
    public static final String FILE = "cluster.json";
    public static final String TLS = "tls";
    private static final String ADMIN_TOKEN = "admin.token";
    private static final String SECRET = "cluster.secret";
    private static final int FORMAT_VERSION = 1;
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(include -> include.withValueInclusion(JsonInclude.Include.NON_NULL))
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private record Stored(
            @Nullable Integer format,
            List<NodeConfig> nodes,
            @Nullable Map<String, String> settings) {}

    /** Refuses bad settings. With TLS on, every url is https. */
    public ClusterConfig {
        settings.forEach(KnownSettings::check);
        if (nodes.stream().map(NodeConfig::id).distinct().count() < nodes.size()) {
            throw new IllegalArgumentException("two nodes in " + FILE + " have the same id");
        }
        if (isOn(settings, TLS)) {
            nodes = nodes.stream().map(NodeConfig::withHttps).toList();
        }
    }

    public static ClusterConfig read(Path file) {
        Stored stored = JSON.readValue(file, Stored.class);
        if (stored.format() != null && stored.format() != FORMAT_VERSION) {
            throw new IllegalArgumentException(file + " has format " + stored.format() + "; use a newer release");
        }
        Path folder = requireNonNull(file.toAbsolutePath().getParent());
        return new ClusterConfig(folder, stored.nodes(), Objects.requireNonNullElse(stored.settings(), Map.of()));
    }

    /** Writes cluster.json, and makes the token, the secret and the certificates if there are none. */
    public void write() throws IOException {
        adminTokenFile().createUnlessThere();
        secretFile().createUnlessThere();
        if (usesTls() && !settings.containsKey(TlsFiles.CERTIFICATE_SETTING)) {
            PrivateAuthority.issueMissing(this);
        }
        Disk.replace(
                folder.resolve(FILE),
                JSON.writeValueAsString(new Stored(FORMAT_VERSION, nodes, settings)) + "\n",
                "rw-r--r--");
    }

    public NodeConfig node(String id) {
        return nodes.stream()
                .filter(node -> node.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no node '" + id + "' in " + folder.resolve(FILE)));
    }

    public List<NodeConfig> with(Role role) {
        return nodes.stream().filter(node -> node.has(role)).toList();
    }

    /** The store nodes and their zones, as {@link StoreNodes#ids} has them. */
    public List<String> storeList() {
        return with(Role.STORE).stream()
                .map(node -> StoreNodes.entry(node.id(), node.zoneOrNone()))
                .sorted()
                .toList();
    }

    /** With a bucket, store nodes are not needed. */
    public void requireEveryRole() {
        for (Role role : Role.values()) {
            if (with(role).isEmpty() && !(role == Role.STORE && settings.containsKey("s3_bucket"))) {
                throw new IllegalArgumentException(
                        "no node has the role " + role.label() + "; a cluster needs every role");
            }
        }
    }

    /** The same on all nodes whose files say the same. */
    public String digest() {
        String text = JSON.writeValueAsString(new Stored(FORMAT_VERSION, nodes, new TreeMap<>(settings)));
        return HexFormat.of().formatHex(Sha256.of(text), 0, 8);
    }

    /** The folder that holds all of a node's state. Each role keeps its own in a subfolder. */
    public Path folderOf(NodeConfig node) {
        return folder.resolve(node.dir());
    }

    public long setting(String name, long otherwise) {
        String value = settings.get(name);
        return value == null ? otherwise : Long.parseLong(value);
    }

    public boolean spansHosts() {
        return nodes.stream().map(NodeConfig::host).distinct().count() > 1;
    }

    public boolean usesTls() {
        return isOn(TLS);
    }

    public boolean isOn(String name) {
        return isOn(settings, name);
    }

    private static boolean isOn(Map<String, String> settings, String name) {
        return Boolean.parseBoolean(settings.get(name));
    }

    public String adminToken() {
        return adminTokenFile().current();
    }

    public String secret() {
        return secretFile().current();
    }

    public SecretFile adminTokenFile() {
        return new SecretFile(folder.resolve(ADMIN_TOKEN));
    }

    public SecretFile secretFile() {
        return new SecretFile(folder.resolve(SECRET));
    }
}
