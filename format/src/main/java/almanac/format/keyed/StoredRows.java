package almanac.format.keyed;

import java.util.function.Consumer;

/** A row file of any format version that stays in the store, and is read a window at a time.  */
public interface StoredRows {
    /** Waits for some of the file's bytes. */
    interface Ranges {
        byte[] read(int offset, int length);
    }

    interface Batches {
        /** Hands over the records, in a buffer that is used again. It waits for nothing. Any thread. */
        void forEach(Consumer<Records> each);
    }

    /** @param nextPlace where the next window starts, or 0 after the file's last */
    record Window(Batches rows, int nextPlace) {}

    /** The first window is at place 0, and all are before this one. */
    int endPlace();

    /** Fetches the rows from a place on that have about so many bytes of records, and one at least. */
    Window window(int place, int recordBytes);
}
