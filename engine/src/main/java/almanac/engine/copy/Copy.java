package almanac.engine.copy;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.TableName;
import almanac.engine.task.Signal;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.rows.IndexedRows;
import almanac.format.view.TableView;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One table on one serving node. Tasks write it; lookups on any thread read its volatile fields. */
public final class Copy {
    static final long CURRENT = Long.MAX_VALUE;

    public final TableName name;
    final Signal published = new Signal();
    public final Warmth warmth = new Warmth();

    /** Null until the first snapshot is loaded. */
    public volatile @Nullable TableView view;

    /** When the copy was last known to have all that was committed, or {@link #CURRENT} if it is level with the mirror. */
    volatile long currentAsOfMillis = Long.MIN_VALUE / 2;

    /** Counted without a lock by any thread, and so only roughly. */
    public int keysLookedUp;

    /** Keys that the tenant has paid for ahead. A lost update only lets a few more through. */
    public int prepaidKeys;

    /** The pointer in the mirror that the copy should be at, or null if this node should have no copy. */
    @Nullable
    Versioned<Pointer> wanted;

    long generation;

    /** The generation of the pointer whose files the store was found to lack, while loading still fails so. Otherwise 0. */
    long damagedGeneration;

    /** When it last fell behind its pointer. */
    public long behindSinceMillis;

    /** Null while it holds nothing. */
    @Nullable
    HeldBase base;

    /** What its base and its files take of the node's share of the heap. */
    long heapBytes;

    Map<FileRef, KeyedFile> files = Map.of();

    /** What it holds of the node's open row sets. */
    @Nullable
    IndexedRows rows;
    /** Nothing that it holds or is loading may be shown, and the workflow has yet to drop the files. */
    boolean discarded;

    /** Its next files didn't all fit on the disk, so it keeps none of them until they do. */
    boolean outgrewDisk;

    /** Null while no workflow runs. */
    PropagationWorkflow.@Nullable Step step;

    /** What each layer adds to the count of rows, by its first file, as far as someone has asked. */
    Map<KeyedFile, Long> rowsAdded = Map.of();

    /** The version of the base over which {@link #rowsAdded} was counted. */
    long countedBase;

    /** The newest version that this node passed on from another copy while loading. Its own answers mustn't go below. */
    public volatile long relayedVersion;

    Copy(TableName name) {
        this.name = name;
    }

    /** Whether it can't be loaded for lack of files, and knows of no later version that might mend that. */
    public boolean isDamaged(long minVersion) {
        return wanted != null
                && wanted.generation() == damagedGeneration
                && wanted.get().version() >= minVersion;
    }

    /** Stops answering at once, also from what a running load brings. The next load starts from nothing. */
    void discard() {
        discarded = true;
        view = null;
    }
}
