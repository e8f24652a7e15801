package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Output;
import almanac.format.bytes.Words;

/**
 * One partition of an index. Its size follows from its own rows, however unevenly the keys are spread.
 *
 * <pre>
 * lines       those of each group, and then as many as it takes to end with one that isn't full
 * duplicates  see {@link DuplicateList}
 * end         the numbers below, and a check (ints)
 * </pre>
 */
record IndexFile(Source source, int groupLines, int lines, int duplicates) {
    static final int END_BYTES = 4 * Integer.BYTES;
    private static final int CHECKED_BYTES = END_BYTES - Integer.BYTES;
    private static final int NUMBER_OF_END = -1;

    static IndexFile open(Source source, long salt) {
        byte[] end = new byte[END_BYTES];
        if (source.size() >= END_BYTES) {
            source.copy(source.size() - END_BYTES, end, 0, END_BYTES);
        }
        new Checks().verify(end, 0, CHECKED_BYTES, salt, NUMBER_OF_END);
        IndexFile file = new IndexFile(
                source, Words.getInt(end, 0), Words.getInt(end, Integer.BYTES), Words.getInt(end, 2 * Integer.BYTES));
        if (file.offsetOfDuplicate(file.duplicates) + END_BYTES != source.size()) {
            throw new CorruptFileException("a table's index has been cut short");
        }
        return file;
    }

    static void writeEnd(int groupLines, int lines, int duplicates, long salt, Output output) {
        byte[] end = new byte[END_BYTES];
        Words.setInt(end, 0, groupLines);
        Words.setInt(end, Integer.BYTES, lines);
        Words.setInt(end, 2 * Integer.BYTES, duplicates);
        new Checks().seal(end, 0, CHECKED_BYTES, salt, NUMBER_OF_END);
        output.write(end, END_BYTES);
    }

    long offsetOfDuplicate(int number) {
        return (long) lines * IndexLayout.LINE_BYTES + (long) number * DuplicateList.ENTRY_BYTES;
    }
}
