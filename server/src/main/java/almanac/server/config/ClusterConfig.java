package almanac.server.config;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Membership;
import almanac.engine.cluster.RemoteZones;
import almanac.engine.core.Role;
import almanac.engine.core.Sha256;
import almanac.engine.members.Policy;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import almanac.server.disk.Disk;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * A cluster's folder: cluster.json, the admin's token, and the secret with which nodes authenticate to each other.
 * {@code settings} overrides defaults by name, such as {@code history_seconds}.
 *
 * @param nodes those of the file, which found a new cluster and are seeds from then on; or the members, {@link #under} a map
 * @param membership null for the file alone
 */
public record ClusterConfig(
        Path folder,
        List<NodeConfig> nodes,
        Map<String, String> settings,
        @Nullable Membership membership) {
    public static final String FILE = "cluster.json";
    public static final String TLS = "tls";
    private static final String ADMIN_TOKEN = "admin.token";
    private static final String SECRET = "cluster.secret";
    private static final int FORMAT_VERSION = 1;
    static final JsonMapper JSON = JsonMapper.builder()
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

    public ClusterConfig(Path folder, List<NodeConfig> nodes, Map<String, String> settings) {
        this(folder, nodes, settings, null);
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
        certify(ownHosts());
        Disk.replace(
                folder.resolve(FILE),
                JSON.writeValueAsString(new Stored(FORMAT_VERSION, nodes, settings)) + "\n",
                "rw-r--r--");
    }

    /** With the private CA, gives each of the hosts a certificate unless it has one. */
    public void certify(List<String> hosts) throws IOException {
        if (usesTls() && !settings.containsKey(TlsFiles.CERTIFICATE_SETTING)) {
            hosts.forEach(Ports::requireHost);
            PrivateAuthority.issueMissing(this, hosts);
        }
    }

    public List<String> ownHosts() {
        return ownNodes().stream().map(NodeConfig::host).distinct().toList();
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

    /** With the map's members. For one that this file names too, the file says how to reach it from here. */
    public ClusterConfig under(@Nullable Membership members) {
        return members == null
                ? this
                : new ClusterConfig(
                        folder,
                        members.nodes().stream()
                                .map(NodeConfig::of)
                                .map(this::fromHere)
                                .toList(),
                        settings,
                        members);
    }

    private NodeConfig fromHere(NodeConfig member) {
        return ownNodes().stream()
                .filter(own -> own.id().equals(member.id()) && own.roles().equals(member.roles()))
                .findAny()
                .map(own -> own.in(member.zone(), own.listen()))
                .orElse(member);
    }

    /** The same, and this file's other nodes, through which the cluster may be found if those members are out of date. */
    public ClusterConfig beside(@Nullable Membership members) {
        if (members == null) {
            return this;
        }
        Stream<NodeConfig> seeds = nodes.stream()
                .filter(node ->
                        members.find(node.id()).isEmpty() && !members.retired().contains(node.id()));
        return new ClusterConfig(
                folder, Stream.concat(under(members).nodes.stream(), seeds).toList(), settings, members);
    }

    public ClusterConfig plus(NodeConfig added) {
        return new ClusterConfig(
                folder, Stream.concat(nodes.stream(), Stream.of(added)).toList(), settings, membership);
    }

    public ClusterConfig without(String id) {
        return new ClusterConfig(
                folder, nodes.stream().filter(node -> !node.id().equals(id)).toList(), settings, membership);
    }

    /** Those that are started from this file. */
    public List<NodeConfig> ownNodes() {
        return nodes.stream().filter(node -> !node.runsElsewhere()).toList();
    }

    /** Those of the ids that it has. */
    public List<NodeConfig> named(List<String> ids) {
        return nodes.stream().filter(node -> ids.contains(node.id())).toList();
    }

    /** Without a map, the file's store nodes, in an epoch that any map fences. */
    public StoreEpoch stores() {
        return membership != null ? membership.stores() : StoreEpoch.first(0, storeEntries(), List.of());
    }

    List<String> storeEntries() {
        return with(Role.STORE).stream()
                .map(node -> StoreNodes.entry(node.id(), node.zoneOrNone()))
                .sorted()
                .toList();
    }

    /** The store nodes that hold new objects. */
    public List<NodeConfig> listedStores() {
        return named(StoreEpoch.idsIn(stores().list()));
    }

    /** The pointer nodes that are not spares. */
    public List<NodeConfig> voters() {
        return membership == null ? with(Role.POINTER) : named(membership.voters());
    }

    /** That of the members, or 0 for the file alone. */
    public long epoch() {
        return membership == null ? 0 : membership.epoch();
    }

    public Policy policy() {
        return new Policy((int) setting("pointer_voters", 0), 1000 * setting("replace_after_seconds", 600));
    }

    /** How long a node that is stopping goes on answering, if a balancer watches it. */
    public Duration stopNotice() {
        return Duration.ofSeconds(setting("stop_notice_seconds", 10));
    }

    public RemoteZones remoteZones() {
        return RemoteZones.parse(
                settings.getOrDefault("remote_zones", ""), (int) setting("remote_copies", RemoteZones.DEFAULT_COPIES));
    }

    /** Whether that node mirrors only the tables that it holds. */
    public boolean followsShare(NodeConfig node) {
        return remoteZones().followsShare(node.member());
    }

    public void requireSoundRemoteZones() {
        remoteZones()
                .objectionTo(nodes.stream().map(NodeConfig::member).toList())
                .ifPresent(objection -> {
                    throw new ClusterException(objection);
                });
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

    /** Of all that a node takes from this file at its start: the settings, and its own entry. */
    public String digestFor(String id) {
        return new ClusterConfig(folder, List.of(node(id)), settings).digest();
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
