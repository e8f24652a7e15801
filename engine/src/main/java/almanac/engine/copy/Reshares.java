package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.core.TableName;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.OpenRowSets;
import almanac.format.cells.KeyHash;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.StripeSet;
import almanac.format.view.TableView;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a copy other shards of its file when its placement changes, or when it has moved to a new file without them.
 * They are loaded beside the copy, which meanwhile answers and
 * follows the edits with those that it has. Tasks only.
 */
final class Reshares {
    private static final String TROUBLE = "load shards";
    private static final long RETRY_MILLIS = 2000;

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final HeldCopies copies;
    private final CopyFiles files;
    private final Follower follower;
    private final Set<Copy> running = new LinkedHashSet<>();
    private final Set<TableName> tooLarge = new LinkedHashSet<>();

    Reshares(Catalog catalog, HeldCopies copies, CopyFiles files, Follower follower) {
        this.scheduler = files.scheduler();
        this.catalog = catalog;
        this.copies = copies;
        this.files = files;
        this.follower = follower;
    }

    /** Before the follower starts: a copy that a change makes needs nothing from here. */
    void start() {
        catalog.onChange(key -> {
            Copy copy = key.startsWith(Placement.FAMILY.prefix())
                    ? copies.get(TableName.parse(key.substring(key.indexOf('/') + 1)))
                    : null;
            if (copy != null) {
                begin(copy);
            }
        });
    }

    void begin(Copy copy) {
        if (running.add(copy)) {
            scheduler.start(TROUBLE, () -> run(copy));
        }
    }

    /** The tables of which the disk has no room for this node's new share. */
    Set<TableName> tooLarge() {
        return tooLarge;
    }

    /** The copies that answer, but have yet to load some of their shards. */
    Stream<Copy> lackingShards() {
        return running.stream().filter(copy -> {
            IndexedRows rows = rowsOf(copy);
            return rows != null && !rows.stripes().holdsAll(shareOf(copy, rows));
        });
    }

    private void run(Copy copy) {
        try {
            for (long seen = -1;
                    seen != placementOf(copy) && copy.wanted != null && copy.equals(copies.get(copy.name)); ) {
                long placement = placementOf(copy);
                // A load that is under way may have chosen its shards before the change.
                long generation =
                        catalog.read(Pointer.FAMILY, copy.name.toString()).generation();
                if (!copy.published.awaitUntil(scheduler, () -> copy.generation() >= generation, RETRY_MILLIS)) {
                    continue;
                }
                IndexedRows rows = rowsOf(copy);
                if (rows == null || rows.stripes().equals(shareOf(copy, rows))) {
                    seen = placement;
                } else if (!scheduler.troubles().attempt(TROUBLE, copy.name, () -> reshare(copy, rows))) {
                    scheduler.sleep(RETRY_MILLIS);
                }
            }
        } finally {
            running.remove(copy);
            tooLarge.remove(copy.name);
            scheduler.troubles().ended(TROUBLE, copy.name);
        }
    }

    private long placementOf(Copy copy) {
        return catalog.read(Placement.FAMILY, copy.name.toString()).generation();
    }

    private void reshare(Copy copy, IndexedRows held) {
        StripeSet stripes = shareOf(copy, held);
        OpenRowSets sets = files.sets();
        KeyHash hash = requireNonNull(copy.view()).hash();
        try {
            scheduler.await(sets.acquire(
                    held.set(),
                    stripes,
                    hash,
                    OpenRowSets.Partners.NONE,
                    () -> files.routes().plan(copy.name, held.set().files())));
            tooLarge.remove(copy.name);
            copy.hasNewShare = true;
            follower.revisit(copy);
            copy.published.awaitUntil(scheduler, () -> !held.equals(rowsOf(copy)), 10 * RETRY_MILLIS);
        } catch (RuntimeException e) {
            if (MappedFiles.isFull(e) && held.stripes().holdsAll(stripes)) {
                // It can't shrink beside itself, and other nodes have what it was told to give up.
                follower.reload(copy);
            } else if (MappedFiles.isFull(e)) {
                tooLarge.add(copy.name);
            }
            throw e;
        } finally {
            sets.release(held.set(), stripes);
        }
    }

    /** For the rows from which the copy answers now. */
    private StripeSet shareOf(Copy copy, IndexedRows rows) {
        return files.share()
                .of(copy.name, rows.set(), requireNonNull(copy.loaded()).base().match);
    }

    private static @Nullable IndexedRows rowsOf(Copy copy) {
        TableView view = copy.view();
        return view == null ? null : view.rows();
    }
}
