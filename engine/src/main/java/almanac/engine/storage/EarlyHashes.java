package almanac.engine.storage;

import almanac.engine.port.MappedFiles;
import almanac.engine.port.Scheduler;
import almanac.format.cells.KeyHash;
import almanac.format.codec.Stripes;
import almanac.format.keyed.FileRef;
import almanac.format.rows.HashedKeys;
import almanac.format.rows.RowSet;
import almanac.format.rows.Source;
import java.lang.foreign.MemorySegment;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the keys of an upload's files while the rest arrives, so that less of its index is left for after the last byte. An
 * index does without any that are missing: see journal/index-while-rows-arrive.md. Tasks only, but for {@link #of}.
 */
final class EarlyHashes {
    private static final class Entry {
        long bytes;
        volatile boolean isTooLate;

        /** Requests come first, if the heap runs short. */
        volatile SoftReference<@Nullable HashedKeys> keys = new SoftReference<>(null);
    }

    private final Scheduler scheduler;
    private final MappedFiles disk;
    private final long mostBytes;
    private final Map<FileRef, Entry> entries = new ConcurrentHashMap<>();
    private long bytes;

    EarlyHashes(Scheduler scheduler, MappedFiles disk, long mostBytes) {
        this.scheduler = scheduler;
        this.disk = disk;
        this.mostBytes = mostBytes;
    }

    /** For the stripes whose index this node is likely to make itself. */
    void begin(FileRef file, MemorySegment mapping, KeyHash hash, OpenRowSets.Partners partners) {
        boolean shares = disk.sharesWorkWith(partners.others());
        int firstStripe = shares ? partners.firstOf(Stripes.COUNT) : 0;
        int endStripe = shares ? partners.endOf(Stripes.COUNT) : Stripes.COUNT;
        long expectedBytes =
                (long) (Long.BYTES + Integer.BYTES) * file.rows() * (endStripe - firstStripe) / Stripes.COUNT;
        Entry entry = new Entry();
        if (bytes + expectedBytes > mostBytes || entries.putIfAbsent(file, entry) != null) {
            return;
        }
        count(entry, expectedBytes);
        scheduler.start("hash keys", () -> {
            // The file may be damaged, which the index will find too, or gone with its upload.
            long taken = scheduler.await(disk.besideDownloads(() -> {
                        if (entry.isTooLate) {
                            return 0L;
                        }
                        HashedKeys keys =
                                new HashedKeys(file, new Source.InMemory(mapping), hash, firstStripe, endStripe);
                        entry.keys = new SoftReference<>(keys);
                        return keys.heapBytes();
                    })
                    .exceptionally(_ -> 0L));
            if (entry.equals(entries.get(file))) {
                count(entry, taken);
            }
        });
    }

    /** The set's index is being made, so what hasn't begun would only be done twice. */
    void stop(RowSet set) {
        for (FileRef file : set.files()) {
            Entry entry = entries.get(file);
            if (entry != null) {
                entry.isTooLate = true;
            }
        }
    }

    /** Any thread. */
    @Nullable
    HashedKeys of(FileRef file) {
        Entry entry = entries.get(file);
        return entry == null ? null : entry.keys.get();
    }

    void forget(FileRef file) {
        Entry entry = entries.remove(file);
        if (entry != null) {
            entry.isTooLate = true;
            count(entry, 0);
        }
    }

    private void count(Entry entry, long taken) {
        bytes += taken - entry.bytes;
        entry.bytes = taken;
    }
}
