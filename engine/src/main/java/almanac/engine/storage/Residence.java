package almanac.engine.storage;

import almanac.engine.port.FileMemory;
import almanac.format.rows.Source;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where one row set's files and index are read from. {@link Residences} moves them while any thread reads. */
public final class Residence {
    public enum Place {
        /** In the system's cache, which has room for all of the node's files. */
        CACHED,
        /** In the node's own memory. */
        HELD,
        ON_DISK
    }

    private static final int PAGE_BYTES = 4096;

    private final FileMemory memory;
    private final List<File> files = new ArrayList<>();
    private volatile Place place;
    private FileMemory.@Nullable Held held;
    private long bytes;

    /** The keys that were looked up lately. Any thread adds to it without a lock, so it is rough. */
    long heat;

    Residence(FileMemory memory) {
        this.memory = memory;
        this.place = memory.isScarce() ? Place.ON_DISK : Place.CACHED;
    }

    /** If so, only threads that may wait should read it. */
    public boolean isOnDisk() {
        return place == Place.ON_DISK;
    }

    public void countKeys(int keys) {
        heat += keys;
    }

    /** For the rows that replace another's in its table. */
    public void succeed(Residence former) {
        heat += former.heat;
        former.heat = 0;
    }

    Source add(MemorySegment mapped) {
        files.add(new File(mapped));
        bytes += mapped.byteSize();
        return files.getLast();
    }

    List<MemorySegment> mappings() {
        return files.stream().map(file -> file.mapped).toList();
    }

    long bytes() {
        return bytes;
    }

    Place place() {
        return place;
    }

    void hold(FileMemory.Held copies) {
        held = copies;
        for (int file = 0; file < files.size(); file++) {
            files.get(file).current = copies.files().get(file);
        }
        place = Place.HELD;
    }

    /** Goes back to the mappings. */
    void leaveIn(Place mappingsPlace) {
        place = mappingsPlace;
        if (held != null) {
            files.forEach(file -> file.current = file.mapped);
            held.release();
            held = null;
        }
    }

    private final class File implements Source {
        final MemorySegment mapped;
        volatile MemorySegment current;

        /** Where the last read from the disk ended. Threads that race for it cost a call or a page fault. */
        long readEnd = -1;

        File(MemorySegment mapped) {
            this.mapped = mapped;
            this.current = mapped;
        }

        @Override
        public long size() {
            return mapped.byteSize();
        }

        @Override
        public @Nullable MemorySegment inMemory() {
            return isOnDisk() ? null : current;
        }

        @Override
        public int expect(long offset, int length) {
            if (isOnDisk()) {
                memory.request(mapped, offset, length);
                return 0;
            }
            try {
                return Source.InMemory.touch(current, offset, length);
            } catch (IllegalStateException released) {
                return 0;
            }
        }

        @Override
        public void copy(long offset, byte[] target, int at, int length) {
            if (isOnDisk()) {
                await(offset, length);
            }
            try {
                MemorySegment.copy(current, ValueLayout.JAVA_BYTE, offset, target, at, length);
            } catch (IllegalStateException released) {
                MemorySegment.copy(mapped, ValueLayout.JAVA_BYTE, offset, target, at, length);
            }
        }

        /** A scan reads small blocks in a row, and need only wait when it enters a page. */
        private void await(long offset, int length) {
            if (offset != readEnd || (offset - 1) / PAGE_BYTES != (offset + length - 1) / PAGE_BYTES) {
                memory.await(mapped, offset, length);
            }
            readEnd = offset + length;
        }
    }
}
