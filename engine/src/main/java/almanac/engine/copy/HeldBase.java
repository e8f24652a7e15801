package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.Scheduler;
import almanac.engine.storage.OpenFiles;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Table;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A copy's base, with the columns' names. It is on the heap while that has room, and otherwise on the disk. Any thread. */
final class HeldBase {
    /** Is decoded when it is needed, and kept until the collector takes it. */
    private static final class Spilled implements Supplier<Base> {
        private final FileRef file;
        private final MemorySegment stored;
        private volatile WeakReference<@Nullable Base> decoded = new WeakReference<>(null);

        Spilled(FileRef file, MemorySegment stored) {
            this.file = file;
            this.stored = stored;
        }

        @Override
        public Base get() {
            Base base = decoded.get();
            if (base == null) {
                byte[] bytes = stored.toArray(ValueLayout.JAVA_BYTE);
                file.verify(MemorySegment.ofArray(bytes));
                base = Base.decode(bytes);
                decoded = new WeakReference<>(base);
            }
            return base;
        }
    }

    /** A base of this size would save little on the disk. */
    private static final int SHORT_BYTES = 1024;

    final long version;
    final long heapBytes;

    private final FileRef file;
    private final Supplier<Base> base;

    private HeldBase(Table table, long heapBytes, Supplier<Base> base) {
        this.version = table.base().version();
        this.file = table.snapshot().base();
        this.heapBytes = heapBytes;
        this.base = base;
    }

    /** {@code stored} is the file of the table's base. Tasks only. */
    static HeldBase of(Scheduler scheduler, OpenFiles files, Table table, byte[] stored) {
        Base base = table.base();
        long bytes = table.baseHeapBytes();
        return bytes <= SHORT_BYTES || files.fitsOnHeap(bytes)
                ? new HeldBase(table, bytes, () -> base)
                : new HeldBase(table, 0, new Spilled(table.snapshot().base(), scheduler.await(files.spill(stored))));
    }

    /** Throws {@link CorruptFileException} if the disk has damaged it. */
    Base get() {
        return base.get();
    }

    Schema schema() {
        return requireNonNull(get().schema());
    }

    /** Null unless it is the base in that file, and can be read. */
    @Nullable
    Base getIfSound(FileRef wanted) {
        try {
            return file.equals(wanted) ? get() : null;
        } catch (CorruptFileException | InternalError _) {
            // The error is how Java reports a mapped page that can't be read.
            return null;
        }
    }
}
