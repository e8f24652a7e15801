package almanac.server.parse;

import almanac.engine.AlmanacException;
import almanac.engine.port.Body;
import almanac.engine.port.RowParser;
import java.util.concurrent.CompletableFuture;

/** Parses on many cores. Any thread may call it, no call blocks, and futures complete on its own threads. */
public final class ParallelRowParser implements RowParser, AutoCloseable {
    private final Lanes lanes;
    private final TextMemory memory;

    /** All uploads share {@code memoryBytes}. */
    public ParallelRowParser(int threads, long memoryBytes) {
        lanes = new Lanes(threads);
        memory = new TextMemory(memoryBytes, threads);
    }

    @Override
    public CompletableFuture<Source> open(Body body, Dialect dialect, int part) {
        try {
            return new CsvSource(body, dialect, part, lanes, memory).readHeader();
        } catch (AlmanacException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** The text that is in memory now, or whose rows have not been taken yet. */
    public long heldBytes() {
        return memory.heldBytes();
    }

    /** Work under way is abandoned. */
    @Override
    public void close() {
        lanes.close();
    }
}
