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
 * @param merges the {@link Trail#merges} at its first version
 * @param endedThrough that commit ended all edits up to this version, whatever its file had. Otherwise 0
 */
public record Tenure(
        long version, long upload, long revision, long wallMillis, boolean created, long merges, long endedThrough) {
    /** One that no upload is known to have begun. */
    static Tenure at(long version, long merges) {
        return new Tenure(version, 0, 0, 0, false, merges, 0);
    }

    void encode(Encoder out) {
        out.number(version)
                .number(upload)
                .number(revision)
                .number(wallMillis)
                .flag(created)
                .number(merges)
                .number(endedThrough);
    }

    static Tenure decode(Decoder in) {
        return new Tenure(in.number(), in.number(), in.number(), in.number(), in.flag(), in.number(), in.number());
    }

    /** That format also has its upload's renames, which are added to the list. */
    static Tenure decodeFormat4(Decoder in, List<Rename> renames) {
        long version = in.number();
        long upload = in.number();
        long revision = in.number();
        long wallMillis = in.number();
        boolean created = in.flag();
        renames.addAll(in.list(Rename::decode));
        return new Tenure(version, upload, revision, wallMillis, created, in.number(), 0);
    }
}
