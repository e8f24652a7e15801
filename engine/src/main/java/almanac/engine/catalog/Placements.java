package almanac.engine.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a mirror knows of all its placements without going over them: which have changed lately, and how many are alike. Those
 * that are alike share their memory too. Tasks only.
 */
public final class Placements {
    static final int LOGGED = 50_000;

    /** So many tables that exist have this placement. */
    public record Group(Placement placement, int tables) {}

    private record Change(long revision, String key) {}

    /** One value, however many records have it. */
    static final class Alike {
        final byte[] bytes;
        /** Null if it can't be read. That fails whoever reads the record, and must not stop the feed. */
        final @Nullable Placement decoded;

        private int records;
        private int tables;

        private Alike(byte[] bytes) {
            this.bytes = bytes;
            this.decoded = Placement.FAMILY.decodeOrNull(bytes);
        }
    }

    private final Map<String, Alike> byBytes = new LinkedHashMap<>();
    private final Deque<Change> log = new ArrayDeque<>();
    private long loggedAfter;
    private int count;
    private long changes;

    Placements() {}

    /** With those of tables that are still being made. */
    public int count() {
        return count;
    }

    /** Rises whenever one is written or removed. */
    public long changes() {
        return changes;
    }

    public List<Group> groups() {
        return byBytes.values().stream()
                .filter(alike -> alike.tables > 0 && alike.decoded != null)
                .map(alike -> new Group(requireNonNull(alike.decoded), alike.tables))
                .toList();
    }

    /** At least the tables whose placement was written after a revision. Null if the log doesn't go back that far. */
    public @Nullable List<String> writtenAfter(long revision) {
        if (revision < loggedAfter) {
            return null;
        }
        List<String> tables = new ArrayList<>();
        for (Change change : log.reversed()) {
            if (change.revision() <= revision) {
                break;
            }
            tables.add(change.key().substring(Placement.FAMILY.prefix().length()));
        }
        return tables;
    }

    /** {@code revision} is the mirror's, so it may be above the record's generation. */
    void log(long revision, String key) {
        log.add(new Change(revision, key));
        if (log.size() > LOGGED) {
            loggedAfter = log.remove().revision();
        }
    }

    /** After a whole map, whose records come in no order. No placement in it is newer than that generation. */
    void startLogAfter(long generation) {
        log.clear();
        loggedAfter = generation;
    }

    Alike add(byte[] bytes, boolean tableExists) {
        Alike alike = byBytes.computeIfAbsent(keyOf(bytes), _ -> new Alike(bytes));
        count++;
        changes++;
        alike.records++;
        alike.tables += tableExists ? 1 : 0;
        return alike;
    }

    void remove(byte[] bytes, boolean tableExists) {
        Alike alike = requireNonNull(byBytes.get(keyOf(bytes)));
        count--;
        changes++;
        alike.tables -= tableExists ? 1 : 0;
        if (--alike.records == 0) {
            byBytes.remove(keyOf(bytes));
        }
    }

    /** A table with that placement has been made or dropped. */
    void setExists(byte[] bytes, boolean exists) {
        requireNonNull(byBytes.get(keyOf(bytes))).tables += exists ? 1 : -1;
    }

    /** Java hashes a string many bytes at a time, and a buffer one by one. */
    private static String keyOf(byte[] bytes) {
        return new String(bytes, ISO_8859_1);
    }
}
