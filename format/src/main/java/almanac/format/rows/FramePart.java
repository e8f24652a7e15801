package almanac.format.rows;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.bytes.Spares;
import almanac.format.codec.Codec;
import almanac.format.codec.Codecs;
import almanac.format.codec.Stripes;
import almanac.format.keyed.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Some stripes of a frame that isn't stored, on their way to a holder of those.
 *
 * @param codec as {@link Codecs#toBytes} gives it
 * @param starts where each of all the stripes starts in {@code rows}, and then where the last ends
 * @param rows the whole message, which has the packed rows and then room for a word
 */
public record FramePart(byte[] codec, int[] starts, byte[] rows) {
    public static FramePart of(PackedFrame frame, StripeSet stripes) {
        return decode(new Decoder(encode(new Encoder(), frame, stripes).array()));
    }

    /** A whole message, at the start of one of the {@link Spares}: its head, and then the part. The rows are copied just once, since all of a file goes this way. */
    public static ByteBuffer encode(Encoder head, PackedFrame frame, StripeSet stripes) {
        OpenFrame in = frame.open();
        FrameReader reader = new FrameReader(FrameScan.AHEAD_BYTES);
        int[] starts = IntStream.rangeClosed(0, Stripes.COUNT)
                .map(stripe -> reader.startOfStripe(in, stripe))
                .toArray();
        int[] ends = new int[Stripes.COUNT];
        for (int stripe = 0, end = 0; stripe < Stripes.COUNT; stripe++) {
            end += stripes.holds(new Slice(Stripes.BITS, stripe).firstHash()) ? starts[stripe + 1] - starts[stripe] : 0;
            ends[stripe] = end;
        }
        int rowBytes = ends[Stripes.COUNT - 1] + Long.BYTES;
        int at = head.bytes(Codecs.toBytes(frame.frame().codec()))
                .ints(ends)
                .number(rowBytes)
                .size();
        byte[] message = Spares.take(at + rowBytes);
        System.arraycopy(head.array(), 0, message, 0, at);
        for (StripeSet.Range range : stripes.ranges()) {
            at = Blocks.copy(frame.blocks(), starts[range.first()], starts[range.end()], message, at);
        }
        Arrays.fill(message, at, at + Long.BYTES, (byte) 0);
        return ByteBuffer.wrap(message, 0, at + Long.BYTES);
    }

    public static FramePart decode(Decoder in) {
        byte[] codec = in.bytes();
        int[] ends = in.ints();
        int first = Span.start(in.span());
        int[] starts = new int[ends.length + 1];
        Arrays.setAll(starts, stripe -> first + (stripe == 0 ? 0 : ends[stripe - 1]));
        return new FramePart(codec, starts, in.array());
    }

    /** Whether the frame has any row in those stripes. */
    public static boolean hasRows(PackedFrame frame, StripeSet stripes) {
        OpenFrame in = frame.open();
        FrameReader reader = new FrameReader(FrameScan.AHEAD_BYTES);
        return stripes.ranges().stream()
                .anyMatch(range -> reader.startOfStripe(in, range.first()) < reader.startOfStripe(in, range.end()));
    }

    /** The stripes that have rows. */
    public List<Integer> filled() {
        return IntStream.range(0, Stripes.COUNT)
                .filter(stripe -> starts[stripe + 1] > starts[stripe])
                .boxed()
                .toList();
    }

    /** Adds the rows at these offsets of a message, given the frame's own codec. */
    public static void addRows(byte[] message, Codec ofFrame, int[] offsets, RowPacker packer) {
        UnpackedRow row = new UnpackedRow();
        for (int offset : offsets) {
            row.unpack(ofFrame, message, offset);
            packer.add(row.key(), row.cells());
        }
    }
}
