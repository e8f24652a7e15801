package almanac.format.rows;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import almanac.format.codec.Codec;
import almanac.format.codec.Stripes;
import almanac.format.keyed.Records;
import java.util.Arrays;
import java.util.function.Consumer;

/** Unpacks many of a frame's rows as records. It hands them over in batches that stay in a core's cache, in one buffer. */
final class FrameScan {
    static final int AHEAD_BYTES = 4 << 10;
    private static final int BATCH_BYTES = 128 << 10;

    private final OpenFrame in;
    private final Codec codec;
    private final FrameReader reader = new FrameReader(AHEAD_BYTES);
    private final Buffer row = new Buffer(0);
    private final Encoder batch = new Encoder();

    FrameScan(OpenFrame in) {

        this.in = in;
        this.codec = in.frame().codec();
    }

    /** The rows of some stripes.  */
    static void ofStripes(OpenFrame in, StripeSet.Range stripes, Consumer<Records> each) {
        FrameScan scan = new FrameScan(in);
        int offset = scan.reader.startOfStripe(in, stripes.first());
        int end = scan.reader.startOfStripe(in, stripes.end());

        while (offset < end) {
            offset = scan.reader.read(in, offset, scan.codec.fields(), scan.row);
            scan.passOn(offset == end, each);
        }
    }

    /** The rows between two numbers. */
    void asStored(int from, int to, Consumer<Records> each) {
        for (int number = from, offset = reader.offsetOfRow(in, from); number < to; number++) {
            offset = reader.read(in, offset, codec.fields(), row);
            passOn(number + 1 == to, each);
        }
    }

    /** All the rows, in the order in which they came. */
    void asSent(Consumer<Records> each) {
        Frame frame = in.frame();
        if (!frame.hasOrder()) {
            asStored(0, frame.rows(), each);
            return;
        }
        reader.load(in, 0, frame.streamBytes());
        int[] heads = new int[Stripes.COUNT];
        Arrays.setAll(heads, stripe -> reader.startOfStripe(in, stripe));
        byte[] stream = reader.bytes();
        for (int at = frame.orderAt(), end = frame.streamBytes(); at < end; at++) {
            int stripe = stream[at] & 0xff;
            codec.unpack(stream, heads[stripe], codec.fields(), row);
            heads[stripe] += codec.rowBytes(stream, heads[stripe]);
            passOn(at + 1 == end, each);
        }
    }

    private void passOn(boolean isLast, Consumer<Records> each) {
        int keyBytes = Words.number(row.bytes, 0);
        int key = Encoder.numberBytes(keyBytes);
        batch.number(keyBytes).number(row.size - key - keyBytes).raw(row.bytes, key, row.size - key);
        row.size = 0;
        if (isLast || batch.size() >= BATCH_BYTES) {
            each.accept(Records.of(batch));
            batch.clear();
        }
    }
}
