package almanac.format;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A key's state in the edit layer: the whole row, and the versions that wrote it.
 *
 * @param version the last edit of the row
 * @param wholeVersion the last put or delete, or 0 if the row came from a file and was only patched
 * @param cellVersions for each cell, the edit that wrote it, or 0 if a file did
 * @param cells null for a deletion
 */
public record Entry(
        long version,
        long wholeVersion,
        List<Long> cellVersions,
        @Nullable List<String> cells) {
    public static Entry put(long version, List<String> cells) {
        return new Entry(version, version, Collections.nCopies(cells.size(), version), cells);
    }

    public static Entry delete(long version) {
        return new Entry(version, version, List.of(), null);
    }

    /** The version of a stored entry, without decoding the rest. */
    public static long versionAt(byte[] stored, int offset) {
        Decoder in = new Decoder(stored, offset);
        in.number();
        return in.number();
    }

    /** This row with some cells, given by position, set at a version. */
    public Entry patch(long patchVersion, Map<Integer, String> changes) {
        List<String> patched = new ArrayList<>(requireNonNull(cells));
        List<Long> versions = new ArrayList<>(cellVersions);
        changes.forEach((cell, value) -> {
            patched.set(cell, value);
            versions.set(cell, patchVersion);
        });
        return new Entry(patchVersion, wholeVersion, versions, patched);
    }

    public Layer.Kind kind() {
        return cells == null ? Layer.Kind.DELETES : Layer.Kind.INSERTS;
    }

    /** The length of the versions, the versions (cells only where they differ from the whole), then the cells. */
    public byte[] encode() {
        Encoder versions = new Encoder(24).number(version).number(version - wholeVersion);
        for (int cell = 0; cell < cellVersions.size(); cell++) {
            if (cellVersions.get(cell) != wholeVersion) {
                versions.number(cell).number(cellVersions.get(cell));
            }
        }
        Encoder out = new Encoder(64).bytes(versions.toBytes());
        if (cells != null) {
            cells.forEach(out::text);
        }
        return out.toBytes();
    }

    static Entry decode(byte[] stored, boolean deleted, int cellCount) {
        Decoder in = new Decoder(stored);
        int cellsStart = in.count() + in.position();
        long version = in.number();
        if (deleted) {
            return delete(version);
        }
        long wholeVersion = version - in.number();
        List<Long> versions = new ArrayList<>(Collections.nCopies(cellCount, wholeVersion));
        while (in.position() < cellsStart) {
            versions.set(in.count(), in.number());
        }
        return new Entry(version, wholeVersion, versions, Cells.decode(stored, cellsStart, stored.length));
    }
}
