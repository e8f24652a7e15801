package almanac.format.keyed;

import almanac.format.cells.Row;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What a layer holds for a key. */
public record Value(Layer.Kind kind, byte[] bytes) {
    /** Whether it is an entry that leaves some or all of its row to the file. */
    public boolean needsFile() {
        return kind == Layer.Kind.INSERTS && !EntryBytes.isWhole(bytes, 0);
    }

    /** The row's cells, or null if there is none. {@code file} is the file's row, if it {@link #needsFile}. */
    public byte @Nullable [] cellsOver(byte @Nullable [] file) {
        if (kind != Layer.Kind.INSERTS) {
            return kind.deletes() ? null : bytes;
        }
        if (!needsFile()) {
            return Arrays.copyOfRange(bytes, EntryBytes.cellsAt(bytes, 0), bytes.length);
        }
        if (file == null) {
            return null;
        }
        byte[] row = new byte[bytes.length + file.length];
        int end = EntryBytes.overlay(bytes, 0, file, 0, file.length, row, 0);
        return end >= 0 ? Arrays.copyOf(row, end) : cellsOver(Arrays.copyOf(file, file.length - end));
    }

    /** {@code file} is the key's row in the file that lies beneath the entry. */
    public Entry entry(int cellCount, @Nullable Row file) {
        return EntryBytes.decode(this, cellCount, file);
    }

    /** The steady time at which an entry expires, or {@code Long.MAX_VALUE}. An edit that has ended keeps its deadline only for an undo. */
    public long dueMillis() {
        EntryTags.Expiry expiry = EntryTags.expiryAt(bytes, 0);
        return expiry == null || holdsNothing() ? Long.MAX_VALUE : expiry.dueMillis();
    }

    /** Whether it is an entry whose edits have all ended. */
    public boolean holdsNothing() {
        return kind == Layer.Kind.INSERTS && EntryBytes.holdsNothing(bytes);
    }
}
