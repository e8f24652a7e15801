package almanac.format.cells;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that a lookup found, in the order of its keys: for each, the span of its stored cells in one array. */
public record Rows(byte[] bytes, long[] spans) {
    public int count() {
        return spans.length;
    }

    public boolean found(int index) {
        return spans[index] != Span.ABSENT;
    }

    public int countFound(int from, int to) {
        int absent = 0;
        for (int index = from; index < to; index++) {
            absent += (int) (spans[index] >>> 63);
        }
        return to - from - absent;
    }

    public int start(int index) {
        return Span.start(spans[index]);
    }

    public int end(int index) {
        return start(index) + Span.length(spans[index]);
    }

    public byte @Nullable [] stored(int index) {
        return found(index) ? Arrays.copyOfRange(bytes, start(index), end(index)) : null;
    }

    public @Nullable List<String> cells(int index) {
        return found(index) ? Cells.decode(bytes, start(index), end(index)) : null;
    }

    /** Those at some places, in an array of their own. */
    public Rows at(int[] places) {
        int size = 0;
        for (int place : places) {
            size += found(place) ? Span.length(spans[place]) : 0;
        }
        Rows some = new Rows(new byte[size], new long[places.length]);
        for (int index = 0, position = 0; index < places.length; index++) {
            int place = places[index];
            int length = found(place) ? Span.length(spans[place]) : 0;
            System.arraycopy(bytes, found(place) ? start(place) : 0, some.bytes, position, length);
            some.spans[index] = found(place) ? Span.of(position, length) : Span.ABSENT;
            position += length;
        }
        return some;
    }

    /** As {@link Keys#encode}. */
    public void encode(Encoder out) {
        ByteBuffer numbers = ByteBuffer.allocate(Long.BYTES * spans.length).order(ByteOrder.LITTLE_ENDIAN);
        numbers.asLongBuffer().put(spans);
        out.bytes(bytes).bytes(numbers.array());
    }

    public static Rows decode(Decoder in) {
        byte[] bytes = in.bytes();
        LongBuffer numbers =
                ByteBuffer.wrap(in.bytes()).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        long[] spans = new long[numbers.remaining()];
        numbers.get(spans);
        return new Rows(bytes, spans);
    }
}
