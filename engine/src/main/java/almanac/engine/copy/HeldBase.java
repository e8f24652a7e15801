package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.Scheduler;
import almanac.engine.storage.OpenFiles;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyHash;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Projection;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Table;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** A copy's base, with the columns' names. It is on the heap while that has room, and otherwise on the disk. Any thread. */
final class HeldBase {
    /** Is decoded when it is needed, and kept until the collector takes it. */
    private static final class Spilled {
        private final long check;
        private final MemorySegment stored;
        private volatile WeakReference<@Nullable Base> decoded = new WeakReference<>(null);

        Spilled(long check, MemorySegment stored) {
            this.check = check;
            this.stored = stored;
        }

        Base get() {
            Base base = decoded.get();
            if (base == null) {
                byte[] bytes = stored.toArray(ValueLayout.JAVA_BYTE);
                if (CHECK.of(bytes) != check) {
                    throw new CorruptFileException("a table's base on the disk fails its check");
                }
                base = Base.decode(bytes);
                decoded = new WeakReference<>(base);
            }
            return base;
        }
    }

    /** A base of this size would save little on the disk. */
    private static final int SHORT_BYTES = 1024;

    /** A shape holds the names once more, which for a base of this size is little beside the rest of a copy. */
    private static final int SHAPED_BYTES = 16 << 10;

    private static final KeyHash CHECK = new KeyHash(0);

    final long version;
    final long heapBytes;
    final KeyKind.Match match;
    final Projection projection;

    /** Null if the columns would take much of the heap. */
    final @Nullable Shape shape;

    private final long decodedBytes;
    private final FileRef file;

    /** One of these is null. */
    private final @Nullable Base onHeap;

    private final @Nullable Spilled spilled;

    private HeldBase(
            FileRef file,
            Base decoded,
            long heapBytes,
            long decodedBytes,
            @Nullable Shape shape,
            @Nullable Spilled spilled) {
        this.shape = shape;
        this.version = decoded.version();
        this.match = requireNonNull(decoded.schema()).match();
        this.projection = requireNonNull(decoded.columns()).projection();
        this.file = file;
        this.heapBytes = heapBytes;
        this.decodedBytes = decodedBytes;
        this.onHeap = spilled == null ? decoded : null;
        this.spilled = spilled;
    }

    /** {@code stored} is the file of the table's base. Tasks only. */
    static HeldBase of(Scheduler scheduler, OpenFiles files, Table table, byte[] stored) {
        return of(scheduler, files, table.snapshot().base(), table.base(), table.baseHeapBytes(), stored);
    }

    /** Reads what {@link #encode} wrote. Tasks only. */
    static HeldBase decode(Scheduler scheduler, OpenFiles files, Decoder in) {
        FileRef file = FileRef.decode(in);
        long bytes = in.number();
        byte[] stored = in.bytes();
        return of(scheduler, files, file, Base.decode(stored), bytes, stored);
    }

    private static HeldBase of(
            Scheduler scheduler, OpenFiles files, FileRef file, Base base, long bytes, byte[] stored) {
        if (bytes > SHORT_BYTES && !files.fitsOnHeap(bytes)) {
            // A long history makes a base large, and must not make its table's lookups slow.
            Schema schema = requireNonNull(base.schema());
            Shape small = Shape.heapBytesOf(schema) <= SHORT_BYTES / 2 ? Shape.shared(schema) : Shape.known(schema);
            Spilled spilled = new Spilled(CHECK.of(stored), scheduler.await(files.spill(stored)));
            return new HeldBase(file, base, 0, bytes, small, spilled);
        }
        Shape shape = bytes <= SHAPED_BYTES ? Shape.shared(requireNonNull(base.schema())) : null;
        return new HeldBase(file, shape == null ? base : base.sharing(shape.schema), bytes, bytes, shape, null);
    }

    void encode(Encoder out) {
        file.encode(out);
        out.number(decodedBytes).bytes(get().encode().inlineBytes());
    }

    int storedBytes() {
        return file.length();
    }

    /** Throws {@link CorruptFileException} if the disk has damaged it. */
    Base get() {
        return onHeap != null ? onHeap : requireNonNull(spilled).get();
    }

    Schema schema() {
        return shape != null ? shape.schema : requireNonNull(get().schema());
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
