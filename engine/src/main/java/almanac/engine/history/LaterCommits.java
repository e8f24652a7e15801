package almanac.engine.history;

import almanac.engine.admit.Charge;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.cells.Key;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commits after a version that a page of changes must read, in order. Tasks only.
 *
 * @param through the last version that they cover
 */
record LaterCommits(Deque<Snapshot> snapshots, long through) {
    private static final int MOST = 256;

    /** @param key unless it is null, commits that only edit other keys may be left out */
    static LaterCommits of(
            Node node, History history, Snapshot latest, long after, @Nullable String key, int limit, Charge charge) {
        long last = key != null ? latest.version() : Math.min(latest.version(), after + Math.min(limit, MOST));
        charge.awaitInTurn(Reads.COMMIT_BYTES * Math.min(MOST, last - after));
        if (key != null && last > after) {
            kept(history, latest, after + 1);
        }
        while (true) {
            Deque<Snapshot> found = new ArrayDeque<>();
            Snapshot snapshot = latest;
            long version = last;
            while (version > after && found.size() < MOST) {
                snapshot = kept(history, snapshot, version);
                long wanted = key == null ? version : lastThatMayChange(node, snapshot, key);
                if (wanted == version) {
                    found.addFirst(snapshot);
                }
                version = Math.min(wanted, version - 1);
            }
            if (version <= after) {
                return new LaterCommits(found, last);
            }
            // The walk goes backward, so one that finds too many starts again nearer to its end.
            last = after + Math.max(MOST, (last - version) / 2);
        }
    }

    /** The lowest version whose later commits are all kept. */
    static long start(History history, Snapshot latest) {
        long gone = 0;
        long kept = latest.version() + 1;
        while (kept - gone > 1) {
            long middle = (gone + kept) >>> 1;
            if (ifKept(history, latest, middle) == null) {
                gone = middle;
            } else {
                kept = middle;
            }
        }
        return gone;
    }

    private static Snapshot kept(History history, Snapshot from, long version) {
        Snapshot snapshot = ifKept(history, from, version);
        if (snapshot == null) {
            throw History.expired();
        }
        return snapshot;
    }

    private static @Nullable Snapshot ifKept(History history, Snapshot from, long version) {
        Snapshot snapshot = history.find(from, version);
        return snapshot != null && history.keepsChangeOf(snapshot.commit()) ? snapshot : null;
    }

    /** A key's entry names its last edit, so the commits since then need not be read. */
    private static long lastThatMayChange(Node node, Snapshot snapshot, String key) {
        Table table = node.snapshots().withBase(snapshot);
        long floor = Math.max(table.base().version(), snapshot.forgottenThrough());
        Key stored = table.exists() ? ChangeReader.keyIn(table, key) : null;
        for (Run run : snapshot.edits().reversed()) {
            try {
                Value entry = stored == null || run.newest() <= floor
                        ? null
                        : node.layers()
                                .find(Run.layers(List.of(run)), List.of(stored), Lane.PROMPT)
                                .get(stored);
                if (entry != null) {
                    return Math.max(floor, EntryBytes.versionAt(entry.bytes(), 0));
                }
            } catch (MissingObjectException _) {
                // A compaction has replaced it. The commits that it had are still there.
                return run.newest();
            }
        }
        return floor;
    }
}
