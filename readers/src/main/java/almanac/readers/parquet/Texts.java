package almanac.readers.parquet;

import almanac.format.bytes.Words;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.parquet.column.values.ValuesReader;

/**
 * Some consecutive values of one column, as stretches of one array. It is filled from one source at a time. If that throws, the
 * values before the flaw count.
 */
final class Texts {
    final int[] starts;
    final int[] lengths;
    byte[] bytes = {};
    int count;

    Texts(int capacity) {
        starts = new int[capacity];
        lengths = new int[capacity];
    }

    /** Of strings that each follow their length. The page's position moves past them. */
    void readStrings(ByteBuffer page, int wanted) {
        bytes = page.array();
        int at = page.arrayOffset() + page.position();
        for (count = 0; count < wanted; count++) {
            int length = Words.getInt(bytes, at);
            starts[count] = Objects.checkFromIndexSize(at + Integer.BYTES, length, bytes.length);
            lengths[count] = length;
            at += Integer.BYTES + length;
        }
        page.position(at - page.arrayOffset());
    }

    void lookUp(ValuesReader ids, Texts dictionary, int wanted) {
        bytes = dictionary.bytes;
        for (count = 0; count < wanted; count++) {
            int id = ids.readValueDictionaryId();
            starts[count] = dictionary.starts[id];
            lengths[count] = dictionary.lengths[id];
        }
    }

    /** It ends early with the value that takes the text beyond {@code mostBytes}. */
    void spell(ValuesReader values, ValueText form, Spelling into, int wanted, int mostBytes) {
        into.text.size = 0;
        try {
            for (count = 0; count < wanted && into.text.size <= mostBytes; count++) {
                int start = into.text.size;
                form.append(values, into);
                starts[count] = start;
                lengths[count] = into.text.size - start;
            }
        } finally {
            bytes = into.text.bytes;
        }
    }

    /**
     * Moves the values to their rows, with empty ones for the nulls. It ends before the first row whose value it lacks.
     *
     * @param present a 1 for each row that has a value, and otherwise a 0
     */
    void spread(byte[] present, int from, int to) {
        int end = from;
        for (int taken = 0; end < to && (taken += present[end]) <= count; ) {
            end++;
        }
        for (int row = end - from - 1, value = count; row >= 0; row--) {
            int isThere = present[from + row];
            value -= isThere;
            starts[row] = starts[value] & -isThere;
            lengths[row] = lengths[value] & -isThere;
        }
        count = end - from;
    }
}
