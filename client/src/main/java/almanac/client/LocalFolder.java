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
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps local tables on the disk, for the next process. The local tables' thread says every few seconds what there is, and a thread of its
 * own writes what has changed. A folder that fails costs nothing else, and is tried again. One that is another process's is only read, until that has let go of it.
 */
final class LocalFolder {
    private static final long SAVE_MILLIS = 2000;

    /** In place of a version, for a file that the folder's last user wrote and that is to stay. */
    private static final long OF_ANOTHER = 0;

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

    /** Null unless a part of the folder has yet to be read. Nothing is saved meanwhile, since the new index would lack that part. */
    private @Nullable FolderReader reader;

    /** They stay in the index until a node has taken the token. */
    private FolderFiles.Names keptNames = FolderFiles.Names.NONE;

    // The rest belongs to the folder's thread.
    private @Nullable Lock lock;

    /** Null if the folder has been this client's since its start. */
    private @Nullable FolderTakeover takeover;

    /** The version that each table's file ends with. One that isn't here, or has {@link #OF_ANOTHER}, is written whole. */
    private final Map<TableName, Long> versions = new HashMap<>();

    /** Those whose files have yet to be deleted for good. */
    private final Set<TableName> erased = new HashSet<>();

    /** Whether there may be files of an earlier user. */
    private boolean hasUnusedFiles;

    private volatile boolean hasWarned;

    /** With a null folder it does nothing. */
    LocalFolder(LocalTables owner, @Nullable Path folder, String token) {
        this.owner = owner;
        this.folder = folder;
        this.token = token;
    }

    /** Gives the local tables what the folder has of this token, before either thread has started. Unless another uses the folder, it deletes the rest. */
    void restore() {
        if (folder == null) {
            return;
        }
        attempt(this::takeLock);
        FolderReader first = new FolderReader(owner, new FolderFiles(folder, token));
        reader = first;
        readRest();
        if (lock != null && reader == null) {
            // Negative, since a crash may have left a torn end, behind which nothing may be added.
            first.versions.forEach((table, version) -> versions.put(table, -version));
            attempt(this::deleteUnused);
        }
    }

    private void readRest() {
        FolderReader unfinished = reader;
        if (unfinished != null) {
            attempt(() -> {
                if (!owner.hasHeardOfIdentity()) {
                    unfinished.readRest();
                }
                reader = null;
            });
        }
    }

    /** For before the tables are erased because their token has ended. The next one may want the same. */
    void keepNames() {
        keptNames = names();
    }

    void keepNames(FolderFiles.Names ofFolder) {
        keptNames = ofFolder;
    }

    void letNamesGo() {
        keptNames = FolderFiles.Names.NONE;
    }

    private FolderFiles.Names names() {
        return keptNames.and(new FolderFiles.Names(
                owner.byName.values().stream()
                        .filter(table -> table.image != null || (table.isKnownToExist && table.isWanted))
                        .map(table -> table.table)
                        .toList(),
                owner.tenants.values().stream()
                        .filter(tenant -> tenant.listing != null)
                        .map(tenant -> tenant.tenant)
                        .toList()));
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
        versions.clear();
        attempt(this::deleteUnused);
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

    private void save() {
        boolean wasReading = reader != null;
        readRest();
        String identity = owner.identity;
        if (wasReading && reader == null && identity == null) {
            onOwnThread(this::deleteUnused);
        }
        if (folder == null || identity == null || reader != null) {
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
        FolderFiles.Names names = names();
        isSaving = true;
        onOwnThread(() -> {
            attempt(() -> write(index, names, left));
            isSaving = false;
        });
    }

    /** Lets go of each image once it is written. */
    private void write(FolderFiles.Index index, FolderFiles.Names names, Queue<Saving> tables) throws IOException {
        boolean wasOwn = lock != null;
        takeLock();
        Lock held = lock;
        if (held == null) {
            return;
        }
        if (!wasOwn) {
            FolderTakeover begun = new FolderTakeover();
            takeover = begun;
            attempt(() -> begun.read(held.files()));
        }
        attempt(this::deleteErased);
        IOException failure = null;
        for (Saving saving = tables.poll(); saving != null; saving = tables.poll()) {
            if (!toDelete.isEmpty()) {
                attempt(this::deleteErased);
            }
            try {
                FolderFiles.SavedTable saved = save(held.files(), index.identity(), saving);
                if (saved != null) {
                    index.tables().add(saved);
                }
            } catch (IOException e) {
                failure = e;
            }
        }
        if (hasUnusedFiles) {
            attempt(this::deleteUnused);
        }
        held.files().writeIndex(withChosenTenants(index), names);
        if (failure != null) {
            throw failure;
        }
    }

    private FolderFiles.Index withChosenTenants(FolderFiles.Index index) {
        FolderTakeover found = takeover;
        if (found == null) {
            return index;
        }
        List<FolderFiles.SavedTenant> tenants = index.tenants().stream()
                .map(own -> found.choose(own, index.identity()))
                .filter(Objects::nonNull)
                .toList();
        return new FolderFiles.Index(index.identity(), index.tokenExpiresAtMillis(), index.tables(), tenants);
    }

    /** Returns what the folder now has of that table, if anything. */
    private FolderFiles.@Nullable SavedTable save(FolderFiles files, String identity, Saving saving)
            throws IOException {
        var own = new FolderFiles.SavedTable(saving.table().table, saving.image().version, saving.asOfMillis());
        FolderFiles.SavedTable chosen = takeover == null ? own : takeover.choose(own, identity);
        if (chosen == null) {
            return null;
        }
        if (chosen.version() > own.version()) {
            versions.put(own.name(), OF_ANOTHER);
            return chosen;
        }
        return write(files, identity, saving) ? chosen : null;
    }

    private boolean write(FolderFiles files, String identity, Saving saving) throws IOException {
        TableName name = saving.table().table;
        Long last = versions.remove(name);
        long version = saving.image().version;
        FolderFiles.Changes changed = saving.changed();
        if (last != null && changed != null && Math.abs(last) == version && Files.exists(files.fileOf(name))) {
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

    /** Leaves {@link #lock} null if another has the folder. */
    private void takeLock() throws IOException {
        if (lock != null && !lock.taken().holds()) {
            unlock();
        }
        if (lock == null && folder != null) {
            Path real = Files.createDirectories(folder).toRealPath();
            Lock wanted = new Lock(real, new FolderLock(real), new FolderFiles(real, token));
            lock = wanted.taken().tryTake() ? wanted : null;
            versions.clear();
            hasUnusedFiles = true;
        }
    }

    private void unlock() throws IOException {
        Lock held = lock;
        if (held != null) {
            held.taken().release();
        }
        lock = null;
    }

    /** Of its own files. The folder may have others. Of an index that is of no use, only the names stay. */
    private void deleteUnused() throws IOException {
        if (lock == null) {
            return;
        }
        Set<Path> used = versions.keySet().stream().map(lock.files()::fileOf).collect(Collectors.toSet());
        try (Stream<Path> all = Files.list(lock.folder())) {
            for (Path file : all.toList()) {
                String name = file.getFileName().toString();
                boolean isOwn = name.endsWith(FolderFiles.TABLE) || name.endsWith(FolderFiles.TEMPORARY);
                if (isOwn && !used.contains(file)) {
                    Files.delete(file);
                }
            }
        }
        lock.files().syncNames();
        if (owner.identity == null && Files.exists(lock.folder().resolve(FolderFiles.INDEX))) {
            lock.files().writeIndex(FolderFiles.Index.NONE, lock.files().readNames());
        }
        hasUnusedFiles = false;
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
