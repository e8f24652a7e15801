package almanac.readers.csv;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;

/** Unzips zstd frames (RFC 8878). */
public final class Unzstd implements Unzipper {
    /** The 8 MiB that RFC 9659 allows in HTTP. The sender chooses the window, and the reader must hold it in memory. */
    private static final int WINDOW_BITS = 23;

    private static final int OUTPUT_BYTES = 128 << 10;

    private final ZstdDecompressCtx zstd = new ZstdDecompressCtx().setLongMax(WINDOW_BITS);
    private ByteBuffer input = ByteBuffer.allocate(0);
    private boolean insideFrame;
    private boolean mayHoldOutput;

    @Override
    public void feed(byte[] piece) {
        input = ByteBuffer.wrap(piece);
    }

    @Override
    public Slice poll() {
        return poll(Math.clamp(8L * input.capacity(), 1 << 10, OUTPUT_BYTES));
    }

    /** Up to so many unzipped bytes, at the start of a new array. With none, more input is needed. */
    public Slice poll(int mostBytes) {
        ByteBuffer output = ByteBuffer.allocate(input.hasRemaining() || mayHoldOutput ? mostBytes : 0);
        while (output.hasRemaining() && (input.hasRemaining() || mayHoldOutput)) {
            int before = output.position();
            insideFrame = !decompress(output);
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
        if (insideFrame) {
            throw new CsvFault(0, "the zstd data stops before its end. Send the whole file.");
        }
    }

    @Override
    public void close() {
        zstd.close();
    }

    private boolean decompress(ByteBuffer output) {
        try {
            return zstd.decompressByteBufferStream(output, input);
        } catch (ZstdException e) {
            throw new CsvFault(
                    0,
                    Math.abs(e.getErrorCode()) == Zstd.errFrameParameterWindowTooLarge()
                            ? "the zstd data needs a window over the limit of 8 MiB. Zip the file again without"
                                    + " --long or --ultra."
                            : "the body is not valid zstd. Zip the file again, or leave out Content-Encoding: zstd.");
        }
    }
}
