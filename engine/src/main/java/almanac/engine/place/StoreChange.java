package almanac.engine.place;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.StoreLists;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Members;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.port.Scheduler;
import almanac.engine.port.StoreNodes;
import almanac.engine.task.Tasks;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Keeps listings whole while the list of store nodes changes, in whatever order the nodes restart:
 *
 * <ol>
 *   <li>A writer records its list in {@link StoreLists} before its first put. So whoever has seen a claim or an upload
 *       end, or a pointer name an object, has seen the list under which the objects were saved.
 *   <li>A listing, and a verdict that an object is missing, must cover every recorded list.
 *   <li>A builder strikes the old list once no writer uses it, and the stores have since copied all that they lacked.
 * </ol>
 */
public final class StoreChange implements StoreNodes.OtherLists {
    private static final long PAUSE_MILLIS = 500;

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final Members members;
    private final StoreNodes nodes;
    private final CompletableFuture<Boolean> recorded = new CompletableFuture<>();

    /** The generation of the record in which the old lists were first seen without writers, and when that was. */
    private long unusedGeneration;

    private long unusedSinceMillis;

    public StoreChange(Scheduler scheduler, Catalog catalog, Members members, StoreNodes nodes) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.members = members;
        this.nodes = nodes;
    }

    public void start(String self) {
        nodes.heed(this);
        if (isWriter(self)) {
            Tasks.repeat(scheduler, "record the list of stores", PAUSE_MILLIS, () -> record(self));
        }
        if (members.with(Role.BUILD).contains(self)) {
            Tasks.repeat(scheduler, "finish the change of stores", PAUSE_MILLIS, this::strikeOldLists);
        }
    }

    @Override
    public CompletableFuture<?> putsMayStart() {
        return recorded;
    }

    @Override
    public boolean areCoveredBy(Set<String> answered) {
        return StoreLists.of(catalog).otherThan(nodes.ids()).stream()
                .allMatch(use -> StoreNodes.covers(answered, use.nodes()));
    }

    /** It keeps looking, because a swap of this node's last process may still land. */
    private void record(String self) {
        if (recorded.isDone() && isRecorded(self)) {
            return;
        }
        while (!catalog.hasSynced()) {
            scheduler.sleep(10);
        }
        catalog.update(transaction -> {
            if (!isRecorded(self)) {
                transaction.replace(
                        catalog.read(StoreLists.FAMILY, ""),
                        StoreLists.of(catalog).with(self, nodes.ids()));
            }
        });
        recorded.complete(true);
    }

    private boolean isRecorded(String self) {
        return StoreLists.of(catalog).writersOf(nodes.ids()).contains(self);
    }

    private void strikeOldLists() {
        Versioned<StoreLists> record = catalog.read(StoreLists.FAMILY, "");
        List<StoreLists.Use> old = StoreLists.of(catalog).otherThan(nodes.ids());
        if (!recorded.isDone() || old.isEmpty()) {
            return;
        }
        old.forEach(this::requireUnused);
        if (unusedGeneration != record.generation()) {
            unusedGeneration = record.generation();
            unusedSinceMillis = scheduler.monotonicMillis();
        }
        long unusedMillis = scheduler.monotonicMillis() - unusedSinceMillis;
        if (scheduler.await(nodes.repairLagMillis()) >= unusedMillis) {
            throw ErrorCode.UNAVAILABLE.because("The store nodes are still copying what they lack.");
        }
        StoreLists.Use only = new StoreLists.Use(nodes.ids(), record.get().writersOf(nodes.ids()));
        catalog.swap(new Transaction().replace(record, new StoreLists(List.of(only))));
    }

    private void requireUnused(StoreLists.Use old) {
        List<String> writers = old.writers().stream().filter(this::isWriter).toList();
        if (!writers.isEmpty()) {
            throw ErrorCode.UNAVAILABLE.because(
                    "The nodes " + writers + " write to the stores " + old.nodes() + ", and this one to " + nodes.ids()
                            + ". Unless a command is restarting them, run `almanac cluster restart --changed`.");
        }
        if (!StoreNodes.covers(nodes.ids().stream().map(StoreNodes::idOf).collect(Collectors.toSet()), old.nodes())) {
            throw ErrorCode.UNAVAILABLE.because("Objects may lie only on those of the stores " + old.nodes()
                    + " that have left cluster.json. Put them back, with empty folders if their disks are lost, and"
                    + " remove one at a time.");
        }
    }

    private boolean isWriter(String node) {
        return members.with(Role.COMMIT).contains(node)
                || members.with(Role.BUILD).contains(node);
    }
}
