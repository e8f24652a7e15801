package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Residence;
import almanac.engine.task.Signal;
import almanac.format.view.TableView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One table on one serving node. Tasks write it; lookups on any thread read its volatile fields. */
public final class Copy {
    /** @param layerBytes of all the files among which each key needs one */
    record Part(Residence files, long layerBytes, boolean isBase) {}

    static final long CURRENT = Long.MAX_VALUE;

    private static final long WAKE_MILLIS = 1000;

    public final TableName name;
    final Floors floors;
    private final HeldCopies among;
    final Signal published = new Signal();
    public final Warmth warmth = new Warmth();

    private volatile CopyState state = CopyState.EMPTY;

    /** That of a loaded state, kept here too so that a lookup follows one reference less. */
    private volatile @Nullable TableView view;

    /** Null unless it has a view, and this node has answered from no later one. */
    private volatile @Nullable Head head;

    /** That of its name in {@link Heads}. */
    final int tag;

    volatile KeyCounts.Cells cells;

    final Heat heat = new Heat();

    /** When the copy was last known to have all that was committed, or {@link #CURRENT} if it is level with the mirror. */
    private volatile long currentAsOfMillis = Long.MIN_VALUE / 2;

    /** A revision up to which it had all commits when it last fell behind, or 0. */
    long levelAtRevision;

    /** Counted without a lock by any thread, and so only roughly. */
    int keysLookedUp;

    /** Whether a key was looked up since {@link Traffic} last told of that. Any thread sets it. */
    boolean wasRead;

    /** The pointer in the mirror that the copy should be at, or null if this node should have no copy. */
    @Nullable
    Versioned<Pointer> wanted;

    /** Null unless its last load failed. */
    @Nullable
    Setback setback;

    /** Whether its load has failed, or waits for files of their own. Any thread reads it. */
    volatile boolean isHeldUp;

    /** Whether other shards of its file are open, which its next load takes on even if the pointer hasn't moved. */
    boolean hasNewShare;

    /** What it had when it was dormant, until that is back. */
    Dormancy.@Nullable Sleeper sleeper;

    /** When it last fell behind its pointer. */
    public long behindSinceMillis;

    /** Null while no workflow runs. */
    PropagationWorkflow.@Nullable Step step;

    /** Null until someone has asked. */
    Census.@Nullable Counted counted;

    /** The newest version that this node passed on from another copy, or had before it lost its view. Its own answers mustn't go below. */
    private volatile long relayedVersion;

    /** Null unless the table is followed. */
    FollowedCopies.@Nullable Shown shown;

    /** Null unless the shelf has its present state. */
    private Shelving.@Nullable Place shelved;

    Copy(TableName name, HeldCopies among) {
        this.name = name;
        this.among = among;
        floors = among.floors;
        tag = among.heads.tagOf(PaddedName.of(name));
        cells = among.counts.take();
    }

    /** Null unless it may answer a client of this node. Any thread. */
    public @Nullable Head head() {
        // A new one is listed first, and a reader who has seen it there must not then find the last.
        Head listed = among.heads.slots().likely(tag);
        return listed != null && listed.copy.equals(this) ? listed : head;
    }

    /** Any thread. */
    long currentAsOfMillis() {
        return currentAsOfMillis;
    }

    void setCurrentAsOf(long millis) {
        currentAsOfMillis = millis;
        Head shown = head;
        if (shown != null) {
            shown.currentAsOfMillis = millis;
        }
    }

    /** Any thread. */
    public long relayedVersion() {
        return relayedVersion;
    }

    /** For a version that this node has answered from, or may have. */
    void noteRelayed(long version) {
        relayedVersion = Math.max(relayedVersion, version);
        Head shown = head;
        if (shown != null && shown.version < version) {
            renewHead();
        }
    }

    /** Null unless it may answer. Any thread. */
    public @Nullable TableView view() {
        return view;
    }

    /** Whether any of its files is known not to be in memory. Any thread. */
    boolean isOnDisk() {
        for (Part part : parts()) {
            if (part.files().isOnDisk()) {
                return true;
            }
        }
        return false;
    }

    /** Whether its lookups lately ask for no key twice. Any thread. */
    public boolean isScanned() {
        return heat.isScanned();
    }

    /** For each lookup that {@link KeyCounts} doesn't have. Any thread. */
    public void countKeys(int keys) {
        count(1, keys);
    }

    void count(int lookups, int keys) {
        keysLookedUp += keys;
        wasRead = true;
        heat.lookups += lookups;
    }

    /** Brings its heat and its other counts up to date. Any thread. */
    void collectCounts() {
        among.counts.collect(this);
    }

    /** Any thread. */
    List<Part> parts() {
        return state instanceof CopyState.Loaded loaded ? loaded.parts() : List.of();
    }

    /** Null unless it may answer. Any thread. */
    CopyState.@Nullable Loaded loaded() {
        return state instanceof CopyState.Loaded loaded ? loaded : null;
    }

    CopyState state() {
        return state;
    }

    /** What it has acquired, whether or not it may answer from that. */
    CopyState.@Nullable Loaded held() {
        return switch (state) {
            case CopyState.Empty _ -> null;
            case CopyState.Loaded loaded -> loaded;
            case CopyState.Withdrawn withdrawn -> withdrawn.held();
        };
    }

    /** Of the pointer whose snapshot it holds, or 0. */
    public long generation() {
        CopyState.Loaded held = held();
        return held == null ? 0 : held.generation();
    }

    boolean outgrewDisk() {
        return setback != null && setback.outgrewDisk();
    }

    /** Whether it can't be loaded for lack of files, and knows of no later version that might mend that. */
    public boolean isDamaged(long minVersion) {
        return wanted != null
                && setback != null
                && wanted.generation() == setback.damagedGeneration()
                && wanted.get().version() >= minVersion;
    }

    /** Returns once it is back from the shelf, or the disk has taken too long. */
    void awaitWaking(Scheduler scheduler) {
        published.awaitUntil(scheduler, () -> sleeper == null, WAKE_MILLIS);
    }

    /** Takes what a load has brought, and answers from it unless the copy was withdrawn meanwhile, or this node would go back. */
    void publish(CopyState.Loaded next) {
        setback = null;
        isHeldUp = false;
        become(
                state instanceof CopyState.Withdrawn || !floors.admit(this, next.generation())
                        ? new CopyState.Withdrawn(next)
                        : next);
    }

    /** Stops answering at once, also from what a running load brings. The next load starts from nothing. */
    void withdraw() {
        become(new CopyState.Withdrawn(held()));
    }

    void empty() {
        become(CopyState.EMPTY);
    }

    /** Whether a later process with the same mirror would find it on the shelf. Another thread gets only a guess. */
    boolean isShelved() {
        Shelving.Place place = shelved;
        Versioned<Pointer> pointer = wanted;
        return place != null && pointer != null && place.labelGeneration() == pointer.generation();
    }

    /** Clears any place that it had, since purged rows must leave the disk. */
    void shelveAt(Shelving.@Nullable Place next) {
        if (shelved != null) {
            shelved.clear();
        }
        shelved = next;
    }

    /** The caller becomes the one who must erase it. */
    long giveUpSlot() {
        long slot = requireNonNull(shelved).slot();
        shelved = null;
        return slot;
    }

    /** The newest version that this node may have answered with. */
    long floor() {
        TableView shown = view;
        return Math.max(relayedVersion, shown == null ? 0 : shown.version());
    }

    private void become(CopyState next) {
        if (!(next instanceof CopyState.Loaded)) {
            relayedVersion = floor();
        }
        shelveAt(null);
        state = next;
        renewHead();
        view = next instanceof CopyState.Loaded loaded ? loaded.view() : null;
    }

    private void renewHead() {
        if (state instanceof CopyState.Loaded loaded && loaded.view().version() >= relayedVersion) {
            Head next = new Head(this, loaded, head, among.heads.listed() + 1);
            among.heads.put(next);
            head = next;
            among.heads.count(next);
        } else if (head != null) {
            among.heads.remove(this);
            head = null;
        }
    }
}
