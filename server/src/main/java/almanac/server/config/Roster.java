package almanac.server.config;

import static java.util.Objects.requireNonNull;

import almanac.engine.cluster.Member;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.Troubles;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * A running node's view of cluster.json and the secrets, which it reads again every second. Nodes come and go at once, except
 * those that store. All else takes a restart. Any thread.
 */
public final class Roster implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);

    private final ClusterConfig atStart;
    private final String self;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("roster").daemon().factory());
    private volatile ClusterConfig current;
    private volatile @Nullable Secrets secrets;
    private volatile boolean hasNewSecret;
    private final Map<String, String> urls = new ConcurrentHashMap<>();

    public Roster(ClusterConfig atStart, String self) {
        this.atStart = atStart;
        this.self = self;
        this.current = atStart;
        noteUrls(atStart);
    }

    public static List<Member> members(ClusterConfig cluster) {
        return cluster.nodes().stream()
                .map(node -> new Member(node.id(), node.roles(), node.zoneOrNone()))
                .toList();
    }

    public ClusterConfig atStart() {
        return atStart;
    }

    public ClusterConfig current() {
        return current;
    }

    /** For any node that the file has listed since the start. */
    public String urlOf(String id) {
        return requireNonNull(urls.get(id));
    }

    private void noteUrls(ClusterConfig cluster) {
        cluster.nodes().forEach(node -> urls.put(node.id(), node.url().toString()));
    }

    /** Whether the file has changed in a way that this node takes in only when it starts. */
    public boolean needsRestart() {
        ClusterConfig now = current;
        return !now.settings().equals(atStart.settings())
                // A pointer node's Raft calls carry the secret that it started with.
                || (hasNewSecret && now.node(self).has(Role.POINTER))
                || !now.node(self).equals(atStart.node(self))
                || !now.with(Role.STORE).equals(atStart.with(Role.STORE));
    }

    /** The listener is told of each change before {@link #current} shows it. */
    public void follow(Troubles troubles, Consumer<ClusterConfig> listener) {
        var _ = thread.scheduleWithFixedDelay(
                () -> troubles.attempt("read cluster.json", () -> reread(listener)), 1, 1, TimeUnit.SECONDS);
    }

    /** The listener is told at once, and of each change before {@link #secretsDigest} shows it. */
    public void followSecrets(Troubles troubles, Consumer<Secrets> listener) {
        Secrets first = Secrets.of(atStart);
        listener.accept(first);
        secrets = first;
        Runnable reread = () -> {
            Secrets read = readSecrets();
            if (!read.equals(secrets)) {
                listener.accept(read);
                hasNewSecret |= !read.betweenNodes()
                        .getFirst()
                        .equals(first.betweenNodes().getFirst());
                secrets = read;
                LOG.info("The admin token or the cluster's secret has changed");
            }
        };
        var _ = thread.scheduleWithFixedDelay(
                () -> troubles.attempt("read the secrets", reread), 1, 1, TimeUnit.SECONDS);
    }

    public String secretsDigest() {
        Secrets known = secrets;
        return known == null ? "" : known.digest();
    }

    private Secrets readSecrets() {
        try {
            return Secrets.of(atStart);
        } catch (UncheckedIOException | IllegalArgumentException e) {
            throw ErrorCode.UNAVAILABLE.because(
                    "Keeping the last secrets, since the files are unusable: " + e.getMessage());
        }
    }

    /** A node that was taken out of the file keeps its last view, and finishes its work. */
    private void reread(Consumer<ClusterConfig> listener) {
        ClusterConfig read = readUsable();
        if (!read.equals(current)
                && read.nodes().stream().anyMatch(node -> node.id().equals(self))) {
            noteUrls(read);
            listener.accept(read);
            current = read;
            LOG.info("cluster.json has changed{}", needsRestart() ? "; restart this node to apply all of it" : "");
        }
    }

    private ClusterConfig readUsable() {
        try {
            ClusterConfig read = ClusterConfig.read(atStart.folder().resolve(ClusterConfig.FILE));
            read.requireEveryRole();
            if (read.usesTls() != atStart.usesTls()) {
                throw new IllegalArgumentException("turning TLS on or off takes a stop of all nodes");
            }
            return read;
        } catch (JacksonException | IllegalArgumentException e) {
            throw ErrorCode.UNAVAILABLE.because(
                    "Keeping the last cluster.json, since the new one is unusable: " + e.getMessage());
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
