package almanac.server.config;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Membership;
import almanac.engine.cluster.Member;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.PointerStore;
import almanac.engine.port.Troubles;
import almanac.server.disk.Rounds;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * A running node's view of the cluster: the map's members over its own cluster.json and the secrets, which it reads again
 * every second. It keeps the members in its folder too, to find them at its next start. Any thread.
 */
public final class Roster implements AutoCloseable {
    public static final String RETIRED =
            "This node was removed from the cluster. Stop it. To use its machine again, add a new node";

    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);

    private final ClusterConfig atStart;
    private final String self;
    private final ScheduledExecutorService thread = Rounds.timer("roster");
    private volatile ClusterConfig file;
    private volatile ClusterConfig current;
    private volatile @Nullable Membership glimpsed;
    private @Nullable Membership saved;
    private Consumer<ClusterConfig> listener = _ -> {};
    private volatile @Nullable Secrets secrets;
    private volatile boolean hasNewSecret;
    private final Map<String, String> urls = new ConcurrentHashMap<>();

    public Roster(ClusterConfig atStart, String self) {
        this.atStart = atStart;
        this.self = self;
        this.file = atStart;
        this.saved = SavedMembers.of(atStart, atStart.node(self)).read();
        this.current = atStart.under(saved);
        noteUrls(atStart.beside(saved));
    }

    /** The members, with this node as it has started. */
    public List<Member> members() {
        Map<String, Member> members = new LinkedHashMap<>();
        current.nodes().forEach(node -> members.put(node.id(), node.member()));
        members.put(self, atStart.node(self).member());
        return List.copyOf(members.values());
    }

    public ClusterConfig file() {
        return file;
    }

    /** The members and the seeds. */
    public ClusterConfig contacts() {
        return file.beside(current.membership());
    }

    /** A map that has yet to be checked says who must vouch for it, unless this node knows later members. */
    public void glimpse(PointerStore.Changes map) {
        glimpsed = Membership.of(map);
    }

    /** The same for members that a map is to go on with. */
    public void glimpse(Membership members) {
        glimpsed = members;
    }

    /** The members and the seeds, for the check of a map. */
    public ClusterConfig witnesses() {
        Membership known = current.membership();
        Membership offered = glimpsed;
        return file.beside(known == null || (offered != null && offered.epoch() > known.epoch()) ? offered : known);
    }

    public boolean isRetired() {
        Membership members = current.membership();
        return members != null && members.retired().contains(self);
    }

    /** Takes in the members of a map that has been checked. It doesn't block. */
    public synchronized void learn(Membership members) {
        glimpsed = null;
        show(file.under(members));
    }

    private void show(ClusterConfig next) {
        noteUrls(next);
        current = next;
        listener.accept(next);
    }

    private void save() {
        Membership members = current.membership();
        if (members != null && !members.equals(saved)) {
            SavedMembers.of(atStart, atStart.node(self)).write(members);
            saved = members;
        }
    }

    public ClusterConfig atStart() {
        return atStart;
    }

    public ClusterConfig current() {
        return current;
    }

    /** For any node that has been a member since the start. */
    public String urlOf(String id) {
        return requireNonNull(urls.get(id));
    }

    private void noteUrls(ClusterConfig cluster) {
        cluster.nodes().forEach(node -> urls.put(node.id(), node.url().toString()));
    }

    /** Whether the file has changed in a way that this node takes in only when it starts. */
    public boolean needsRestart() {
        ClusterConfig now = file;
        return !now.settings().equals(atStart.settings())
                // A pointer node's Raft calls carry the secret that it started with.
                || (hasNewSecret && now.node(self).has(Role.POINTER))
                || !now.node(self).equals(atStart.node(self));
    }

    /** The listener is told of each change of {@link #current}, and must not block. */
    public synchronized void follow(Troubles troubles, Consumer<ClusterConfig> listener) {
        this.listener = listener;
        var _ = Rounds.repeat(thread, troubles, "read cluster.json", 1000, 1000, this::reread);
        var _ = Rounds.repeat(thread, troubles, "save the members", 1000, 1000, this::save);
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
        var _ = Rounds.repeat(thread, troubles, "read the secrets", 1000, 1000, reread);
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

    /** A node that was taken out of the file keeps the last one. */
    private void reread() {
        ClusterConfig read = readUsable();
        if (!read.equals(file) && !read.named(List.of(self)).isEmpty()) {
            synchronized (this) {
                file = read;
                show(read.under(current.membership()));
            }
            LOG.info("cluster.json has changed{}", needsRestart() ? "; restart this node to apply all of it" : "");
        }
    }

    private ClusterConfig readUsable() {
        try {
            ClusterConfig read = ClusterConfig.read(atStart.folder().resolve(ClusterConfig.FILE));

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
