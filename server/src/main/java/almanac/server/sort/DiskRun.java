package almanac.server.sort;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Consecutive runs merged slot by slot into a scratch file: the index, then the records. It dies with the process. */
final class DiskRun implements Run {
    private final Scratch scratch;
    private final ScratchFile file;
    private final AtomicInteger users = new AtomicInteger(1);

    private DiskRun(Scratch scratch, ScratchFile file) {
        this.scratch = scratch;
        this.file = file;
    }

    static DiskRun write(Scratch scratch, Path path, List<MemoryRun> runs) throws IOException {
        ScratchFile file = new ScratchFile(FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE));
        try {
            long[] index = new long[SLOTS + 1];
            for (MemoryRun run : runs) {
                for (int slot = 0; slot <= SLOTS; slot++) {
                    index[slot] += run.index()[slot];
                }
            }
            ByteBuffer indexBytes = ByteBuffer.allocate(INDEX_BYTES);
            indexBytes.asLongBuffer().put(index);
            ScratchFile.Writer out = file.writer();
            out.append(MemorySegment.ofArray(indexBytes.array()), 0, INDEX_BYTES);
            for (int slot = 0; slot < SLOTS; slot++) {
                for (MemoryRun run : runs) {
                    int from = Run.bytes(run.index()[slot]);
                    out.append(run.records(), from, Run.bytes(run.index()[slot + 1]) - from);
                }
            }
            out.finish();
            return new DiskRun(scratch, file);
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        }
    }

    @Override
    public long[] marks(int first, int last) {
        long[] marks = new long[last + 1 - first];
        byte[] bytes = new byte[Long.BYTES * marks.length];
        readFully((long) Long.BYTES * first, bytes, 0, bytes.length);
        ByteBuffer.wrap(bytes).asLongBuffer().get(marks);
        return marks;
    }

    @Override
    public void read(int offset, byte[] target, int position, int length) {
        readFully((long) INDEX_BYTES + offset, target, position, length);
    }

    @Override
    public void retain() {
        users.incrementAndGet();
    }

    @Override
    public void release() {
        try {
            if (users.decrementAndGet() == 0) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void readFully(long offset, byte[] target, int position, int length) {
        try {
            file.read(offset, target, position, length);
        } catch (IOException e) {
            throw scratch.failed(e);
        }
    }
}
