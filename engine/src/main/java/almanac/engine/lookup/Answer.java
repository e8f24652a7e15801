package almanac.engine.lookup;

import almanac.format.cells.Rows;
import almanac.format.cells.Schema;

/** The reply to a lookup: rows that are exactly the table at {@code version}, from the node {@code copy}. */
public record Answer(long version, boolean stale, String copy, Schema schema, Rows rows) {
    Answer withRowBytes(byte[] bytes) {
        return new Answer(version, stale, copy, schema, new Rows(bytes, rows.spans()));
    }

    /** For only the keys at those places. */
    public Answer at(int[] places) {
        return new Answer(version, stale, copy, schema, rows.at(places));
    }

    Answer withSchema(Schema equal) {
        return new Answer(version, stale, copy, equal, rows);
    }

    /**
     * About the memory that it holds. The columns' names may have been decoded for it alone, and its reply has them once more.
     */
    public long bytes() {
        return rowsBytes() + 2 * namesBytes();
    }

    long rowsBytes() {
        return rows.bytes().length + (long) Long.BYTES * rows.spans().length;
    }

    long namesBytes() {
        long bytes = 0;
        for (String column : schema.columns()) {
            bytes += column.length();
        }
        return bytes;
    }
}
