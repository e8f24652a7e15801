package almanac.readers.csv;

import almanac.readers.gzip.Inflaters;
import almanac.readers.zstd.ZstdStream;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Unzips zstd frames (RFC 8878): long ones on many cores if those are free, and any others by the library alone. */
public final class Unzstd implements Unzipper {
    /** That of five idle threads. Sharing the work doubles it, so fewer gain nothing. See journal/zstd.md. */
    private static final int LEAST_ROOM = 10;

    private static final int OUTPUT_BYTES = 128 << 10;

    private final ZstdDecompressCtx zstd = new ZstdDecompressCtx().setLongMax(ZstdStream.WINDOW_BITS);
    private final Inflaters inflaters;
    private @Nullable ZstdStream shared;
    private boolean hasBegun;
    private ByteBuffer input = ByteBuffer.allocate(0);
    private boolean insideFrame;
    private boolean mayHoldOutput;

    public Unzstd(Inflaters inflaters) {
        this.inflaters = inflaters;
    }

    @Override
    public void feed(byte[] piece) {
        if (!hasBegun && inflaters.room() >= LEAST_ROOM && ZstdStream.suits(piece)) {
            shared = new ZstdStream(inflaters);
        }
        hasBegun = true;
        if (shared != null) {
            shared.feed(piece);
        } else {
            input = ByteBuffer.wrap(piece);
        }
    }

    @Override
    public boolean hasRoom() {
        return shared != null && shared.hasRoom();
    }

    @Override
    public Slice poll() {
        return poll(Math.clamp(8L * input.capacity(), 1 << 10, OUTPUT_BYTES));
    }

    /** Up to so many unzipped bytes or up to a MiB, at the start of a new array. With none, more input is needed. */
    public Slice poll(int mostBytes) {
        try {
            return shared != null ? Slice.of(shared.poll()) : pollAlone(mostBytes);
        } catch (ZstdException e) {
            throw new CsvFault(
                    0,
                    Math.abs(e.getErrorCode()) == Zstd.errFrameParameterWindowTooLarge()
                            ? "the zstd data needs a window over the limit of 8 MiB. Zip the file again without"
                                    + " --long or --ultra."
                            : "the body is not valid zstd. Zip the file again, or leave out Content-Encoding: zstd.");
        }
    }

    private Slice pollAlone(int mostBytes) {
        ByteBuffer output = ByteBuffer.allocate(input.hasRemaining() || mayHoldOutput ? mostBytes : 0);
        while (output.hasRemaining() && (input.hasRemaining() || mayHoldOutput)) {
            int before = output.position();
            insideFrame = !zstd.decompressByteBufferStream(output, input);
            mayHoldOutput = insideFrame && output.position() > before;
        }
        if (output.position() == 0) {
            // Or it would keep the whole piece alive while the sender stalls.
            input = ByteBuffer.allocate(0);
        }
        return new Slice(output.array(), 0, output.position());
    }

    @Override
    public void end() {
        if (shared != null ? !shared.isWhole() : insideFrame) {
            throw new CsvFault(0, "the zstd data stops before its end. Send the whole file.");
        }
    }

    @Override
    public void close() {
        zstd.close();
        if (shared != null) {
            shared.close();
        }
    }
}
