package almanac.engine.storage;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the store has lost files of a table. One failed read doesn't tell, since a node that is behind may
 * ask for what the cleaner has rightly taken. It reads past the cache. Tasks only.
 */
public record Damage(Scheduler scheduler, Catalog catalog, StoredFiles files) {
    private static final int READS_AT_ONCE = 32;
    private static final int WHOLE_READS_AT_ONCE = 4;

    /**
     * How a file that is an object of its own is checked. One in a pack is always read whole.
     *
     * @param wholeSinceMillis it is read whole, unless this node has begun to do so at that time or later
     */
    public record Check(long wholeSinceMillis) {
        /** Finds a file that is gone, or in which the store or this node has found damage. */
        public static final Check LAST_BYTE = new Check(Long.MIN_VALUE);
        /** Also finds damage that nobody has met yet. */
        public static final Check WHOLE = new Check(Long.MAX_VALUE);

        private static final int RECHECKED_BYTES_PER_MILLI = 1024;
        private static final long LONGEST_MILLIS = 3_600_000;

        /** For writes that come too often to read so many bytes each: it rereads a MiB a second, and everything within an hour. */
        public static Check ofLate(long nowMillis, List<FileRef> files) {
            long bytes = files.stream().mapToLong(FileRef::length).sum();
            return new Check(nowMillis - Math.min(LONGEST_MILLIS, bytes / RECHECKED_BYTES_PER_MILLI));
        }
    }

    /**
     * What a table's current snapshot names, and the store lacks.
     *
     * @param table null if the snapshot itself is lost, or the file that holds its base
     */
    public record Loss(Versioned<Pointer> pointer, @Nullable Table table, Set<FileRef> files) {
        public boolean hits(Run run) {
            return run.files().stream().anyMatch(files::contains);
        }

        private boolean isOnlyOfRuns() {
            return table != null
                    && Stream.concat(table.snapshot().edits().stream(), table.snapshot().outcomes().stream())
                            .flatMap(run -> run.files().stream())
                            .collect(Collectors.toSet())
                            .containsAll(files);
        }
    }

    /** Whether a read failed because the store has no sound copy, so that trying again won't help. */
    public static boolean isLoss(Throwable failure) {
        Throwable cause = AlmanacException.unwrap(failure);
        return cause instanceof MissingObjectException
                || cause instanceof CorruptFileException
                || (cause instanceof AlmanacException e
                        && (e.code() == ErrorCode.TABLE_DAMAGED
                                || e.problem().details().containsKey(ObjectStore.ALL_CORRUPT)));
    }

    /** For a read that its caller can do without. Null after a loss, which may be a read error that passes. */
    public static <T> @Nullable T unlessLost(Supplier<@Nullable T> read) {
        try {
            return read.get();
        } catch (RuntimeException e) {
            if (!isLoss(e)) {
                throw e;
            }
            return null;
        }
    }

    public static AlmanacException error() {
        return ErrorCode.TABLE_DAMAGED.because("The store has lost files of this table, so some of its rows or edits"
                + " can't be read. Upload a file with overwrite_edits=true to replace all of them, or drop the table.");
    }

    public static AlmanacException beingRebuilt() {
        return ErrorCode.UNAVAILABLE.because("The table's edits are being rebuilt after a forced start. Try again.");
    }

    /** Runs a read of a table, and throws {@code TABLE_DAMAGED} if that is why it fails. */
    public <T> T explaining(TableName name, Supplier<T> read) {
        try {
            return read.get();
        } catch (RuntimeException e) {
            throw isLoss(e) && survey(name) != null ? error() : e;
        }
    }

    /** Null if nothing is known to be lost. */
    public @Nullable Loss survey(TableName name) {
        return survey(name, Check.LAST_BYTE);
    }

    /** Throws {@code TABLE_DAMAGED} if the store has lost any of those files, and the table names it. */
    public void requireSound(TableName name, List<FileRef> some, Check check) {
        Set<FileRef> lost = lostAmong(some, check);
        Loss loss = lost.isEmpty() ? null : survey(name);
        if (loss != null && !Collections.disjoint(loss.files(), lost)) {
            throw error();
        }
    }

    /** Throws {@code UNAVAILABLE} for runs that a builder may yet bring back, so that nobody is told to give the table up. */
    public @Nullable Loss survey(TableName name, Check check) {
        Loss loss = find(name, check);
        if (loss != null && Hold.followsForcedStart(catalog) && loss.isOnlyOfRuns()) {
            throw beingRebuilt();
        }
        return loss;
    }

    private @Nullable Loss find(TableName name, Check check) {
        Versioned<Pointer> before = latest(name);
        Table table = read(before);
        Set<FileRef> lost = table == null ? Set.of() : lostAmong(table.files(), check);
        if (before.value() == null || (table != null && lost.isEmpty())) {
            return null;
        }
        // What is named before and after a failed read was owed throughout.
        Versioned<Pointer> after = latest(name);
        if (after.generation() == before.generation()) {
            return new Loss(after, table, lost);
        }
        Table later = read(after);
        if (later == null) {
            return null;
        }
        Set<FileRef> stillNamed = new HashSet<>(later.files());
        stillNamed.retainAll(lost);
        return stillNamed.isEmpty() ? null : new Loss(after, later, stillNamed);
    }

    /** Whether the mirror's snapshot of a table and the file that holds its base can be read. */
    public boolean hasHead(TableName name) {
        Versioned<Pointer> pointer = catalog.read(Pointer.FAMILY, name.toString());
        return pointer.value() == null || read(pointer) != null;
    }

    private Versioned<Pointer> latest(TableName name) {
        catalog.sync();
        return catalog.read(Pointer.FAMILY, name.toString());
    }

    private @Nullable Table read(Versioned<Pointer> pointer) {
        byte[] bytes = pointer.value() == null ? null : probe(pointer.get().snapshot());
        if (bytes == null) {
            return null;
        }
        Snapshot snapshot = Snapshot.decode(bytes);
        byte[] base = probe(snapshot.base());
        return base == null ? null : new Table(snapshot, Base.decode(base));
    }

    /** Those that can't be read. They are lost only if the store owed them all the while. */
    public Set<FileRef> lostAmong(List<FileRef> all, Check check) {
        Set<FileRef> lost = new HashSet<>();
        Tasks.forEach(scheduler, all.size(), READS_AT_ONCE, index -> {
            if (!isGiven(() -> ask(all.get(index)))) {
                lost.add(all.get(index));
            }
        });
        List<FileRef> unread = all.stream()
                .filter(file -> !lost.contains(file) && (!check.equals(Check.LAST_BYTE) || files.isSuspect(file)))
                .toList();
        Tasks.forEach(scheduler, unread.size(), WHOLE_READS_AT_ONCE, index -> {
            FileRef file = unread.get(index);
            if (file.address() instanceof Address.Stored at
                    && !isGiven(
                            () -> files.checkWhole(file, at, check.wholeSinceMillis(), scheduler.monotonicMillis()))) {
                lost.add(file);
            }
        });
        return lost;
    }

    private CompletableFuture<byte[]> ask(FileRef file) {
        return file.address() instanceof Address.Stored
                ? files.range(file, file.length() - 1, 1, Lane.PROMPT)
                : files.readOnce(file, Lane.PROMPT);
    }

    private boolean isGiven(Supplier<CompletableFuture<?>> read) {
        return unlessLost(() -> scheduler.await(read.get().thenApply(_ -> true))) != null;
    }

    /** Null if the file is lost. */
    private byte @Nullable [] probe(FileRef file) {
        return unlessLost(() -> scheduler.await(files.readOnce(file, Lane.PROMPT)));
    }
}
