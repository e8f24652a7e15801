package almanac.format.cells;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A column that takes another name, and keeps its edits. */
public record Rename(String from, String to) {
    /** The new names, by the {@linkplain Schema#fold folded} old ones. */
    public static Map<String, String> byOldName(List<Rename> renames) {
        Map<String, String> names = new HashMap<>();
        renames.forEach(rename -> names.put(Schema.fold(rename.from), rename.to));
        return names;
    }

    public void encode(Encoder out) {
        out.text(from).text(to);
    }

    public static Rename decode(Decoder in) {
        return new Rename(in.text(), in.text());
    }
}
