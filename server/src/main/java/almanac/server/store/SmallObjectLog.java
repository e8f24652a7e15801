package almanac.server.store;

import almanac.engine.core.ErrorCode;
import almanac.server.disk.Disk;
import almanac.server.disk.Seal;
import almanac.server.disk.Threads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One lane's writer of small objects. Its thread appends all that wait as one group, and syncs once. */
final class SmallObjectLog implements AutoCloseable {
    private static final int GROUP_BYTES = 2 << 20;
    private static final int MAX_WAITING_BYTES = 128 << 20;
    private static final int OVERHEAD_BYTES = 2048;

    private record Append(Seal seal, ByteBuffer sealed, Consumer<Stored> publish, CompletableFuture<Void> done) {}

    private final Queue<Append> waiting = new ConcurrentLinkedQueue<>();
    private final Semaphore waitingBytes = new Semaphore(MAX_WAITING_BYTES);
    private final ByteBuffer group = ByteBuffer.allocateDirect(GROUP_BYTES + 2 * Stored.MAX_SMALL_BYTES);
    private final Path folder;
    private final int fileBytes;
    private final DiskSpace space;
    private final LongSupplier numbers;
    private final Consumer<LogFile> created;
    private final Thread writer;
    private @Nullable LogFile current;
    private volatile boolean closed;

    SmallObjectLog(
            String thread,
            Path folder,
            int fileBytes,
            DiskSpace space,
            LongSupplier numbers,
            Consumer<LogFile> created) {
        this.folder = folder;
        this.fileBytes = fileBytes;
        this.space = space;
        this.numbers = numbers;
        this.created = created;
        this.writer = Thread.ofPlatform().name(thread).daemon().start(this::run);
    }

    /** Never blocks. {@code publish} runs once the object is durable, before its file can be taken for dead. */
    CompletableFuture<Void> append(Seal seal, ByteBuffer sealed, Consumer<Stored> publish) {
        Append append = new Append(seal, sealed, publish, new CompletableFuture<>());
        if (!closed && waitingBytes.tryAcquire(seal.sealedBytes() + OVERHEAD_BYTES)) {
            waiting.add(append);
            LockSupport.unpark(writer);
            if (!closed || !waiting.remove(append)) {
                return append.done;
            }
        }
        return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.because("the disk is behind; try again"));
    }

    /** Has the writer leave its file if that is condemned, even if nothing more is written. */
    void leaveIfCondemned() {
        LockSupport.unpark(writer);
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(writer);
        Threads.join(writer);
    }

    private void run() {
        while (!closed || !waiting.isEmpty()) {
            if (current != null && current.isCondemned()) {
                finishFile();
            }
            Append first = waiting.poll();
            if (first != null) {
                writeGroup(first);
            } else {
                LockSupport.park(this);
            }
        }
    }

    private void writeGroup(Append first) {
        List<Append> appends = new ArrayList<>();
        int bytes = 0;
        for (Append next = first; next != null; next = bytes < GROUP_BYTES ? waiting.poll() : null) {
            appends.add(next);
            bytes += LogFile.recordBytes(next.seal);
            waitingBytes.release(next.seal.sealedBytes() + OVERHEAD_BYTES);
        }
        try {
            LogFile file = currentFile();
            group.clear();
            List<Stored.InLog> records = new ArrayList<>();
            appends.forEach(append -> records.add(file.encode(append.seal, append.sealed, group)));
            file.append(group.flip(), space);
            for (int i = 0; i < appends.size(); i++) {
                appends.get(i).publish.accept(records.get(i));
                appends.get(i).done.complete(null);
            }
            if (file.size() >= fileBytes) {
                finishFile();
            } else {
                file.markEnd();
            }
        } catch (IOException | RuntimeException | Error e) {
            // After a failed sync the kernel may have dropped the pages, so nothing more goes into this file.
            finishFile();
            appends.forEach(append -> append.done.completeExceptionally(e));
        }
    }

    private LogFile currentFile() throws IOException {
        LogFile file = current;
        if (file == null) {
            file = LogFile.create(folder, numbers.getAsLong());
            current = file;
            created.accept(file);
            Disk.sync(folder);
        }
        return file;
    }

    private void finishFile() {
        if (current != null) {
            current.markEnd();
            current.finish();
            current = null;
        }
    }
}
