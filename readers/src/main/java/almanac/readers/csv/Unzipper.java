package almanac.readers.csv;

/** Decompresses a body as its pieces are handed in, in small steps. Methods throw {@link CsvFault}. */
interface Unzipper extends AutoCloseable {
    /** The most that one {@link #poll} gives. */
    int OUTPUT_BYTES = 128 << 10;

    /** Call only after {@link #poll} came back empty. */
    void feed(byte[] piece);

    /** The next unzipped bytes, or none if more input is needed. */
    Slice poll();

    /** Checks that the data was whole. */
    void end();

    @Override
    void close();
}
