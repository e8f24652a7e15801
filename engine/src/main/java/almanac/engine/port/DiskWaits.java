package almanac.engine.port;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A read of a mapped file stands still, without notice, while a page comes from the disk. This notices. Any thread. */
public interface DiskWaits {
    /** A fine clock that never jumps. */
    long nanos();

    /** Whether the calling thread has waited for a page since it last asked. It costs a system call. */
    boolean hasWaited();

    /** Runs a read on threads that nothing else needs. Those for bulk give way to all others. */
    <T> CompletableFuture<T> readElsewhere(boolean isBulk, Supplier<T> read);
}
