package almanac.server.copy;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import almanac.server.disk.Libc;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Linux reads megabytes around each page of a mapping that it lacks, where a lookup needs that page alone. */
final class ReadAhead {
    private static final int MADV_RANDOM = 1;
    private static final MethodHandle MADVISE = Libc.function("madvise", ADDRESS, JAVA_LONG, JAVA_INT);

    private ReadAhead() {}

    /** It is only advice, so a kernel that declines it is no failure. */
    static void turnOff(MemorySegment mapping) throws IOException {
        try {
            int _ = (int) MADVISE.invokeExact(mapping, mapping.byteSize(), MADV_RANDOM);
        } catch (Throwable e) {
            throw new IOException("a mapping can't be advised", e);
        }
    }
}
