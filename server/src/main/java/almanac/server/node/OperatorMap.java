package almanac.server.node;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Family;
import almanac.engine.catalog.Identity;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Membership;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.PointerStore;
import almanac.server.config.ClusterConfig;
import almanac.server.disk.Rounds;
import almanac.server.identity.Rebuff;
import almanac.server.net.PeerNetwork;
import almanac.server.pointer.RemotePointerStore;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The pointer service's map, for an operator's command that holds the cluster's secret. Calls block. */
public final class OperatorMap implements AutoCloseable {
    private final ClusterConfig cluster;
    private final PeerNetwork network;
    private final RemotePointerStore store;
    private final SortedMap<String, byte[]> values = new TreeMap<>();
    private final ScheduledExecutorService follower = Rounds.timer("members");
    private long revision;

    /** With the members, since all of the file's nodes may leave while a command runs. */
    private volatile ClusterConfig known;

    /** Named only while the feed is read, since a pointer node takes no other call from another era. */
    private volatile @Nullable Long spokenEra;

    /** The whole map at one revision. */
    public record Records(long revision, SortedMap<String, byte[]> values) {
        /** The records of a family, by name. */
        public <T> SortedMap<String, T> of(Family<T> family) {
            SortedMap<String, T> records = new TreeMap<>();
            within(values, family)
                    .forEach((key, value) -> records.put(
                            key.substring(family.prefix().length()),
                            family.decoder().apply(value)));
            return records;
        }

        /** A view of a family's records, by key. */
        public static SortedMap<String, byte[]> within(SortedMap<String, byte[]> values, Family<?> family) {
            return values.subMap(family.prefix(), family.prefix() + Character.MAX_VALUE);
        }
    }

    public OperatorMap(ClusterConfig cluster, PeerNetwork network) {
        this.cluster = cluster;
        this.known = cluster;
        this.network = network;
        PeerNetwork toPointers = PeerNetwork.forOperator(cluster);
        toPointers.speakFor(() -> spokenEra);
        this.store = new RemotePointerStore(cluster, toPointers);
    }

    /** Holds all that was committed before this call. A second call fetches only what has changed. */
    public synchronized Records read() {
        catchUp();
        return new Records(revision, new TreeMap<>(values));
    }

    /** Tells the listener of the members now, and again every second until this is closed. */
    public void followMembers(Consumer<ClusterConfig> listener) {
        Runnable tell = () -> listener.accept(members());
        tell.run();
        var _ = Rounds.repeat(follower, "follow the members", 1000, tell);
    }

    private synchronized ClusterConfig members() {
        catchUp();
        Membership members = Membership.FAMILY.decoder().apply(requireNonNull(values.get(Membership.FAMILY.key(""))));
        if (members.epoch() != known.epoch()) {
            known = cluster.beside(members);
            store.learn(known);
        }
        return cluster.under(members);
    }

    /** Why the pointer nodes that can be reached don't let this process in. Empty if one does, or none can be reached. */
    public Optional<Rebuff> rebuff() {
        return Preflight.rebuffBy(known.with(Role.POINTER), network);
    }

    private void catchUp() {
        long wanted = barrier();
        if (wanted < revision) {
            // Every disk of the cluster has been rolled back.
            revision = 0;
            values.clear();
        }
        while (revision < wanted) {
            PointerStore.Changes step = Patiently.await(this::nextChanges);
            Optional.ofNullable(Level.FAMILY.find(step, "")).ifPresent(Preflight::requireSpoken);
            if (step.complete()) {
                values.clear();
            }
            step.changes().forEach(change -> values.compute(change.key(), (_, _) -> change.value()));
            revision = step.revision();
            if (step.complete() && revision < wanted) {
                wanted = barrier();
            }
        }
    }

    private long barrier() {
        return Patiently.await(() -> explained(store.barrier()));
    }

    /** Another era may have come to the same revisions by other changes, so a call that names this one then gets the whole map. */
    private CompletableFuture<PointerStore.Changes> nextChanges() {
        byte[] identity = values.get(Identity.FAMILY.key(""));
        spokenEra = identity == null
                ? null
                : Identity.eraOf(Identity.FAMILY.decoder().apply(identity));
        return store.changesAfter(revision).whenComplete((_, _) -> spokenEra = null);
    }

    /** Writes a record whatever it was, or with null deletes it. */
    public <T> void set(Family<T> family, String name, @Nullable T value) {
        byte[] bytes = value == null ? null : family.encoder().apply(value);
        var swap = new PointerStore.Swap(List.of(), List.of(new PointerStore.Update(family.key(name), bytes)));
        Patiently.await(() -> explained(store.swap(List.of(swap)).thenAccept(results -> {
            if (!(results.getFirst() instanceof PointerStore.SwapResult.Applied)) {
                throw ErrorCode.UNAVAILABLE.because("The pointer service doesn't answer. Is the cluster running?");
            }
        })));
    }

    /** Turns a failure that won't pass into one that says why. */
    private <T> CompletableFuture<T> explained(CompletableFuture<T> call) {
        return call.exceptionallyComposeAsync(_ -> {
            Preflight.requireWilling(known.with(Role.POINTER), network);
            return call;
        });
    }

    @Override
    public void close() {
        follower.shutdown();
        store.close();
    }
}
