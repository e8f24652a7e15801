package almanac.engine.node;

import almanac.engine.admit.Workspace;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Directory;
import almanac.engine.catalog.Holders;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.SteadyClock;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Member;
import almanac.engine.cluster.Members;
import almanac.engine.cluster.RemoteZones;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Peers;
import almanac.engine.port.PointerStore;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Damage;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LayerReader;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.PushedPacks;
import almanac.engine.storage.RecentPacks;
import almanac.engine.storage.RowHosts;
import almanac.engine.storage.SliceReader;
import almanac.engine.storage.Snapshots;
import almanac.engine.storage.StoredFiles;
import almanac.format.cells.KeyHash;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What the roles of one node share. */
public record Node(
        String id,
        Settings settings,
        Scheduler scheduler,
        ObjectStore store,
        PointerStore pointers,
        Calls calls,
        Members members,
        Catalog catalog,
        Directory directory,
        Holders holders,
        SteadyClock clock,
        TokenTimers tokenTimers,
        Claims claims,
        StoredFiles files,
        LayerReader layers,
        FileRows fileRows,
        Snapshots snapshots,
        Workspace workspace) {

    public static Node of(
            String id,
            List<Member> cluster,
            RemoteZones remote,
            Settings settings,
            Scheduler scheduler,
            ObjectStore objects,
            PointerStore pointers,
            Peers peers) {
        boolean whole = cluster.stream().noneMatch(member -> member.id().equals(id) && remote.followsShare(member));
        Calls calls = new Calls(id, scheduler, peers);
        Catalog catalog = new Catalog(scheduler, pointers, whole);
        Members members = new Members(cluster, remote, scheduler, calls);
        ObjectStore atHome =
                objects.isDear() ? new RecentPacks(objects, scheduler, calls, members, catalog, settings) : objects;
        ObjectStore store =
                remote.names().isEmpty() ? atHome : new PushedPacks(atHome, scheduler, calls, members, settings);
        // With a clock that stands, cached files stay until their room is needed.
        StoredFiles files = new StoredFiles(store, settings, objects.isDear() ? () -> 0 : scheduler::monotonicMillis);
        LayerReader layers = new LayerReader(scheduler, files);
        Directory directory = new Directory(scheduler, catalog, members, calls, settings.cacheBytes() / 4);
        directory.start();
        Holders holders = new Holders(catalog, members);
        return new Node(
                id,
                settings,
                scheduler,
                store,
                pointers,
                calls,
                members,
                catalog,
                directory,
                holders,
                new SteadyClock(scheduler, catalog),
                new TokenTimers(scheduler),
                new Claims(id, scheduler, catalog, calls),
                files,
                layers,
                new FileRows(scheduler, new RowHosts(id, scheduler, calls, members, holders, catalog), layers),
                new Snapshots(scheduler, files, settings),
                new Workspace(
                        scheduler, 2 * settings.cacheBytes(), settings.sizes().smallStepBytes()));
    }

    /** The same parts, for the tasks of one of its scheduler's partitions. Those may use only what is for any task or thread. */
    public Node in(Scheduler partition) {
        return new Node(
                id,
                settings,
                partition,
                store,
                pointers,
                calls,
                members,
                catalog,
                directory,
                holders,
                clock,
                tokenTimers,
                claims,
                files,
                layers,
                fileRows,
                snapshots,
                workspace);
    }

    public Settings.Sizes sizes() {
        return settings.sizes();
    }

    public long nowMillis() {
        return scheduler.monotonicMillis();
    }

    /** Returns at once if {@link #nowMillis} has reached that. */
    public void sleepUntil(long millis) {
        long now = nowMillis();
        if (now < millis) {
            scheduler.sleep(millis - now);
        }
    }

    public <T> T await(CompletableFuture<T> future) {
        return scheduler.await(future);
    }

    public SliceReader slices(KeyHash hash, Nearby nearby, ObjectStore.Lane lane) {
        return new SliceReader(scheduler, files, sizes().sliceBytes(), hash, nearby, lane);
    }

    /** Waits for heavy work that runs on other threads. */
    public <T> T compute(Supplier<T> work) {
        return scheduler.computed(work);
    }

    /** The table's pointer in the mirror. On a node that only serves or stores, it is absent unless the node holds the table. */
    public Versioned<Pointer> pointer(TableName table) {
        return catalog.read(Pointer.FAMILY, table.toString());
    }

    /** Whether the table exists, as far as the mirror knows. */
    public boolean hasTable(TableName table) {
        catalog.requireWhole();
        Pointer pointer = pointer(table).value();
        return pointer != null && pointer.exists();
    }

    /** The table as the mirror has it. */
    public Table table(TableName table) {
        catalog.requireWhole();
        return damage().explaining(table, () -> snapshots.at(pointer(table).value()));
    }

    /** @param version one at which it has no rows, or 0 if it has never had a version */
    public AlmanacException notFound(TableName table, long version) {
        return Recovered.mayHaveLostAfter(catalog, version) ? table.notFound() : table.notFound(version);
    }

    public Damage damage() {
        return new Damage(scheduler, catalog, files);
    }

    /** The table's settings and holders in the mirror. */
    public Placement placement(TableName table) {
        return Objects.requireNonNullElse(catalog.get(Placement.FAMILY, table.toString()), Placement.DEFAULT);
    }
}
