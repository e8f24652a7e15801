package almanac.format.block;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;

/** Stands in for a copy's memory, in huge pages. The time that it takes to fill is left out of {@link #cpuNanos}. */
final class Memory {
    private static final int HUGE_PAGE = 2 << 20;
    private static long fillingNanos;

    private final MemorySegment all;
    private long start;
    private long end;

    Memory(long bytes) {
        Linker linker = Linker.nativeLinker();
        try {
            long address = (long) linker.downcallHandle(linker.defaultLookup().findOrThrow("aligned_alloc"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG)).invoke(HUGE_PAGE, bytes);
            linker.downcallHandle(linker.defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT)).invoke(address, bytes, 14);
            all = MemorySegment.ofAddress(address).reinterpret(bytes, Arena.ofShared(), null);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - fillingNanos;
    }

    void write(ByteBuffer bytes) {
        long before = cpuNanos();
        all.asSlice(end).copyFrom(MemorySegment.ofBuffer(bytes));
        end += bytes.remaining();
        fillingNanos += cpuNanos() - before;
    }

    void write(byte[] bytes, int length) {
        write(ByteBuffer.wrap(bytes, 0, length));
    }

    /** What was written since the last call. */
    MemorySegment take() {
        MemorySegment taken = all.asSlice(start, end - start);
        end = end + Blocks.BYTES - 1 & -Blocks.BYTES;
        start = end;
        return taken;
    }

    long used() {
        return end;
    }

    void rewind(long used) {
        start = used;
        end = used;
    }
}
