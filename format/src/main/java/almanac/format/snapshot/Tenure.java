package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Rename;
import java.util.List;

/**
 * The versions from one file up to the next. A replace, a restore, an undo, a drop or the table's making begins a tenure.
 * Merges carry it on, and so do <em>repeats</em>: replaces that change no row of the file, and end no edit but by settling it.
 *
 * @param upload the one that began it, or 0
 * @param revision of that commit, by which its undo expires
 * @param created whether that made the table
 * @param renames those that it made, which its undo takes back
 * @param merges the {@link Trail#merges} at its first version
 */
public record Tenure(
        long version, long upload, long revision, long wallMillis, boolean created, List<Rename> renames, long merges) {
    /** One that no upload is known to have begun. */
    static Tenure at(long version, List<Rename> renames, long merges) {
        return new Tenure(version, 0, 0, 0, false, renames, merges);
    }

    void encode(Encoder out) {
        out.number(version).number(upload).number(revision).number(wallMillis).flag(created);
        out.list(renames, Rename::encode).number(merges);
    }

    static Tenure decode(Decoder in) {
        return new Tenure(
                in.number(), in.number(), in.number(), in.number(), in.flag(), in.list(Rename::decode), in.number());
    }
}
