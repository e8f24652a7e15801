package almanac.server.sort;

import almanac.engine.AlmanacException;
import almanac.engine.port.Body;
import almanac.engine.port.RowSorter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Parses and sorts on many cores. Any thread may call it, no call blocks, and futures complete on its own threads. */
public final class ParallelRowSorter implements RowSorter, AutoCloseable {
    private final Scratch scratch;
    private final Budget budget;
    private final Lanes lanes;
    private final SortMemory memory;
    private final FileTurns turns;

    /** Rows that don't fit in {@code memoryBytes}, which all uploads share, go to {@code scratchFolder}. */
    public ParallelRowSorter(Path scratchFolder, int threads, long memoryBytes) {
        scratch = new Scratch(scratchFolder);
        budget = Budget.of(memoryBytes, threads);
        lanes = new Lanes(threads);
        memory = new SortMemory(budget, scratch, lanes.disk);
        turns = new FileTurns(budget.fileBytes(), threads, lanes.bulk);
    }

    @Override
    public CompletableFuture<Source> open(Body body, Dialect dialect, int part) {
        try {
            return new CsvSource(body, dialect, part, lanes, memory, budget).readHeader();
        } catch (AlmanacException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public Sort sort(List<Spill> spills, Duplicates duplicates) {
        return new PartitionSort(spills.stream().map(SpilledRows.class::cast).toList(), duplicates, lanes, turns);
    }

    @Override
    public boolean isSound() {
        return scratch.isSound();
    }

    public Scratch scratch() {
        return scratch;
    }

    /** The text and parsed rows that are in memory now. */
    public long heldBytes() {
        return memory.heldBytes();
    }

    /** How often rows have gone to the scratch disk. */
    public long scratchFilesWritten() {
        return memory.filesWritten();
    }

    /** Drops all spills. Work under way is abandoned. */
    @Override
    public void close() {
        memory.close();
        lanes.close();
    }
}
