package almanac.format.cells;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;

/** A column that takes another name, and keeps its edits. */
public record Rename(String from, String to) {

    public void encode(Encoder out) {
        out.text(from).text(to);
    }

    public static Rename decode(Decoder in) {
        return new Rename(in.text(), in.text());
    }
}
