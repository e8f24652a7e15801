package almanac.format.block;

import java.util.Arrays;

/**
 * Consecutive rows as a parser leaves them: where each field lies in the text. Field 0 is the key's stored form, and the
 * others are the row's cells. A parser undoes quotes in place, and puts whatever else it must rewrite after the text.
 *
 * @param text has {@link #SLACK_BYTES} of any content after its last field
 * @param bounds the start and the end of each field, row by row
 */
public record Chunk(byte[] text, int[] bounds, int fields, int rows) {
    public static final int SLACK_BYTES = Pattern.MAX_CELL_BYTES + Long.BYTES;

    int start(int row, int field) {
        return bounds[2 * (row * fields + field)];
    }

    int end(int row, int field) {
        return bounds[2 * (row * fields + field) + 1];
    }

    byte[] cell(int row, int field) {
        return Arrays.copyOfRange(text, start(row, field), end(row, field));
    }
}
