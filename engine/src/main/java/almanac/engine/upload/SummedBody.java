package almanac.engine.upload;

import almanac.engine.core.Sha256;
import almanac.engine.port.Body;
import almanac.engine.port.Scheduler;
import almanac.engine.protocol.Outcome;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sums a part's bytes as they were sent, which tells a retry from another part under the same key. */
final class SummedBody implements Body {
    private final Scheduler scheduler;
    private final CountedBody body;
    private final MessageDigest sha256 = Sha256.start();
    private @Nullable String digest;
    private boolean ended;
    private boolean isTaken;
    private CompletableFuture<byte[]> lastRead = CompletableFuture.completedFuture(new byte[0]);

    SummedBody(Scheduler scheduler, CountedBody body) {
        this.scheduler = scheduler;
        this.body = body;
    }

    @Override
    public synchronized CompletableFuture<byte[]> next() {
        if (isTaken) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        lastRead = scheduler.spawn(this::read);
        return lastRead.copy();
    }

    @Override
    public void unzipped(int bytes) {
        body.unzipped(bytes);
    }

    /** Throws if the body breaks, or has broken. */
    void skipRest() {
        scheduler.await(takeFromParser());
        while (!ended) {
            read();
        }
    }

    /** Reads whatever is left. */
    String digest() {
        skipRest();
        if (digest == null) {
            digest = HexFormat.of().formatHex(sha256.digest());
        }
        return digest;
    }

    /** Whether these are the bytes of a saved part. Reads whatever is left. */
    boolean is(Outcome.PartSaved saved) {
        String own = digest();
        Outcome.BytesRead all = body.soFar();
        return saved.digest() != null
                ? own.equals(saved.digest())
                : saved.sum() == (all.length() << Integer.SIZE | all.crc());
    }

    /** A parser that was stopped early may still be waiting for a piece, and then ask for the next. */
    private synchronized CompletableFuture<byte[]> takeFromParser() {
        isTaken = true;
        return lastRead;
    }

    private byte[] read() {
        byte[] piece = scheduler.await(body.next());
        ended = piece.length == 0;
        return scheduler.await(scheduler.compute(() -> {
            sha256.update(piece);
            return piece;
        }));
    }
}
