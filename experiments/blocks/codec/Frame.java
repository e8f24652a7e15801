package almanac.format.block;

import almanac.format.Decoder;
import almanac.format.Encoder;
import java.util.Arrays;

/**
 * Describes the packed rows of one chunk, or those of them that are in some slices. The rows of one slice are a
 * <em>stripe</em>, in the order of the file, and the stripes lie end to end in the frame's stream.
 *
 * @param longestRow no row of the whole chunk takes more bytes
 * @param starts where each stripe starts in the stream, and then the end
 * @param rows of each stripe
 */
public record Frame(Codec codec, long salt, int longestRow, int firstSlice, int[] starts, int[] rows) {
    int start(int slice) {
        return starts[slice - firstSlice];
    }

    int end(int slice) {
        return starts[slice - firstSlice + 1];
    }

    int rows(int slice) {
        return rows[slice - firstSlice];
    }

    /** The bytes in which a row's place in its stripe is counted: whole rows if none has a tail. */
    int unit() {
        return longestRow == codec.headBytes() ? longestRow : 1;
    }

    int firstBlock() {
        return Blocks.of(starts[0]);
    }

    int blocks() {
        return starts[rows.length] == starts[0] ? 0 : Blocks.upTo(starts[rows.length]) - firstBlock();
    }

    Frame only(Slices slices) {
        int from = slices.first() - firstSlice;
        int to = from + slices.count();
        int[] someStarts = Arrays.copyOfRange(starts, from, to + 1);
        return new Frame(codec, salt, longestRow, slices.first(), someStarts, Arrays.copyOfRange(rows, from, to));
    }

    void encode(Encoder out) {
        out.number(salt).number(longestRow).number(starts[0]);
        for (int stripe = 0; stripe < rows.length; stripe++) {
            out.number(rows[stripe]).number(starts[stripe + 1] - starts[stripe] - rows[stripe] * codec.headBytes());
        }
    }

    static Frame decode(Decoder in, Codec codec, Slices slices) {
        long salt = in.number();
        int longestRow = in.count();
        int[] starts = new int[slices.count() + 1];
        int[] rows = new int[slices.count()];
        starts[0] = in.count();
        for (int stripe = 0; stripe < rows.length; stripe++) {
            rows[stripe] = in.count();
            starts[stripe + 1] = starts[stripe] + rows[stripe] * codec.headBytes() + in.count();
        }
        return new Frame(codec, salt, longestRow, slices.first(), starts, rows);
    }
}
