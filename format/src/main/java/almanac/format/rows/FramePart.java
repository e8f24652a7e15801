package almanac.format.rows;

import almanac.format.codec.Codec;
import almanac.format.codec.Codecs;
import almanac.format.codec.Stripes;
import almanac.format.keyed.Slice;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Some stripes of a frame that isn't stored, on their way to a holder of those.
 *
 * @param codec as {@link Codecs#toBytes} gives it
 * @param ends where each of all the stripes ends in {@code rows}
 * @param rows packed, end to end, and then room for a word
 */
public record FramePart(byte[] codec, int[] ends, byte[] rows) {
    public static FramePart of(PackedFrame frame, StripeSet stripes) {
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
        byte[] rows = new byte[ends[Stripes.COUNT - 1] + Long.BYTES];
        int at = 0;
        for (StripeSet.Range range : stripes.ranges()) {
            at = Blocks.copy(frame.blocks(), starts[range.first()], starts[range.end()], rows, at);
        }
        return new FramePart(Codecs.toBytes(frame.frame().codec()), ends, rows);
    }

    public int start(int stripe) {
        return stripe == 0 ? 0 : ends[stripe - 1];
    }

    /** The stripes that have rows. */
    public List<Integer> filled() {
        return IntStream.range(0, Stripes.COUNT)
                .filter(stripe -> ends[stripe] > start(stripe))
                .boxed()
                .toList();
    }

    /** Adds the rows at these offsets, given the frame's own codec. */
    public void addTo(RowPacker packer, Codec ofFrame, int[] offsets) {
        UnpackedRow row = new UnpackedRow();
        for (int offset : offsets) {
            row.unpack(ofFrame, rows, offset);
            packer.add(row.key(), row.cells());
        }
    }
}
