package almanac.format.cells;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.List;

/** Columns that are added, removed and renamed together, without a file. The last two name columns as they were before. */
public record ColumnChange(List<String> added, List<String> removed, List<Rename> renamed) {
    public static final ColumnChange NONE = new ColumnChange(List.of(), List.of(), List.of());

    public static ColumnChange adding(List<String> names) {
        return new ColumnChange(names, List.of(), List.of());
    }

    public void encode(Encoder out) {
        out.list(added, (name, to) -> to.text(name))
                .list(removed, (name, to) -> to.text(name))
                .list(renamed, Rename::encode);
    }

    /** It takes up the rest of the bytes, which end after the added columns in a build that could only add them. */
    public static ColumnChange decode(Decoder in) {
        List<String> added = in.list(Decoder::text);
        return in.hasMore() ? new ColumnChange(added, in.list(Decoder::text), in.list(Rename::decode)) : adding(added);
    }
}
