package almanac.server.sort;

import almanac.engine.AlmanacException;
import almanac.engine.Limits;
import almanac.format.KeyHash;
import almanac.server.csv.CsvFault;
import almanac.server.csv.RowReader;
import almanac.server.csv.Slice;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/**
 * Parses the chunks of one file in parallel and shelves their runs in file order, so that line numbers add up and the
 * error reported is the file's first. One thread at a time may call it.
 */
final class RunPipeline {
    private static final ThreadLocal<RunBuilder> BUILDERS = ThreadLocal.withInitial(RunBuilder::new);

    private record Totals(long nextLine, long rows, long recordBytes) {}

    private final CompletableFuture<SpilledRows> result = new CompletableFuture<>();
    private final SortMemory memory;
    private final SortMemory.Shelf shelf;
    private final RowReader.Columns columns;
    private final KeyHash hash;
    private final int part;
    private CompletableFuture<Totals> shelved;

    RunPipeline(SortMemory memory, RowReader.Columns columns, KeyHash hash, int part) {
        this.memory = memory;
        this.columns = columns;
        this.hash = hash;
        this.part = part;
        shelf = memory.newShelf();
        shelved = CompletableFuture.completedFuture(new Totals(columns.header().firstRowLine(), 0, 0));
        result.whenComplete((_, failure) -> {
            if (failure != null) {
                shelf.close();
            }
        });
    }

    /** Failing this future drops the rows. */
    CompletableFuture<SpilledRows> result() {
        return result;
    }

    void add(List<Slice> chunk, Executor lane, boolean keepLines) {
        if (chunk.isEmpty()) {
            return;
        }
        int bytes = chunk.stream().mapToInt(Slice::length).sum();
        memory.countText(0, bytes);
        CompletableFuture<RunBuilder.Parsed> parsed =
                CompletableFuture.supplyAsync(() -> BUILDERS.get().build(chunk, columns, hash, keepLines), lane);
        shelved = shelved.thenCompose(before -> parsed.handle((run, failure) -> {
            if (failure != null) {
                throw locate(failure, before);
            }
            return shelve(before, run);
        }));
        shelved.whenComplete((_, failure) -> {
            if (failure != null) {
                result.completeExceptionally(AlmanacException.unwrap(failure));
            }
            parsed.thenAccept(done -> done.run().release());
            parsed.whenComplete((_, _) -> memory.countText(0, -bytes));
        });
    }

    void finish(long bytes, String digest, boolean endsInsideLine) {
        shelved.thenAccept(totals -> result.complete(
                new SpilledRows(shelf, hash, totals.rows(), totals.recordBytes(), bytes, digest, endsInsideLine)));
    }

    /** Fails after the chunks so far, unless one of them has an error of its own. */
    void failAfterChunks(Throwable failure) {
        shelved.thenAccept(totals -> result.completeExceptionally(AlmanacException.unwrap(locate(failure, totals))));
    }

    private Totals shelve(Totals before, RunBuilder.Parsed parsed) {
        long size = parsed.run().index()[Run.SLOTS];
        Limits.checkUpload(before.rows() + Run.rows(size), /* bytes= */ 0);
        if (size > 0) {
            parsed.run().startAt(before.nextLine());
            shelf.add(parsed.run());
        }
        return new Totals(
                before.nextLine() + parsed.lines(),
                before.rows() + Run.rows(size),
                before.recordBytes() + Run.bytes(size));
    }

    private RuntimeException locate(Throwable failure, Totals before) {
        Throwable cause = AlmanacException.unwrap(failure);
        return cause instanceof CsvFault fault ? fault.locate(part, before.nextLine()) : new CompletionException(cause);
    }
}
