package almanac.format.block;

import almanac.format.CorruptFileException;
import almanac.format.Decoder;
import almanac.format.Encoder;

/**
 * How a column's cells are held in the heads of rows: a code, and perhaps more bits. Code 0 says that the cell doesn't fit
 * the form and is in the row's tail, so every form can hold every cell. Immutable.
 */
sealed interface Form permits Dictionary, Pattern, SameAsKey {
    int codeBits();

    /** With the code. */
    int bits();

    /** The longest cell that fits. */
    int longest();

    /** Sets the batch's codes for the column in hand, and puts what follows the code into the heads, from that bit on. */
    void pack(Batch batch, int bit);

    void encode(Encoder out);

    static Form decode(Decoder in) {
        int number = in.count();
        return switch (number) {
            case Dictionary.NUMBER -> Dictionary.decode(in);
            case Pattern.NUMBER -> Pattern.decode(in);
            case SameAsKey.NUMBER -> new SameAsKey();
            default -> throw new CorruptFileException("a column has form " + number + ", which this release can't read");
        };
    }
}
