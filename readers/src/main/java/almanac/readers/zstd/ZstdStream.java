package almanac.readers.zstd;

import static almanac.readers.zstd.Frame.require;

import almanac.format.bytes.Words;
import almanac.readers.gzip.Inflaters;
import com.github.luben.zstd.ZstdException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import net.jpountz.xxhash.StreamingXXHash64;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;

/**
 * Unzips zstd data as its pieces are handed in. Most of that work is undoing the entropy codes, for which a block needs only the headers
 * of those before it. Other threads do that, and the caller's only makes the {@link Moves}. It fails with the library's
 * {@link ZstdException}. One thread at a time.
 */
public final class ZstdStream implements AutoCloseable {
    /** The 8 MiB that RFC 9659 allows in HTTP. The sender chooses the window, and the reader must hold it in memory. */
    public static final int WINDOW_BITS = 23;

    /** The Java client's frames are no longer. It sends many bodies at once. */
    private static final int SHORT_FRAME_BYTES = 256 << 10;

    /** Less is decoded sooner than it is handed over. */
    private static final int LEAST_SHARED_BYTES = 4 << 10;

    /** The caller's thread keeps up with fewer. */
    private static final int MOST_AHEAD = 20;

    private record Ahead(Batch batch, CompletableFuture<Batch.Decoded> decoded, boolean isReserved) {}

    private final Inflaters inflaters;
    private final Framing framing = new Framing();
    private final Deque<Ahead> ahead = new ArrayDeque<>();
    private final StreamingXXHash64 checksum = XXHashFactory.fastestInstance().newStreamingHash64(0);
    private CompletableFuture<Void> summed = CompletableFuture.completedFuture(null);
    private long frameBytes;

    /** That of the next block to be shared out. */
    private CompletableFuture<Place> place = new CompletableFuture<>();

    /** In which the moves are made. */
    private byte[] window = {};

    /** In what follows the batches that are ahead. */
    private @Nullable RuntimeException flaw;

    public ZstdStream(Inflaters inflaters) {
        this.inflaters = inflaters;
    }

    /** Whether data that starts so may have long frames. */
    public static boolean suits(byte[] start) {
        try {
            return Frame.isSkippable(Words.getInt(start, 0))
                    || Frame.read(ByteBuffer.wrap(start)).windowBytes() > SHORT_FRAME_BYTES;
        } catch (ZstdException | IndexOutOfBoundsException | BufferUnderflowException _) {
            return false;
        }
    }

    /** Nobody may change the piece afterwards. */
    public void feed(byte[] piece) {
        framing.add(piece);
        shareOut();
    }

    /** Whether threads could work ahead on a further piece. */
    public boolean hasRoom() {
        return !ahead.isEmpty() && framing.isUsedUp() && inflaters.room() > 0;
    }

    /** The next bytes, up to a MiB, or none if it needs more input. It may wait for other threads. */
    public byte[] poll() {
        try {
            for (shareOut(); !ahead.isEmpty(); shareOut()) {
                Ahead next = ahead.element();
                byte[] bytes = unzip(next.batch(), next.decoded().join());
                release(ahead.remove());
                if (bytes.length > 0) {
                    return bytes;
                }
            }
            if (flaw != null) {
                throw flaw;
            }
            return new byte[0];
        } catch (RuntimeException e) {
            throw switch (e instanceof CompletionException ? e.getCause() : e) {
                case ZstdException known -> known;
                case IndexOutOfBoundsException _, BufferUnderflowException _ -> Frame.damaged();
                case null, default -> e;
            };
        }
    }

    /** Whether the data may end here. Asked once {@link #poll} has come back empty. */
    public boolean isWhole() {
        return framing.isBetweenFrames();
    }

    @Override
    public void close() {
        ahead.forEach(this::release);
        ahead.clear();
        summed.whenComplete((_, _) -> checksum.close());
    }

    /** With no room for more, it goes on alone, a block at a time. */
    private void shareOut() {
        while (flaw == null && ahead.size() < MOST_AHEAD && !framing.isUsedUp()) {
            boolean isReserved = inflaters.tryReserve();
            Batch batch = isReserved || ahead.isEmpty() ? nextBatch(isReserved ? Batch.MOST_BLOCKS : 1) : null;
            if (batch == null) {
                if (isReserved) {
                    inflaters.release();
                }
                return;
            }
            Executor thread =
                    isReserved && batch.zippedBytes() >= LEAST_SHARED_BYTES ? inflaters.threads : Runnable::run;
            CompletableFuture<Batch.Placed> placed = (batch.startsFrame()
                            ? CompletableFuture.completedFuture(Place.firstIn(batch.frame()))
                            : place)
                    .thenCombine(CompletableFuture.supplyAsync(batch::sequences, thread), Batch.Placed::at);
            place = placed.thenApply(all -> all.places().getLast());
            ahead.add(new Ahead(batch, placed.thenApplyAsync(batch::decode, thread), isReserved));
        }
    }

    private @Nullable Batch nextBatch(int mostBlocks) {
        try {
            return framing.next(mostBlocks);
        } catch (RuntimeException e) {
            flaw = e;
            return null;
        }
    }

    private void release(Ahead done) {
        if (done.isReserved()) {
            done.decoded().whenComplete((_, _) -> inflaters.release());
        }
    }

    private byte[] unzip(Batch batch, Batch.Decoded decoded) {
        Frame frame = batch.frame();
        if (batch.startsFrame()) {
            checksum.reset();
            frameBytes = 0;
        }
        byte[] out = decoded.out();
        for (int block = 0, literal = decoded.firstLiteral(), at = 0;
                block < batch.blocks().size();
                block++) {
            Moves moves = decoded.moves().get(block);
            int literals = batch.blocks().get(block).literals.count();
            window = moves.make(window, decoded.literals(), literal, literals, out, at);
            literal += literals;
            at += moves.blockBytes();
        }
        frameBytes += out.length;
        if (frame.hasChecksum()) {
            summed.join();
            summed = CompletableFuture.runAsync(
                    () -> checksum.update(out, 0, out.length),
                    batch.endsFrame() || out.length <= Block.MOST_BYTES ? Runnable::run : inflaters.threads);
        }
        if (batch.endsFrame()) {
            require(frame.contentBytes() == -1 || frame.contentBytes() == frameBytes);
            require(!frame.hasChecksum() || (int) checksum.getValue() == batch.checksum());
        }
        return out;
    }
}
