package almanac.readers.parquet;

import almanac.engine.core.Limits;
import almanac.format.bytes.Words;
import almanac.format.codec.ChunkBuffer;
import almanac.readers.csv.Places;
import almanac.readers.csv.RowText;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The quick way for rows whose key is stored as it is spelled: it takes what the columns' batches have in common, a column at a time.
 * It stops before any row that may have a flaw, and leaves all judgement to {@link GroupRows}.
 */
final class PlainRows {
    /** A row's fields lie so close together, since a packer tells the size of its rows by the distance between their keys. */
    private static final int MOST_BYTES = 128 << 10;

    /** The key's column, and then those of the cells. */
    private final ColumnPages[] fields;

    private final int[] rowBytes = new int[ColumnPages.BATCH_ROWS];

    PlainRows(Places places, ColumnPages[] columns) {
        fields = IntStream.concat(IntStream.of(places.key()[0]), IntStream.of(places.cells()))
                .mapToObj(column -> columns[column])
                .toArray(ColumnPages[]::new);
    }

    /** Ends at the latest with the row that takes its records to so many bytes, and returns their bytes. */
    int add(ChunkBuffer rows, int mostBytes) {
        int ready = measure();
        ColumnPages key = fields[0];
        int count = 0;
        int recordBytes = 0;
        for (int most = Math.min(mostBytes, MOST_BYTES); count < ready && recordBytes < most; count++) {
            int keyBytes = key.batch.lengths[key.next + count];
            if (keyBytes == 0 || keyBytes > Limits.KEY_BYTES || rowBytes[count] > Limits.ROW_BYTES) {
                break;
            }
            recordBytes += 1 + fields.length + rowBytes[count];
        }
        byte[] text = rows.reserveText(recordBytes);
        int[] bounds = rows.reserve(count * fields.length);
        int end = rows.textBytes();
        for (int field = 0; field < fields.length; field++) {
            end = copy(fields[field], count, text, end, bounds, rows.boundsEnd() + 2 * field);
        }
        if (!RowText.isUtf8(text, rows.textBytes(), end)) {
            return 0;
        }
        rows.addReserved(end - rows.textBytes(), count, fields.length);
        for (ColumnPages field : fields) {
            field.next += count;
        }
        return recordBytes;
    }

    /** Returns how many rows all batches have, and notes their bytes as far as the limit. */
    private int measure() {
        int[] sums = rowBytes;
        int ready = sums.length;
        for (ColumnPages field : fields) {
            ready = Math.min(ready, field.batch.count - field.next);
        }
        Arrays.fill(sums, 0, ready, 0);
        for (ColumnPages field : fields) {
            int[] lengths = field.batch.lengths;
            for (int row = 0, first = field.next; row < ready; row++) {
                sums[row] += Math.min(lengths[first + row], Limits.ROW_BYTES + 1 - sums[row]);
            }
        }
        return ready;
    }

    /** A zero follows each value, so that all of the text is UTF-8 only if each value is. Returns its end. */
    private int copy(ColumnPages field, int count, byte[] text, int at, int[] bounds, int bound) {
        byte[] source = field.batch.bytes;
        int[] starts = field.batch.starts;
        int[] lengths = field.batch.lengths;
        for (int row = field.next, end = row + count, step = 2 * fields.length; row < end; row++, bound += step) {
            Words.copy(source, starts[row], text, at, lengths[row]);
            bounds[bound] = at;
            at += lengths[row];
            bounds[bound + 1] = at;
            text[at++] = 0;
        }
        return at;
    }
}
