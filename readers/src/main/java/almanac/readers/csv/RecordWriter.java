package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks rows against the limits and writes them as records, whatever kind of file they come from. One thread. */
public final class RecordWriter {
    /** Room needed after a row's text, and after a written record. */
    public static final int PADDING_BYTES = RecordScanner.PADDING_BYTES;

    private final Places places;
    private final int key;
    private final int[] cells;
    private final @Nullable KeyKind kind;
    private final int[] starts;
    private final int[] lengths;
    private final Encoder storedKey = new Encoder();
    private final @Nullable SplitRanges splitRanges;
    private int keyBytes;
    private int valueBytes;

    /** The caller keeps in the arrays where each of the current row's values is. */
    public RecordWriter(Places places, int[] starts, int[] lengths) {
        this.places = places;
        this.key = places.key()[0];
        this.cells = places.cells();
        this.kind = places.kind();
        this.starts = starts;
        this.lengths = lengths;
        splitRanges = places.doubtsRanges() ? new SplitRanges(places, starts, lengths) : null;
    }

    /** Returns what is wrong with the row, or null if it may now be written. */
    public @Nullable String measure(byte[] text) {
        int contentBytes = 0;
        int lengthBytes = 0;
        for (int cell : cells) {
            int length = lengths[cell];
            contentBytes += length;
            lengthBytes += length < 0x80 ? 1 : Encoder.numberBytes(length);
        }
        valueBytes = contentBytes + lengthBytes;
        keyBytes = kind == null ? lengths[key] : storeKey(kind, text);
        return keyBytes == 0 || keyBytes > Limits.KEY_BYTES || keyBytes + contentBytes > Limits.ROW_BYTES
                ? flaw(text)
                : null;
    }

    /** No less than {@link #write} needs. */
    public int roomNeeded() {
        return keyBytes + valueBytes + PADDING_BYTES;
    }

    /** Writes the record of the row that was last measured, and returns the position after it. */
    public int write(byte[] text, byte[] target, int position) {
        int at = Encoder.putNumber(target, position, keyBytes);
        at = Encoder.putNumber(target, at, valueBytes);
        if (kind == null) {
            at = copy(text, starts[key], keyBytes, target, at);
        } else {
            System.arraycopy(storedKey.array(), 0, target, at, keyBytes);
            at += keyBytes;
        }
        for (int cell : cells) {
            int length = lengths[cell];
            at = copy(text, starts[cell], length, target, Encoder.putNumber(target, at, length));
        }
        return at;
    }

    private static int copy(byte[] text, int start, int length, byte[] target, int position) {
        if (length <= 2 * Long.BYTES) {
            Words.set(target, position, Words.get(text, start));
            Words.set(target, position + Long.BYTES, Words.get(text, start + Long.BYTES));
        } else {
            System.arraycopy(text, start, target, position, length);
        }
        return position + length;
    }

    /** Returns its bytes, or those of a spelling that is over the limit, by which no lookup could ask for it, or 0. */
    private int storeKey(KeyKind kind, byte[] text) {
        storedKey.clear();
        int longestForm = kind.write(text, starts, lengths, places.key(), storedKey);
        if (splitRanges != null && splitRanges.doubt(text) != null) {
            return 0;
        }
        return longestForm == 0 || longestForm > Limits.KEY_BYTES ? longestForm : storedKey.size();
    }

    private String flaw(byte[] text) {
        if (keyBytes > 0) {
            return keyBytes > Limits.KEY_BYTES
                    ? "the key is over the limit of " + Limits.KEY_BYTES
                            + " bytes, as it is spelled or in its stored form. Shorten it."
                    : RecordScanner.ROW_TOO_LONG;
        }
        String doubt = splitRanges == null ? null : splitRanges.doubt(text);
        if (doubt != null) {
            return doubt;
        }
        List<String> names =
                Arrays.stream(places.key()).mapToObj(places.names()::get).toList();
        String where = "the key (column " + names.stream().collect(Collectors.joining("\", \"", "\"", "\"")) + ") is ";
        return kind == null || lengths[key] == 0
                ? where + "empty. Fill it in or remove the row."
                : where + Problem.quote(new String(text, starts[key], lengths[key], UTF_8)) + ", but must be "
                        + kind.demand() + ". Mend it or remove the row."
                        + (splitRanges == null ? "" : splitRanges.cure(text));
    }
}
