package almanac.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps local tables on the disk, for the next process. The local tables' thread says every few seconds what there is, and a thread of its
 * own writes what has changed. A folder that fails or is another process's costs nothing else, and is tried again.
 */
final class LocalFolder {
    private static final long SAVE_MILLIS = 2000;

    /** A clock that was set back further than this can't tell how old the tables are. */
    private static final long CLOCK_SLACK_MILLIS = 60_000;

    /** @param changed since the image that was handed over last, or null if all has */
    private record Saving(
            LocalTable table,
            LocalImage image,
            int generation,
            FolderFiles.@Nullable Changes changed,
            long asOfMillis) {}

    private record Lock(Path folder, FolderLock taken, FolderFiles files) {}

    private final LocalTables owner;
    private final @Nullable Path folder;
    private final String token;
    private final Thread thread = Rounds.every(SAVE_MILLIS, "almanac-folder", this::runTasks);
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Queue<TableName> toDelete = new ConcurrentLinkedQueue<>();
    private volatile boolean isSaving;
    private volatile boolean isClosed;
    private long saveAtMillis = LocalClock.now();

    // The rest belongs to the folder's thread.
    private @Nullable Lock lock;

    /** The version that each table's file ends with. One that isn't here is written whole. */
    private final Map<TableName, Long> versions = new HashMap<>();

    /** Those whose files have yet to be deleted for good. */
    private final Set<TableName> erased = new HashSet<>();

    private boolean hasWarned;

    /** With a null folder it does nothing. */
    LocalFolder(LocalTables owner, @Nullable Path folder, String token) {
        this.owner = owner;
        this.folder = folder;
        this.token = token;
    }

    /** Gives the local tables what the folder has of this token, before either thread has started. It deletes the rest. */
    void restore() {
        attempt(() -> {
            FolderFiles files = takeLock();
            if (files != null) {
                keepOnly(restore(files, files.readIndex()));
            }
        });
    }

    void start() {
        if (folder != null) {
            thread.start();
        }
    }

    void delete(TableName table) {
        if (folder != null) {
            toDelete.add(table);
            onOwnThread(this::deleteErased);
        }
    }

    void saveSoon() {
        saveAtMillis = LocalClock.NEVER;
    }

    void tick(long nowMillis) {
        if (nowMillis >= saveAtMillis && !isSaving) {
            saveAtMillis = nowMillis + SAVE_MILLIS;
            save();
        }
    }

    /** Waits for the disk. */
    void saveAndClose() {
        save();
        onOwnThread(this::unlock);
        isClosed = true;
        LockSupport.unpark(thread);
        Waits.uninterrupted(() -> {
            thread.join();
            return null;
        });
    }

    /** Empties and frees the folder of broken tables. Returns false while its thread is at work. Any thread. */
    boolean discard() {
        LockSupport.unpark(thread);
        if (thread.isAlive()) {
            return false;
        }
        owner.identity = null;
        attempt(() -> keepOnly(Set.of()));
        attempt(this::unlock);
        return true;
    }

    private void onOwnThread(Work work) {
        tasks.add(() -> attempt(work));
        LockSupport.unpark(thread);
    }

    /** Any failure but the disk's breaks the local tables, and then no more is done. */
    private boolean runTasks() {
        boolean isLast = isClosed;
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            owner.loop.guard(task);
        }
        return !isLast && !owner.loop.isBroken();
    }

    private Set<Path> restore(FolderFiles files, FolderFiles.@Nullable Index index) {
        Set<Path> used = new HashSet<>();
        long toWall = LocalClock.toWall();
        if (index == null || index.tokenExpiresAtMillis() - toWall <= LocalClock.now()) {
            return used;
        }
        owner.identity = index.identity();
        owner.tokenExpiresAtMillis = index.tokenExpiresAtMillis() - toWall;
        for (FolderFiles.SavedTable table : index.tables()) {
            LocalImage image = isWithinLease(table.asOfMillis() - toWall)
                    ? files.readTable(table, index.identity(), owner.room.freeBytes())
                    : null;
            if (image != null) {
                LocalShape shape = owner.shared(image.shape);
                owner.tableOf(table.name())
                        .restore(
                                new LocalImage(image.version, shape, image.seed, image.segments, image.segmentBytes()),
                                Math.min(LocalClock.now(), table.asOfMillis() - toWall));
                used.add(files.fileOf(table.name()));
                // Negative, since a crash may have left a torn end, behind which nothing may be added.
                versions.put(table.name(), -image.version);
            }
        }
        for (FolderFiles.SavedTenant listed : index.tenants()) {
            if (isWithinLease(listed.asOfMillis() - toWall)) {
                LocalTenant tenant = owner.tenantOf(listed.name());
                tenant.listing = listed.listing();
                tenant.currentAsOfMillis = Math.min(LocalClock.now(), listed.asOfMillis() - toWall);
            }
        }
        return used;
    }

    private boolean isWithinLease(long asOfMillis) {
        long ageMillis = LocalClock.now() - asOfMillis;
        return ageMillis >= -CLOCK_SLACK_MILLIS && ageMillis <= owner.leaseMillis;
    }

    private void save() {
        String identity = owner.identity;
        if (folder == null || identity == null) {
            return;
        }
        long toWall = LocalClock.toWall();
        List<Saving> tables = new ArrayList<>();
        for (LocalTable table : owner.byName.values()) {
            LocalImage image = table.image;
            if (image != null && table.currentAsOfMillis != LocalClock.NEVER) {
                tables.add(new Saving(
                        table, image, table.generation, table.takeUnsaved(), table.currentAsOfMillis + toWall));
            }
        }
        // A process with a smaller budget takes the first.
        tables.sort(Comparator.comparingDouble(saving -> -saving.table().score / saving.image().bytes));
        List<FolderFiles.SavedTenant> tenants = new ArrayList<>();
        for (LocalTenant tenant : owner.tenants.values()) {
            LocalTenant.Listing listing = tenant.listing;
            if (listing != null && tenant.isUsable(LocalClock.now())) {
                tenants.add(new FolderFiles.SavedTenant(tenant.tenant, listing, tenant.currentAsOfMillis + toWall));
            }
        }
        FolderFiles.Index index =
                new FolderFiles.Index(identity, owner.tokenExpiresAtMillis + toWall, new ArrayList<>(), tenants);
        Queue<Saving> left = new ArrayDeque<>(tables);
        isSaving = true;
        onOwnThread(() -> {
            attempt(() -> write(index, left));
            isSaving = false;
        });
    }

    /** Lets go of each image once it is written. */
    private void write(FolderFiles.Index index, Queue<Saving> tables) throws IOException {
        if (lock == null && takeLock() != null) {
            keepOnly(Set.of());
        }
        Lock held = lock;
        if (held == null) {
            return;
        }
        attempt(this::deleteErased);
        IOException failure = null;
        for (Saving saving = tables.poll(); saving != null; saving = tables.poll()) {
            if (!toDelete.isEmpty()) {
                attempt(this::deleteErased);
            }
            try {
                if (write(held.files(), index.identity(), saving)) {
                    index.tables()
                            .add(new FolderFiles.SavedTable(
                                    saving.table().table, saving.image().version, saving.asOfMillis()));
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        held.files().writeIndex(index);
        if (failure != null) {
            throw failure;
        }
    }

    private boolean write(FolderFiles files, String identity, Saving saving) throws IOException {
        TableName name = saving.table().table;
        Long last = versions.remove(name);
        long version = saving.image().version;
        FolderFiles.Changes changed = saving.changed();
        if (last != null && changed != null && Math.abs(last) == version) {
            versions.put(name, last);
            return true;
        }
        if (last == null || (changed != null && changed.sinceVersion() != last)) {
            changed = null;
        }
        boolean isWritten = files.writeTable(
                name, identity, saving.image(), changed, () -> saving.table().generation == saving.generation());
        if (isWritten) {
            versions.put(name, version);
        }
        return isWritten;
    }

    /** What it can't delete is tried again at the next save. */
    private void deleteErased() throws IOException {
        for (TableName table = toDelete.poll(); table != null; table = toDelete.poll()) {
            versions.remove(table);
            erased.add(table);
        }
        IOException failure = null;
        Lock held = lock;
        if (held == null || erased.isEmpty()) {
            erased.clear();
            return;
        }
        List<TableName> deleted = new ArrayList<>();
        for (TableName table : erased) {
            try {
                Files.deleteIfExists(held.files().fileOf(table));
                versions.remove(table);
                deleted.add(table);
            } catch (IOException e) {
                failure = e;
            }
        }
        held.files().syncNames();
        deleted.forEach(erased::remove);
        if (failure != null) {
            throw failure;
        }
    }

    /** Null if there is no folder, or another has it. */
    private @Nullable FolderFiles takeLock() throws IOException {
        if (folder == null) {
            return null;
        }
        Path real = Files.createDirectories(folder).toRealPath();
        FolderFiles files = new FolderFiles(real, token);
        FolderLock taken = new FolderLock(real);
        Lock held = new Lock(real, taken, files);
        lock = taken.tryTake() ? held : null;
        return lock == null ? null : files;
    }

    private void unlock() throws IOException {
        Lock held = lock;
        if (held != null) {
            held.taken().release();
        }
        lock = null;
    }

    /** Of its own files. The folder may have others. */
    private void keepOnly(Set<Path> used) throws IOException {
        if (lock == null) {
            return;
        }
        try (Stream<Path> all = Files.list(lock.folder())) {
            for (Path file : all.toList()) {
                String name = file.getFileName().toString();
                boolean isOwn = name.endsWith(FolderFiles.TABLE) || name.endsWith(FolderFiles.TEMPORARY);
                if ((isOwn && !used.contains(file)) || (name.equals(FolderFiles.INDEX) && owner.identity == null)) {
                    Files.delete(file);
                }
            }
        }
        lock.files().syncNames();
    }

    private interface Work {
        void run() throws IOException;
    }

    private void attempt(Work work) {
        try {
            work.run();
        } catch (IOException | UncheckedIOException e) {
            System.Logger.Level level = hasWarned ? System.Logger.Level.DEBUG : System.Logger.Level.WARNING;
            hasWarned = true;
            System.getLogger(LocalFolder.class.getName()).log(level, "Local tables can't be kept in " + folder, e);
        }
    }
}
