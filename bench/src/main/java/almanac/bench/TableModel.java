package almanac.bench;

import static java.util.Objects.requireNonNull;

import almanac.bench.KeyHistory.Edit;
import java.util.Arrays;
import java.util.HashSet;
import java.util.PrimitiveIterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a table must hold at each version, worked out from the acknowledgements alone by the rules of the public
 * contract. Writers take the lock; {@link #expected} takes none.
 *
 * <p>No edit ever ends here. Two files take turns, so one that stops agreeing with an edit has the value from before the
 * agreement, which is a clash. Nightly files agree with no cell of an edit. So each place holds what was last written to it, and all others follow the file.
 */
final class TableModel {
    /** The row depends on a write whose acknowledgement is still on its way. Ask again later. */
    static final long UNDECIDED = -3;

    /** The version is older than anything that the model still knows of that key, or follows an abandoned edit of it. */
    static final long FORGOTTEN = -4;

    /** An edit is kept for at least this long after it was overwritten, which is longer than the run waits for any answer. */
    static final int MEMORY_SECONDS = 600;

    /** See {@link #load}. */
    static final int STEPS_TO_A_ROW = 5;

    private static final long NO_UPLOAD = Long.MAX_VALUE;

    private record Upload(int file, long version) {}

    /** What an edit and those before it hold. */
    private record Held(long row, long mask) {
        static Held by(@Nullable Edit newest) {
            long row = 0;
            long mask = 0;
            for (Edit edit = newest; edit != null && mask != KeyHistory.WHOLE_ROW; edit = edit.previous) {
                row = Row.with(edit.row, mask, row);
                mask |= edit.mask;
            }
            return new Held(row, mask);
        }
    }

    private final Dataset dataset;
    private final int table;
    private final Findings findings;
    private final EditedKeys edited = new EditedKeys();
    private final Set<Long> acknowledgedAhead = new HashSet<>();
    private volatile Upload[] uploads = {};

    /** Each version up to this one has been acknowledged. Versions rise by one, so no upload can hide among them. */
    private volatile long explained;

    private volatile long latest;
    private volatile long uploadOpenedAt = NO_UPLOAD;

    /** It is set before the threads that read it start. */
    private @Nullable Aging aging;

    private long agedAt;
    private int repeatedFiles;

    TableModel(Dataset dataset, int table, Findings findings) {
        this.dataset = dataset;
        this.table = table;
        this.findings = findings;
    }

    /** The highest version acknowledged. */
    long latest() {
        return latest;
    }

    synchronized int nextFile() {
        return dataset.fileOf(table, uploads.length - repeatedFiles);
    }

    /** The next upload sends the last one's file again. */
    synchronized void repeatFile() {
        repeatedFiles++;
    }

    synchronized int[] editedKeys() {
        return edited.stream().mapToInt(history -> history.key).toArray();
    }

    synchronized void uploadOpened() {
        uploadOpenedAt = latest;
    }

    synchronized void uploadCommitted(long base, long version) {
        if (base < uploadOpenedAt || version <= base || version <= explained || acknowledgedAhead.contains(version)) {
            violation("an upload opened at version %d got base %d and version %d"
                    .formatted(uploadOpenedAt, base, version));
        }
        Upload[] longer = Arrays.copyOf(uploads, uploads.length + 1);
        longer[uploads.length] = new Upload(nextFile(), version);
        uploads = longer;
        if (longer.length == 1) {
            explained = version;
        }
        uploadOpenedAt = NO_UPLOAD;
        acknowledge(version);
    }

    synchronized void agingCommitted(long version) {
        acknowledge(version);
    }

    /** All of these edits have been acknowledged, and no others made. Their keys are not known at earlier versions. */
    synchronized void agedBy(Aging edits) {
        aging = edits;
        agedAt = latest;
    }

    /** Call it before sending an edit. Returns false, and the edit must not be sent, if the key has one in flight. */
    synchronized boolean editSent(int key) {
        KeyHistory history = edited.get(key);
        if (history == null) {
            history = new KeyHistory(key, agedEdit(key));
            edited.add(history);
        }
        if (history.inFlightAfter != KeyHistory.NONE_IN_FLIGHT) {
            return false;
        }
        history.inFlightAfter = latest;
        return true;
    }

    /** Whether the key, which has an edit in flight, had a row when that was sent, as far as is known. */
    boolean seemsPresent(int key) {
        KeyHistory history = requireNonNull(edited.get(key));
        return rowAt(key, history.newest, history.inFlightAfter) >= 0;
    }

    /** {@code row} is {@link Row#ABSENT} for a delete; {@code mask} is {@link KeyHistory#WHOLE_ROW} but for a patch. */
    synchronized void editCommitted(int key, long row, long mask, long version, int second) {
        KeyHistory history = requireNonNull(edited.get(key));
        if (version <= history.inFlightAfter) {
            violation("an edit sent after version %d got version %d".formatted(history.inFlightAfter, version));
        }
        history.newest = new Edit(version, row, mask, second, false, history.newest);
        history.inFlightAfter = KeyHistory.NONE_IN_FLIGHT;
        acknowledge(version);
        if (--history.editsUntilTrim == 0) {
            trim(history, second);
        }
    }

    /** A patch of a row that {@link #seemsPresent} may find none, but only if an upload has just removed it. */
    synchronized void editRefused(int key, boolean rowNotFound) {
        KeyHistory history = requireNonNull(edited.get(key));
        if (rowNotFound && uploadOpenedAt == NO_UPLOAD && wasPresentThroughout(history)) {
            violation("a patch found no row %d at version %d".formatted(dataset.sku(key), latest));
        }
        history.inFlightAfter = KeyHistory.NONE_IN_FLIGHT;
    }

    /** A late refusal may be heard after one file has removed the row and the next has brought it back. */
    private boolean wasPresentThroughout(KeyHistory history) {
        return rowAt(history.key, history.newest, latest) >= 0
                && Arrays.stream(uploads)
                        .filter(upload -> upload.version() > history.inFlightAfter)
                        .allMatch(upload -> rowAt(history.key, history.newest, upload.version()) >= 0);
    }

    /** The key's edit in flight will get no outcome. So its row is unknown from then on, and it is not edited again. */
    synchronized void editAbandoned(int key) {
        requireNonNull(edited.get(key)).isAbandoned = true;
    }

    /**
     * Call it once all writes have ended. A version that nobody was told of is a write that was applied twice, unless an
     * abandoned edit was sent before it. Each of those explains one version at most.
     *
     * @param answered the highest version that a copy has answered with
     */
    synchronized void checkVersionsAreExplained(long answered) {
        PrimitiveIterator.OfLong abandonedAfter = edited.stream()
                .filter(history -> history.isAbandoned)
                .mapToLong(history -> history.inFlightAfter)
                .sorted()
                .iterator();
        for (long version = explained + 1; version <= Math.max(latest, answered); version++) {
            if (!acknowledgedAhead.contains(version)
                    && !(abandonedAfter.hasNext() && abandonedAfter.nextLong() < version)) {
                violation("no write has version %d, though one was acknowledged at %d and a copy answered with %d"
                        .formatted(version, latest, answered));
                return;
            }
        }
    }

    /** The key's row at a version that a copy has answered with, or {@link #UNDECIDED} or {@link #FORGOTTEN}. */
    long expected(int key, long version) {
        if (uploadOpenedAt != NO_UPLOAD && version > explained) {
            return UNDECIDED;
        }
        KeyHistory history = edited.get(key);
        if (history == null) {
            return rowAt(key, agedEdit(key), version);
        }
        if (version > history.inFlightAfter) {
            return history.isAbandoned ? FORGOTTEN : UNDECIDED;
        }
        return rowAt(key, history.newest, version);
    }

    /** Follows so many of the references that {@link #expected} will. The result means nothing. */
    long load(int key, int steps) {
        Upload[] all = uploads;
        return switch (steps) {
            case 0 -> explained;
            case 1 -> all.length + edited.loadSize();
            case 2 -> (all.length == 0 ? 0 : all[all.length - 1].file()) + edited.loadSlot(key);
            case 3 -> edited.loadHistory(key);
            default -> {
                KeyHistory history = edited.get(key);
                Edit edit = history == null ? null : history.newest;
                yield edit == null ? 0 : edit.version;
            }
        };
    }

    private @Nullable Edit agedEdit(int key) {
        return aging != null && aging.covers(key)
                ? new Edit(agedAt, aging.row(key), aging.mask(key), 0, true, null)
                : null;
    }

    private long rowAt(int key, @Nullable Edit from, long version) {
        Edit edit = from;
        while (edit != null && edit.version > version) {
            if (edit.summary) {
                return FORGOTTEN;
            }
            edit = edit.previous;
        }
        int upload = uploadAt(version);
        if (upload < 0) {
            return FORGOTTEN;
        }
        if (edit != null && edit.mask == KeyHistory.WHOLE_ROW) {
            return edit.row;
        }
        long under = dataset.fileRow(table, key, uploads[upload].file());
        if (edit == null) {
            return under;
        }
        Held held = Held.by(edit);
        if (held.mask() == KeyHistory.WHOLE_ROW) {
            return held.row();
        }
        // A patched row that this file drops stays whole, as the last file that had it left it.
        while (under == Row.ABSENT && upload > 0) {
            under = dataset.fileRow(table, key, uploads[--upload].file());
        }
        return Row.with(under, held.mask(), held.row());
    }

    private int uploadAt(long version) {
        Upload[] all = uploads;
        int upload = all.length - 1;
        while (upload >= 0 && all[upload].version() > version) {
            upload--;
        }
        return upload;
    }

    private void acknowledge(long version) {
        latest = Math.max(latest, version);
        if (version > explained + 1) {
            acknowledgedAhead.add(version);
        } else if (version == explained + 1) {
            long reached = version;
            while (!acknowledgedAhead.isEmpty() && acknowledgedAhead.remove(reached + 1)) {
                reached++;
            }
            explained = reached;
        }
    }

    /** Sums up the old edits in one. The next look comes when the list has doubled, so an edit costs constant time. */
    private void trim(KeyHistory history, int second) {
        Edit newer = requireNonNull(history.newest);
        int kept = 1;
        for (Edit edit = newer.previous; edit != null; newer = edit, edit = edit.previous, kept++) {
            if (second - edit.second > MEMORY_SECONDS) {
                Held held = Held.by(edit);
                newer.previous = new Edit(edit.version, held.row(), held.mask(), edit.second, true, null);
                break;
            }
        }
        history.editsUntilTrim = kept;
    }

    /** How many edits are remembered. */
    synchronized long size() {
        long size = 0;
        for (KeyHistory history : edited.stream().toList()) {
            for (Edit edit = history.newest; edit != null; edit = edit.previous) {
                size++;
            }
        }
        return size;
    }

    private void violation(String description) {
        findings.violation(() -> dataset.name(table) + ": " + description);
    }
}
