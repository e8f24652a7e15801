package almanac.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import almanac.server.disk.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * Linux lets a running thread keep its core for about 3 ms, whatever its niceness, while a lookup that has woken up there waits.
 * From Linux 6.12 on, a thread may ask for shorter turns, and then also gets them sooner. It gets no more time in all.
 */
public final class TimeSlices {
    private static final long SLICE_NANOS = 200_000;

    /** The system calls {@code sched_setattr}. The next is {@code sched_getattr}. The C library has neither. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("amd64", 314L, "aarch64", 274L);

    private static final int ATTRIBUTES_BYTES = 48;
    private static final int SLICE_OFFSET = 24;

    private TimeSlices() {}

    /** For this thread and those that descend from it. It is only a wish, so a kernel that declines it is no failure. */
    public static void shorten() {
        Long set = SET_ATTRIBUTES.get(System.getProperty("os.arch"));
        if (set == null) {
            return;
        }
        MethodHandle call = Libc.function("syscall", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if ((int) call.invokeExact(set + 1, 0, attributes, ATTRIBUTES_BYTES, 0) == 0) {
                attributes.set(JAVA_LONG, SLICE_OFFSET, SLICE_NANOS);
                int _ = (int) call.invokeExact(set.longValue(), 0, attributes, 0, 0);
            }
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
