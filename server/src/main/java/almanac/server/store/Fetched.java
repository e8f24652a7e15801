package almanac.server.store;

import almanac.engine.port.ObjectStore.Sink;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Counts the bytes of objects that reach this node, in the form in which they travel. */
public final class Fetched {
    private final LongAdder bytes = new LongAdder();

    public long bytes() {
        return bytes.sum();
    }

    public Sink counting(Sink sink) {
        return (position, piece) -> {
            bytes.add(piece.remaining());
            sink.accept(position, piece);
        };
    }

    public CompletableFuture<byte[]> counting(CompletableFuture<byte[]> read) {
        read.thenAccept(content -> bytes.add(content.length));
        return read;
    }
}
