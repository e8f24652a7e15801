package almanac.engine.copy;

import almanac.engine.catalog.Pointer;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** What one commit left in its pack, from {@code start} on: the files that came with its snapshot, and then that. Any thread. */
final class CommitBytes {
    private final Pointer pointer;
    private final byte[] bytes;
    private final int start;

    CommitBytes(Pointer pointer, byte[] bytes, int start) {
        this.pointer = pointer;
        this.bytes = bytes;
        this.start = start;
    }

    static int lengthOf(Pointer pointer) {
        return pointer.freshBytes() + pointer.snapshot().length();
    }

    boolean has(FileRef file) {
        return offsetOf(file) >= 0;
    }

    /** The verified bytes of a file that it {@link #has}. */
    byte[] copyOf(FileRef file) {
        int from = start + offsetOf(file);
        byte[] copy = Arrays.copyOfRange(bytes, from, from + file.length());
        file.verify(MemorySegment.ofArray(copy));
        return copy;
    }

    /** Negative if the file didn't come with the snapshot. */
    private int offsetOf(FileRef file) {
        if (!(file.address() instanceof Address.Packed at
                && pointer.snapshot().address() instanceof Address.Packed end)) {
            return -1;
        }
        int offset = at.offset() - end.offset() + pointer.freshBytes();
        return at.claim() == end.claim() && at.pack() == end.pack() && offset + file.length() <= lengthOf(pointer)
                ? offset
                : -1;
    }
}
