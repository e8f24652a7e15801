package almanac.engine.storage;

import almanac.format.bytes.Address;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** This node's latest check of all the bytes of each file, so that those who need one can share it. Any thread. */
final class WholeReads {
    private static final int MOST_FILES = 8192;

    private record Read(long startMillis, CompletableFuture<?> outcome, boolean followsLoss) {
        boolean leavesSuspicion() {
            return switch (outcome.state()) {
                case SUCCESS -> false;
                case FAILED -> followsLoss || Damage.isLoss(outcome.exceptionNow());
                case RUNNING, CANCELLED -> followsLoss;
            };
        }
    }

    private final SequencedMap<Address, Read> latest = new LinkedHashMap<>();

    /** A read that began at that time or later, and has not failed. If there is none, it starts one. */
    synchronized CompletableFuture<?> since(
            Address file, long sinceMillis, long nowMillis, Supplier<CompletableFuture<?>> start) {
        Read read = latest.get(file);
        if (read == null || read.startMillis() < sinceMillis || read.outcome().isCompletedExceptionally()) {
            read = new Read(nowMillis, start.get(), isSuspect(file));
            latest.putLast(file, read);
            if (latest.size() > MOST_FILES) {
                latest.pollFirstEntry();
            }
        }
        return read.outcome();
    }

    /** Whether a read has found damage, and none has succeeded since. A bucket doesn't remember that. */
    synchronized boolean isSuspect(Address file) {
        Read read = latest.get(file);
        return read != null && read.leavesSuspicion();
    }
}
