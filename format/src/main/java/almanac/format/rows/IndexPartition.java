package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Output;
import almanac.format.bytes.Words;

/**
 * One partition of an index. Its size follows from its own rows, however unevenly the keys are spread.
 *
 * <pre>
 * lines       those of each group, and then as many as it takes to end with one that isn't full
 * duplicates  see {@link DuplicateList}; then zeros up to a whole line
 * end         as long as a line: the last three numbers below (ints), zeros, a check
 * </pre>
 *
 * @param origin where in the source it starts
 */
record IndexPartition(Source source, long origin, int groupLines, int lines, int duplicates) {
    private static final int END_BYTES = IndexLayout.LINE_BYTES;
    private static final int CHECKED_BYTES = END_BYTES - Integer.BYTES;
    private static final int NUMBER_OF_END = -1;

    /** The one that ends at that offset. */
    static IndexPartition before(long offset, Source source, long salt) {
        byte[] end = new byte[END_BYTES];
        if (offset >= END_BYTES) {
            source.copy(offset - END_BYTES, end, 0, END_BYTES);
        }
        new Checks().verify(end, 0, CHECKED_BYTES, salt, NUMBER_OF_END);
        int lines = Words.getInt(end, Integer.BYTES);
        int duplicates = Words.getInt(end, 2 * Integer.BYTES);
        long origin = offset
                - (lines + 1L) * IndexLayout.LINE_BYTES
                - (long) duplicates * DuplicateList.ENTRY_BYTES
                - paddingAfter(duplicates);
        if (origin < 0) {
            throw new CorruptFileException("a table's index has been cut short");
        }
        return new IndexPartition(source, origin, Words.getInt(end, 0), lines, duplicates);
    }

    static void writeEnd(int groupLines, int lines, int duplicates, long salt, Output output) {
        byte[] end = new byte[END_BYTES];
        Words.setInt(end, 0, groupLines);
        Words.setInt(end, Integer.BYTES, lines);
        Words.setInt(end, 2 * Integer.BYTES, duplicates);
        new Checks().seal(end, 0, CHECKED_BYTES, salt, NUMBER_OF_END);
        output.write(new byte[END_BYTES], paddingAfter(duplicates));
        output.write(end, END_BYTES);
    }

    long offsetOfLine(int number) {
        return origin + (long) number * IndexLayout.LINE_BYTES;
    }

    long offsetOfDuplicate(int number) {
        return offsetOfLine(lines) + (long) number * DuplicateList.ENTRY_BYTES;
    }

    private static int paddingAfter(int duplicates) {
        return Math.floorMod((long) -duplicates * DuplicateList.ENTRY_BYTES, IndexLayout.LINE_BYTES);
    }
}
