package almanac.readers.parse;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limit;
import almanac.engine.core.Limits;
import almanac.engine.port.RowParser;
import almanac.readers.csv.ColumnNames;
import almanac.readers.csv.CsvFault;
import almanac.readers.csv.Places;
import almanac.readers.csv.Slice;
import almanac.readers.parquet.Footer;
import almanac.readers.parquet.GroupRows;
import almanac.readers.parquet.Spool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file has its directory at its end, so it is first written to the disk. Then its row groups are decoded side
 * by side, as many as there are threads and memory for, and their chunks are handed on in the file's order.
 */
final class ParquetReader implements ThreadedSource.Reader {
    /** A file of a few rows is mostly directory, which no quota counts. */
    private static final int DIRECTORY_BYTES = 1 << 20;

    private final ThreadedSource source;
    private final Spools spools;
    private final PageMemory pages;
    private final long quotaBytes;
    private final int mostColumns;
    private @Nullable Spool file;
    private @Nullable Footer footer;

    ParquetReader(ThreadedSource source, Spools spools, PageMemory pages, long quotaBytes, int mostColumns) {
        this.mostColumns = mostColumns;
        this.quotaBytes = quotaBytes;
        this.source = source;
        this.spools = spools;
        this.pages = pages;
    }

    @Override
    public List<String> readHeader() {
        Spool spool = spools.create();
        file = spool;
        while (!source.input.ended()) {
            Slice next = source.nextText();
            if (spool.size() + next.length() - DIRECTORY_BYTES > quotaBytes) {
                throw ErrorCode.STORAGE_FULL
                        .because(
                                "This Parquet file is larger than the tenant's whole quota of " + quotaBytes
                                        + " storage_bytes. Compress its pages, send it in parts, or ask the admin to raise the quota.")
                        .with("limit", Limit.STORAGE_BYTES.label());
            }
            spools.append(spool, next);
        }
        try {
            return readFooter(spool);
        } catch (Spool.DiskException e) {
            throw spools.failed(requireNonNull(e.getCause()));
        }
    }

    private List<String> readFooter(Spool spool) {
        long bytes = Footer.memoryFor(spool);
        Runnable giveBack = pages.take(bytes, source::checkOpen);
        try {
            footer = Footer.read(spool);
            return ColumnNames.checked(footer.names(), mostColumns, CsvFault::ofFile);
        } finally {
            giveBack.run();
        }
    }

    @Override
    public <T> void readRows(Places places, Supplier<RowParser.Handler<T>> handlers, ChunkQueue<T> queue) {
        Footer layout = requireNonNull(footer);
        Deque<Group<T>> window = new ArrayDeque<>();
        Group<T> waiting = null;
        long recordBytes = 0;
        try {
            for (int next = 0; next < layout.groups().size() || !window.isEmpty(); ) {
                if (next < layout.groups().size() && window.size() < source.lanes.threads) {
                    waiting = waiting != null
                            ? waiting
                            : new Group<>(new GroupRows(requireNonNull(file), layout, next, places), handlers);
                    if (waiting.start(window.isEmpty())) {
                        window.add(waiting);
                        waiting = null;
                        next++;
                        continue;
                    }
                }
                recordBytes += window.getFirst().handOn(queue);
                Limits.checkUpload(0, recordBytes);
                if (window.getFirst().ahead.isEmpty()) {
                    window.removeFirst().release();
                }
            }
        } catch (Spool.DiskException e) {
            throw spools.failed(requireNonNull(e.getCause()));
        } finally {
            window.forEach(Group::release);
        }
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }

    /** {@code isLast} within its row group. */
    private record Decoded<T>(ChunkParser.Parsed<T> parsed, int bytes, boolean isLast) {}

    /** One row group, whose chunks are decoded one after the other, a few ahead of their turn. */
    private final class Group<T> {
        final Deque<CompletableFuture<Decoded<T>>> ahead = new ArrayDeque<>();

        private final GroupRows rows;
        private final Supplier<RowParser.Handler<T>> handlers;
        private final int chunkBytes;
        private final int depth;
        private final Executor lane;
        private CompletableFuture<Decoded<T>> last = new CompletableFuture<>();
        private volatile boolean released;
        private Runnable giveBack = () -> {};

        Group(GroupRows rows, Supplier<RowParser.Handler<T>> handlers) {
            this.rows = rows;
            this.handlers = handlers;
            chunkBytes = (int) Math.min(source.memory.chunkBytes(), rows.likelyBytes() + 4096);
            long share = Math.min(rows.likelyBytes(), pages.shareBytes() / 2 / source.lanes.threads);
            depth = (int) (share / chunkBytes) + 1;
            lane = rows.likelyBytes() <= TextMemory.SMALL_UPLOAD_BYTES
                            && requireNonNull(footer).groups().size() == 1
                    ? source.lanes.quick
                    : source.bulk;
        }

        /** Only a file's first group in memory waits for it, so that no two files wait for each other. */
        boolean start(boolean mayWait) {
            Runnable taken = mayWait ? pages.take(memoryBytes(), source::checkOpen) : pages.tryTake(memoryBytes());
            if (taken == null) {
                return false;
            }
            giveBack = taken;
            last = CompletableFuture.supplyAsync(this::decode, lane);
            ahead.add(last);
            while (ahead.size() < depth) {
                decodeAnother();
            }
            return true;
        }

        /** Returns the bytes of the chunk's records. */
        int handOn(ChunkQueue<T> queue) {
            Decoded<T> chunk = source.await(ahead.remove());
            if (chunk.isLast()) {
                ahead.clear();
            } else {
                decodeAnother();
            }
            queue.add(chunk.bytes(), CompletableFuture.completedFuture(chunk.parsed()));
            if (lane.equals(source.bulk) || !chunk.isLast()) {
                source.awaitRoom(queue);
            }
            return chunk.bytes();
        }

        void release() {
            released = true;
            last.whenComplete((_, _) -> giveBack.run());
        }

        private long memoryBytes() {
            return rows.pageBytes() + (long) depth * chunkBytes;
        }

        private void decodeAnother() {
            last = last.thenApplyAsync(before -> before.isLast() || released ? before : decode(), lane);
            ahead.add(last);
        }

        private Decoded<T> decode() {
            rows.startChunk(chunkBytes);
            ChunkParser.Parsed<T> parsed = ChunkParser.ofThread().parse(rows, handlers.get());
            return new Decoded<>(parsed, rows.chunkBytes(), rows.hasEnded());
        }
    }
}
