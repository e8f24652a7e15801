package almanac.checker.verify;

import almanac.checker.record.DataFile;
import almanac.checker.record.Digest;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A table at every version: the file of its last upload, and the rows that were written on top. */
final class Model {
    private final NavigableMap<Long, Era> eras = new TreeMap<>(Map.of(0L, new Era(DataFile.NONE, new HashMap<>())));
    private final NavigableMap<Long, Boolean> existence = new TreeMap<>(Map.of(0L, false));
    private final Map<DataFile, Digest> digests = new HashMap<>();

    /** The versions from one upload, restore or drop to the next. */
    private record Era(DataFile file, Map<String, NavigableMap<Long, Written>> keys) {}

    /**
     * A row as it was left by a write, or null if deleted.
     *
     * @param whole whether it was put or deleted
     * @param patched the columns that were patched
     */
    record Written(@Nullable Map<String, String> row, boolean whole, Set<String> patched) {}

    /** A table that starts at {@code jump} with the file and the edits that this one has at {@code version}. */
    Model recovered(long version, long jump) {
        Model model = new Model();
        model.beginEra(jump, file(version));
        model.setExists(jump, exists(version));
        for (String key : writtenKeys(version)) {
            if (!writes(version, key).isEmpty()) {
                model.write(jump, key, new Written(row(version, key), true, Set.of()));
            }
        }
        return model;
    }

    boolean exists(long version) {
        return Objects.requireNonNull(existence.floorEntry(version)).getValue();
    }

    void setExists(long version, boolean exists) {
        existence.put(version, exists);
    }

    void beginEra(long version, DataFile file) {
        eras.put(version, new Era(file, new HashMap<>()));
    }

    /** How many uploads, restores and drops came after one version, up to another. */
    int erasBetween(long after, long last) {
        return after >= last ? 0 : eras.subMap(after, false, last, true).size();
    }

    /** As {@link #erasBetween}, but an era without a file counts only while it is the current one. */
    long uploadsBetween(long after, long last) {
        if (after >= last) {
            return 0;
        }
        NavigableMap<Long, Era> later = eras.subMap(after, false, last, true);
        return later.keySet().stream()
                .filter(version ->
                        version.equals(later.lastKey()) || !file(version).equals(DataFile.NONE))
                .count();
    }

    DataFile file(long version) {
        return era(version).file();
    }

    /** Includes at least every key whose row differs from the file's. */
    Set<String> writtenKeys(long version) {
        return era(version).keys().keySet();
    }

    void write(long version, String key, Written written) {
        era(version).keys().computeIfAbsent(key, _ -> new TreeMap<>()).put(version, written);
    }

    /** The writes of a key in the era of a version, up to that version. */
    NavigableMap<Long, Written> writes(long version, String key) {
        NavigableMap<Long, Written> writes = era(version).keys().get(key);
        return writes == null ? new TreeMap<>() : writes.headMap(version, true);
    }

    @Nullable
    Map<String, String> row(long version, String key) {
        Map.Entry<Long, Written> last = writes(version, key).lastEntry();
        return last == null ? file(version).row(key) : last.getValue().row();
    }

    Digest digest(DataFile file) {
        return digests.computeIfAbsent(file, DataFile::digest);
    }

    Digest digest(long version) {
        DataFile file = file(version);
        Digest digest = digest(file);
        for (String key : writtenKeys(version)) {
            digest = digest.minus(file.row(key)).plus(row(version, key));
        }
        return digest;
    }

    private Era era(long version) {
        return Objects.requireNonNull(eras.floorEntry(version)).getValue();
    }
}
