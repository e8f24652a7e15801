package almanac.engine.storage;

import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import almanac.format.rows.RowFile;
import java.util.function.Consumer;

/**
 * Some whole frames of a stored row file, which start the array.
 *
 * @param nextOffset of the frame that follows in the file, or 0 after its last
 */
public record RowFileWindow(byte[] bytes, int length, int nextOffset) {
    /** The frames from an offset on that hold about so many bytes of records, and at least one. Tasks only. */
    public static RowFileWindow read(
            Scheduler scheduler, StoredFiles files, FileRef file, int offset, int recordBytes, ObjectStore.Lane lane) {
        int left = RowFile.framesEnd(file) - offset;
        long expected = (long) Math.max(recordBytes, RowFile.FRAME_BYTES) * file.length() / file.recordBytes();
        byte[] bytes =
                scheduler.await(files.range(file, offset, (int) Math.min(left, expected + expected / 8 + 64), lane));
        return StoredFiles.checked(file, () -> {
            int length = RowFile.frameBytes(bytes, 0, left);
            byte[] frames = length <= bytes.length ? bytes : scheduler.await(files.range(file, offset, length, lane));
            long held = RowFile.recordBytes(frames, 0);
            while (held < recordBytes && length + RowFile.FRAME_HEADER_BYTES <= frames.length) {
                int next = RowFile.frameBytes(frames, length, left - length);
                if (length + next > frames.length) {
                    break;
                }
                held += RowFile.recordBytes(frames, length);
                length += next;
            }
            return new RowFileWindow(frames, length, length == left ? 0 : offset + length);
        });
    }

    /** Hands over each frame's records, in a buffer that is used again. Any thread. */
    public void forEachFrame(FileRef file, Consumer<Records> each) {
        StoredFiles.checked(file, () -> {
            RowFile.readFrames(bytes, 0, length, each);
            return true;
        });
    }
}
