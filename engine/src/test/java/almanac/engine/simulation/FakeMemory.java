package almanac.engine.simulation;

import almanac.engine.port.FileMemory;
import almanac.engine.port.RowCache;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Memory of a given size, all of which may be held. */
final class FakeMemory implements FileMemory {
    private final Life life;
    private final LongSupplier mappedBytes;
    long bytes = Long.MAX_VALUE;
    long heldBytes;
    boolean isAlwaysScarce;
    int diskReads;
    int cachedRows = 1000;
    private final Map<List<Object>, byte[]> rows = new HashMap<>();

    FakeMemory(Life life, LongSupplier mappedBytes) {
        this.life = life;
        this.mappedBytes = mappedBytes;
    }

    @Override
    public boolean isScarce() {
        return isAlwaysScarce || mappedBytes.getAsLong() > bytes;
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
    public CompletableFuture<?> hold(List<MemorySegment> files) {
        return life.compute(() -> heldBytes += sizeOf(files));
    }

    @Override
    public void letGo(List<MemorySegment> files) {
        heldBytes -= sizeOf(files);
    }

    @Override
    public CompletableFuture<MemorySegment> holdCopy(MemorySegment spilled, boolean isNew) {
        return life.compute(() -> {
            heldBytes += spilled.byteSize();
            return MemorySegment.ofArray(spilled.toArray(ValueLayout.JAVA_BYTE));
        });
    }

    @Override
    public MemorySegment holdCopy(byte[] bytes) {
        heldBytes += bytes.length;
        return MemorySegment.ofArray(bytes);
    }

    @Override
    public void letGoOfCopy(MemorySegment copy) {
        heldBytes -= copy.byteSize();
    }

    /** It keeps the first rows that it is given. */
    @Override
    public RowCache rows() {
        return new RowCache() {
            @Override
            public Share of(String tenant) {
                return new Share() {
                    @Override
                    public byte[] get(long file, byte[] key) {
                        return rows.get(List.of(file, ByteBuffer.wrap(key)));
                    }

                    @Override
                    public void put(long file, byte[] key, byte[] value) {
                        if (rows.size() < cachedRows) {
                            rows.put(List.of(file, ByteBuffer.wrap(key)), value);
                        }
                    }
                };
            }

            @Override
            public long bytes() {
                return rows.size();
            }
        };
    }

    @Override
    public void request(MemorySegment file, long offset, int length) {}

    @Override
    public void await(MemorySegment file, long offset, int length) {
        diskReads++;
    }

    private static long sizeOf(List<MemorySegment> files) {
        return files.stream().mapToLong(MemorySegment::byteSize).sum();
    }
}
