package almanac.engine.upload;

import almanac.engine.port.Body;
import almanac.engine.port.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/** Sums a part's bytes as they were sent, which tells a retry from another part under the same key. */
final class SummedBody implements Body {
    private final Scheduler scheduler;
    private final Body body;
    private final CRC32C crc = new CRC32C();
    private long length;
    private boolean ended;

    SummedBody(Scheduler scheduler, Body body) {
        this.scheduler = scheduler;
        this.body = body;
    }

    @Override
    public CompletableFuture<byte[]> next() {
        return scheduler.spawn(this::read);
    }

    /** Reads whatever is left. The length is in the upper half. */
    long sum() {
        while (!ended) {
            read();
        }
        return length << Integer.SIZE | crc.getValue();
    }

    private byte[] read() {
        byte[] piece = scheduler.await(body.next());
        length += piece.length;
        ended = piece.length == 0;
        return scheduler.await(scheduler.compute(() -> {
            crc.update(piece);
            return piece;
        }));
    }
}
