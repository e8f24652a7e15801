package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;

/**
 * How a table's feed is doing. No undo, restore or purge takes it back.
 *
 * @param source the tag of the last upload that had one, or empty
 * @param replacedMillis when the last replace was committed, or 0
 * @param refusedMillis when a file was last refused, or 0
 */
public record Deliveries(String source, long replacedMillis, long refusedMillis) {
    public static final Deliveries NONE = new Deliveries("", 0, 0);

    public Deliveries from(String tag) {
        return new Deliveries(tag, replacedMillis, refusedMillis);
    }

    public Deliveries replacedAt(long millis) {
        return new Deliveries(source, millis, refusedMillis);
    }

    public Deliveries refusedAt(long millis) {
        return new Deliveries(source, replacedMillis, millis);
    }

    void encode(Encoder out) {
        out.text(source).number(replacedMillis).number(refusedMillis);
    }

    static Deliveries decode(Decoder in) {
        return new Deliveries(in.text(), in.number(), in.number());
    }
}
