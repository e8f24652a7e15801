package almanac.engine.storage;

import almanac.engine.port.FileMemory;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Signal;
import almanac.engine.task.Tasks;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Keeps a node's mapped files in the system's cache while they all fit. Once they don't, they count as on the disk, and those of
 * busy copies are {@linkplain Residence#hold held}. Tasks only, but for {@link #areAllCached}.
 */
public final class Residences {
    private static final long ROUND_MILLIS = 250;

    /** After a restart, files that are still in the system's cache are loaded sooner than lookups would fetch them. */
    private static final long FIRST_LOADS_MILLIS = 2000;

    private final Scheduler scheduler;
    private final FileMemory memory;
    private final Set<Residence> open = new LinkedHashSet<>();
    private final LinkedHashSet<Residence> unread = new LinkedHashSet<>();
    private final Signal changed = new Signal();
    private long firstLoadsEndMillis = Long.MAX_VALUE;
    private volatile boolean hasUnread;

    public Residences(Scheduler scheduler, FileMemory memory) {
        this.scheduler = scheduler;
        this.memory = memory;
    }

    public void start() {
        Tasks.repeat(scheduler, "read files into memory", ROUND_MILLIS, () -> {
            while (true) {
                scheduler.troubles().ended("read files into memory", "");
                if (memory.isScarce() && unread.size() < open.size()) {
                    open.forEach(this::markUnread);
                }
                if (changed.awaitUntil(scheduler, () -> hasUnread && !memory.isScarce(), ROUND_MILLIS)
                        && !scheduler.troubles().attempt("read a table into memory", this::readNext)) {
                    scheduler.sleep(ROUND_MILLIS);
                }
            }
        });
    }

    /** If so, nothing {@linkplain Residence#isOnDisk is on the disk}. Any thread. */
    public boolean areAllCached() {
        return !hasUnread && !memory.isScarce();
    }

    /** Any thread. */
    Residence create() {
        return new Residence(memory);
    }

    /** Takes one that has all its files. */
    void add(Residence files) {
        open.add(files);
        if (memory.isScarce()) {
            markUnread(files);
        } else if (!files.files().stream().allMatch(memory::cameLoaded)) {
            markUnread(files);
            changed.raise();
            long now = scheduler.monotonicMillis();
            firstLoadsEndMillis = Math.min(firstLoadsEndMillis, now + FIRST_LOADS_MILLIS);
            changed.awaitUntil(scheduler, () -> files.cached, firstLoadsEndMillis - now);
        }
    }

    void remove(Residence files) {
        open.remove(files);
        unread.remove(files);
        hasUnread = !unread.isEmpty();
    }

    private void markUnread(Residence files) {
        hasUnread = true;
        files.cached = false;
        unread.add(files);
    }

    private void readNext() {
        Residence files = unread.getFirst();
        // So that one with a bad sector doesn't keep the others waiting.
        unread.addLast(files);
        try {
            scheduler.await(memory.load(files.files()));
        } catch (RuntimeException e) {
            if (open.contains(files)) {
                throw e;
            }
        }
        files.cached = true;
        unread.remove(files);
        hasUnread = !unread.isEmpty();
        changed.raise();
    }
}
