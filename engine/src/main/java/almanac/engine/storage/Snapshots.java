package almanac.engine.storage;

import almanac.engine.catalog.Pointer;
import almanac.engine.core.Settings;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Scheduler;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import org.jspecify.annotations.Nullable;

/** Reads snapshots. */
public final class Snapshots {
    private final Scheduler scheduler;
    private final StoredFiles files;
    private final long seed;

    public Snapshots(Scheduler scheduler, StoredFiles files, Settings settings) {
        this.scheduler = scheduler;
        this.files = files;
        this.seed = settings.seed();
    }

    public Snapshot snapshot(FileRef stored) {
        return Snapshot.decode(scheduler.await(files.read(stored, Lane.PROMPT)));
    }

    public Table withBase(Snapshot snapshot) {
        return new Table(snapshot, Base.decode(scheduler.await(files.read(snapshot.base(), Lane.PROMPT))));
    }

    /** What a pointer names. Without one, a table that has never existed. */
    public Table at(@Nullable Pointer pointer) {
        return withBase(pointer == null ? Snapshot.none(seed) : snapshot(pointer.snapshot()));
    }
}
