package almanac.readers.csv;

/** Decompresses a body as its pieces are handed in, in small steps. Methods throw {@link CsvFault}. */
interface Unzipper extends AutoCloseable {
    /** Call only after {@link #poll} came back empty, or while it {@link #hasRoom}. */
    void feed(byte[] piece);

    /** Whether it would work ahead on a further piece. */
    default boolean hasRoom() {
        return false;
    }

    /** The next unzipped bytes, or none if more input is needed. */
    Slice poll();

    /** Checks that the data was whole. */
    void end();

    @Override
    void close();
}
