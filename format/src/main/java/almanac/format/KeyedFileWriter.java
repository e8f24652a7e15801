package almanac.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Writes one keyed file whose size is known beforehand, with no copy but that of each record. */
public final class KeyedFileWriter {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final FileLayout layout;
    private final byte[] file;
    private int position;
    private int nextBucket;
    private int rows;
    private long lastHash;

    /** {@code recordBytes} is the total length of the {@code layout.rows()} records that will be added. */
    public KeyedFileWriter(FileLayout layout, int recordBytes) {
        this.layout = layout;
        position = layout.recordsOffset();
        file = new byte[Math.addExact(position + FileLayout.TRAILER_BYTES, recordBytes)];
        file[0] = FileLayout.MAGIC;
        file[1] = FileLayout.FORMAT_VERSION;
        file[2] = (byte) layout.partitionBits();
        file[3] = (byte) (layout.filtered() ? 1 : 0);
        INTS.set(file, 4, layout.rows());
    }

    /** Adds an encoded record. Records must come in order of hash, then key, and no key twice. */
    public void add(long hash, byte[] source, int offset, int length) {
        if (Long.compareUnsigned(hash, lastHash) < 0) {
            throw new IllegalArgumentException("records are out of hash order");
        }
        lastHash = hash;
        startBucketsThrough(layout.bucket(hash));
        if (layout.filtered()) {
            int word = layout.filterOffset(hash);
            LONGS.set(file, word, (long) LONGS.get(file, word) | FileLayout.filterMask(hash));
        }
        System.arraycopy(source, offset, file, position, length);
        position += length;
        rows++;
    }

    public byte[] finish() {
        if (rows != layout.rows() || position != file.length - FileLayout.TRAILER_BYTES) {
            throw new IllegalStateException("the records differ from those announced");
        }
        startBucketsThrough(layout.buckets());
        CRC32C checksum = new CRC32C();
        checksum.update(file, 0, position);
        INTS.set(file, position, (int) checksum.getValue());
        return file;
    }

    private void startBucketsThrough(int bucket) {
        while (nextBucket <= bucket) {
            INTS.set(file, layout.indexOffset(nextBucket++), position);
        }
    }
}
