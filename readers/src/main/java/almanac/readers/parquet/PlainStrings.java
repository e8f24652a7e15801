package almanac.readers.parquet;

import almanac.readers.csv.RowText;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/** A page of strings that each follow their length. The library would make three objects for each value. */
final class PlainStrings {
    private final ByteBuffer page;
    private int position;

    PlainStrings(ByteBuffer page) {
        this.page = page.slice().order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Passes a string, and returns its position. */
    int next() {
        int start = position;
        position += Integer.BYTES + lengthAt(start);
        return start;
    }

    void appendTo(RowText row, int start) {
        row.append(page.array(), page.arrayOffset() + start + Integer.BYTES, lengthAt(start));
    }

    private int lengthAt(int start) {
        int length = page.getInt(start);
        Objects.checkFromIndexSize(start + Integer.BYTES, length, page.limit());
        return length;
    }
}
