package almanac.engine.simulation;

import almanac.engine.port.FileMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Memory of a given size, all of which may be held. */
final class FakeMemory implements FileMemory {
    private final Life life;
    private final LongSupplier mappedBytes;
    long bytes = Long.MAX_VALUE;
    long heldBytes;
    int diskReads;

    FakeMemory(Life life, LongSupplier mappedBytes) {
        this.life = life;
        this.mappedBytes = mappedBytes;
    }

    @Override
    public boolean isScarce() {
        return mappedBytes.getAsLong() > bytes;
    }

    @Override
    public long holdableBytes() {
        return bytes;
    }

    @Override
    public boolean cameLoaded(MemorySegment file) {
        return true;
    }

    @Override
    public CompletableFuture<?> load(List<MemorySegment> files) {
        return life.compute(() -> true);
    }

    @Override
    @SuppressWarnings("MustBeClosedChecker")
    public CompletableFuture<Held> hold(List<MemorySegment> files) {
        return life.compute(() -> {
            Arena arena = Arena.ofShared();
            List<MemorySegment> copies = files.stream()
                    .map(file -> arena.allocate(file.byteSize()).copyFrom(file))
                    .toList();
            long size = files.stream().mapToLong(MemorySegment::byteSize).sum();
            heldBytes += size;
            return new Held() {
                @Override
                public List<MemorySegment> files() {
                    return copies;
                }

                @Override
                public void release() {
                    arena.close();
                    heldBytes -= size;
                }
            };
        });
    }

    @Override
    public void request(MemorySegment file, long offset, int length) {}

    @Override
    public void await(MemorySegment file, long offset, int length) {
        diskReads++;
    }
}
