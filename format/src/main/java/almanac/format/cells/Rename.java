package almanac.format.cells;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;

/** A column that takes another name, and keeps its edits. */
public record Rename(String from, String to) {
    /** What takes back the renames that led to some columns. A column that has taken an old name since gives it up. */
    public static List<Rename> undoing(List<Rename> renames, Schema schema) {
        List<Rename> back = new ArrayList<>(renames.stream()
                .filter(rename -> Schema.indexOf(schema.columns(), rename.to) >= 0)
                .map(rename -> new Rename(rename.to, rename.from))
                .toList());
        List<String> returning = back.stream().map(Rename::from).toList();
        List<String> taken = back.stream().map(Rename::to).toList();
        schema.columns().stream()
                .filter(column -> Schema.indexOf(taken, column) >= 0 && Schema.indexOf(returning, column) < 0)
                .forEach(column -> back.add(new Rename(column, column + " (added since)")));
        return back;
    }

    public void encode(Encoder out) {
        out.text(from).text(to);
    }

    public static Rename decode(Decoder in) {
        return new Rename(in.text(), in.text());
    }
}
