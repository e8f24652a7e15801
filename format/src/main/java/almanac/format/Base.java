package almanac.format;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a snapshot that edits leave alone: the columns, and the data files of the last upload.
 *
 * @param version the commit that made this base
 * @param replacedAt the last upload, restore or drop; an upload with an older base conflicts
 * @param schema null if there is no such table, or no longer
 * @param past the bases before this one that history keeps, newest first
 * @param oldestVersion versions before this one lost their base
 */
public record Base(
        long version, long replacedAt, @Nullable Schema schema, FileSet files, List<Past> past, long oldestVersion) {
    public static final Base NONE = new Base(0, 0, null, FileSet.EMPTY, List.of(), 0);
    private static final int FORMAT_VERSION = 1;

    /** An earlier base: its first version, the owner of its objects (0 if none), and the revision that ended it. */
    public record Past(long version, long owner, long endRevision) {}

    /** The upload that wrote this base's objects, or 0 if it has none of its own. */
    public long owner() {
        return !files.isEmpty() && files.files().getFirst().address() instanceof Address.Stored stored
                ? stored.owner()
                : 0;
    }

    /** The base of a table that is made empty at a version. */
    public Base create(long atVersion, Schema columns) {
        return new Base(atVersion, replacedAt, columns, FileSet.EMPTY, past, oldestFrom(atVersion));
    }

    /** The base after an upload, a restore or (without a schema) a drop. It remembers {@code keep} earlier ones. An empty base needs nothing kept, so it displaces none. */
    public Base replace(long atVersion, long revision, @Nullable Schema columns, FileSet data, int keep) {
        List<Past> earlier = new ArrayList<>(past);
        if (!files.isEmpty()) {
            earlier.addFirst(new Past(version, owner(), revision));
        }
        long oldest = oldestFrom(atVersion);
        while (earlier.size() > keep) {
            earlier.removeLast();
            oldest = earlier.isEmpty() ? atVersion : earlier.getLast().version();
        }
        return new Base(atVersion, atVersion, columns, data, List.copyOf(earlier), oldest);
    }

    /** A name's history begins with its first base, which after a recovery is not at version 1. */
    private long oldestFrom(long nextVersion) {
        return version == 0 ? nextVersion : oldestVersion;
    }

    public Base withFiles(FileSet moved) {
        return new Base(version, replacedAt, schema, moved, past, oldestVersion);
    }

    public FileRef encode() {
        Encoder out = new Encoder().number(FORMAT_VERSION).number(version).number(replacedAt);
        out.flag(schema != null);
        if (schema != null) {
            schema.encode(out);
        }
        files.encode(out);
        out.list(
                past,
                (base, to) -> to.number(base.version()).number(base.owner()).number(base.endRevision()));
        return FileRef.seal(out.number(oldestVersion));
    }

    public static Base decode(byte[] file) {
        Decoder in = new Decoder(file).expectFormat(FORMAT_VERSION, "a base");
        return new Base(
                in.number(),
                in.number(),
                in.flag() ? Schema.decode(in) : null,
                FileSet.decode(in),
                in.list(from -> new Past(from.number(), from.number(), from.number())),
                in.number());
    }
}
