package almanac.engine.history;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Pointer;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.storage.Damage;
import almanac.engine.storage.Label;
import almanac.engine.task.Tasks;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Kept;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a table's versions. A version is retained while the horizon hasn't passed the commit that followed it. */
public final class History {
    /** A base is read, decoded, and written as JSON, where a byte may become six. */
    private static final int BASE_COPIES = 10;

    /** The first may have looked where its files were before a move, and the second may have raced its expiry. */
    private static final int READS_OF_A_LOST_VERSION = 3;

    /** A version that the cleaner leaves alone until this is closed. */
    public record Pinned(Table table, Claims.Held claim, Runnable cleanUp) implements AutoCloseable {
        @Override
        public void close() {
            cleanUp.run();
            claim.close();
        }
    }

    private final Node node;
    private final Rebuilder rebuilder;
    private final PagedVersions paged;

    public History(Node node) {
        this.node = node;
        this.rebuilder = new Rebuilder(node);
        this.paged = new PagedVersions(node.scheduler(), node.settings().cleaningMillis());
    }

    /** The cleaner may take files from under a reader that holds no pin. It never takes those of the current snapshot. */
    public static <T> T unlessExpired(Node node, TableName name, Supplier<T> read) {
        try {
            return node.damage().explaining(name, read);
        } catch (MissingObjectException e) {
            throw expired();
        }
    }

    /** As {@link #unlessExpired(Node, TableName, Supplier)}, for a read of any version's rows. */
    <T> T unlessExpired(TableName name, long version, Supplier<T> read) {
        return unlessExpired(node, name, () -> explaining(name, version, read));
    }

    /** Runs a read of a version, and throws {@code TABLE_DAMAGED} if it fails because the store has lost files of that. */
    public <T> T explaining(TableName name, long version, Supplier<T> read) {
        try {
            return read.get();
        } catch (RuntimeException e) {
            if (Damage.isLoss(e)) {
                checkStored(name, version, Damage.Check.LAST_BYTE, this::filesOfRows);
            }
            throw e;
        }
    }

    /** Reads what a version's last file has beyond the current one, and throws {@code TABLE_DAMAGED} if it can't. */
    public void checkFile(TableName name, long version) {
        Set<FileRef> current = Set.copyOf(node.table(name).base().file().files());
        checkStored(
                name,
                version,
                Damage.Check.WHOLE,
                table -> table.base().file().files().stream()
                        .filter(file -> !current.contains(file))
                        .toList());
    }

    /** Charges a request for the table's columns and list of files, before it reads them. */
    public void chargeBase(TableName name, Charge charge) {
        Pointer pointer = node.pointer(name).value();
        long[] bytes = {0};
        if (pointer != null) {
            // The request's own read meets and explains any failure.
            Tasks.attempt(
                    "size a base",
                    () -> bytes[0] =
                            node.snapshots().snapshot(pointer.snapshot()).base().length());
        }
        charge.awaitInTurn(BASE_COPIES * bytes[0]);
    }

    /** The latest committed state of a name that is or was a table. */
    public Table latest(TableName name) {
        node.catalog().sync();
        Table table = node.table(name);
        if (table.version() == 0) {
            throw node.notFound(name, table.version());
        }
        return table;
    }

    /** The latest committed state of a table that exists. */
    public Table existing(TableName name) {
        Table table = latest(name);
        if (!table.exists()) {
            throw node.notFound(name, table.version());
        }
        return table;
    }

    /** Reads the rows of a version, without a pin unless its runs must be rebuilt. {@code read} may be called twice. */
    public <T> T reading(TableName name, long version, Function<Table, T> read) {
        Table stored = at(name, version);
        if (!paged.has(name, stored)) {
            try {
                return read.apply(stored);
            } catch (RuntimeException e) {
                // A remnant stands in for a run, or the next read finds that the version has expired or is damaged.
                if (!Damage.isLoss(e)) {
                    throw e;
                }
            }
        }
        return unlessExpired(name, version, () -> paged.read(name, stored, () -> pin(name, version), read));
    }

    /**
     * A version whose rows can still be read, as far as the mirror knows. It may be that of a drop. Its runs of edits
     * may be gone: read those through {@link #reading} or {@link #pin}.
     */
    public Table at(TableName name, long version) {
        return whileRetained(
                name, () -> node.snapshots().withBase(node.snapshots().snapshot(locateRows(name, version))));
    }

    /** For a read that first checks whether its version is retained. One that still is after a barrier was owed all along. */
    private <T> T whileRetained(TableName name, Supplier<T> read) {
        for (int attempt = 0; attempt < READS_OF_A_LOST_VERSION; attempt++) {
            try {
                return node.damage().explaining(name, read);
            } catch (MissingObjectException _) {
                node.catalog().sync();
            }
        }
        throw ErrorCode.TABLE_DAMAGED.because(
                "The store has lost a part of the table's history, so that version can't be read or brought back. Choose another version.");
    }

    /**
     * The table as it is, and at the end of each earlier {@link Tenure} that lasted beyond a version, newest first. Null if the
     * history no longer has them all.
     */
    public @Nullable List<Table> tenuresAfter(Table current, long version) {
        List<Table> ends = new ArrayList<>(List.of(current));
        while (ends.getLast().lineage().tenure().version() > version + 1) {
            Table earlier =
                    recorded(ends.getLast(), ends.getLast().lineage().tenure().version() - 1);
            if (earlier == null) {
                return null;
            }
            ends.add(earlier);
        }
        return ends;
    }

    /** An earlier version, if its commit is still in the history, whether or not its rows are. */
    public @Nullable Table recorded(Table current, long version) {
        Snapshot earlier = find(current.snapshot(), version);
        return earlier == null ? null : node.snapshots().withBase(earlier);
    }

    /** The versions that can be read whatever the history has, newest first. */
    public List<Kept> kept(Table current) {
        return current.lineage().keptSince(undoExpiredBefore());
    }

    /** Those that are kept once a new file or a drop at that revision has ended the table's tenure. Throws while a forced
     * start has left it runs that a builder is yet to rebuild, since that builder visits only the last version. */
    public List<Kept> keptAfter(Table ended, long revision) {
        if (Hold.followsForcedStart(node.catalog())
                && ended.snapshot().edits().stream().anyMatch(run -> Remnant.find(node, run) != null)) {
            throw Damage.beingRebuilt();
        }
        return Stream.concat(
                        ended.exists() ? Stream.of(Kept.of(ended, revision)) : Stream.empty(), kept(ended).stream())
                .limit(node.settings().pastUploads())
                .toList();
    }

    /** Whether the upload that began the table's tenure can be undone whatever the history has. */
    public boolean keepsUndo(Table current) {
        Tenure tenure = current.lineage().tenure();
        return tenure.upload() != 0
                && tenure.version() >= current.snapshot().purgedThrough()
                && (tenure.created()
                        ? tenure.revision() >= undoExpiredBefore()
                        : keptAt(current, tenure.version() - 1) != null);
    }

    /** Whether the history may still have the rows from before the table's tenure, with edits. What can't be read now may be later. */
    public boolean mayHaveEditsBeforeTenure(Table current) {
        long version = current.lineage().tenure().version() - 1;
        if (version < Math.max(1, current.base().oldestVersion())) {
            return false;
        }
        try {
            Snapshot before = find(current.snapshot(), version);
            return before != null && !before.edits().isEmpty();
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            return true;
        }
    }

    /** The upload that brought the table's file, or 0. For a file of release 0.2.0 only the history knows. */
    public long firstSending(Table current) {
        Tenure tenure = current.lineage().tenure();
        try {
            Snapshot began = tenure.upload() == 0 ? find(current.snapshot(), tenure.version()) : null;
            return began == null ? tenure.upload() : began.commit().upload();
        } catch (MissingObjectException _) {
            return 0;
        }
    }

    /** The tenure of a file from before tenures were stored. Null for any other, or if the history no longer has its undo. */
    public @Nullable Tenure recordedTenure(Table current) {
        Tenure tenure = current.lineage().tenure();
        long version = tenure.version();
        if (!current.mayHaveUnlistedUpload() || version < current.snapshot().purgedThrough()) {
            return null;
        }
        try {
            Snapshot began = find(current.snapshot(), version);
            Table before = began == null || version == 1 ? null : recorded(current, version - 1);
            boolean created = version == 1 || (before != null && !before.exists());
            if (began == null
                    || began.commit().upload() == 0
                    || (!created && (before == null || version <= current.base().oldestVersion()))) {
                return null;
            }
            Commit commit = began.commit();
            return new Tenure(
                    version,
                    commit.upload(),
                    commit.revision(),
                    commit.wallMillis(),
                    created,
                    tenure.merges(),
                    tenure.endedThrough());
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            return null;
        }
    }

    /** Pins a version of a table that existed then. Whoever commits its edits again copies them. */
    public Pinned pin(TableName name, long version) {
        Claims.Source source = Claims.Source.of(node.pointer(name));
        FileRef stored = whileRetained(name, () -> {
            FileRef located = locateRows(name, version);
            node.snapshots().withBase(node.snapshots().snapshot(located));
            return located;
        });
        Claims.Held claim = node.claims().open(stored, source);
        try {
            // Still retained with the pin in place, so any cleaner either saw it retained or sees the pin.
            return unlessExpired(node, name, () -> {
                Table table = node.snapshots().withBase(node.snapshots().snapshot(stored));
                locateRows(name, version);
                if (!table.exists()) {
                    throw node.notFound(name, table.version());
                }
                Table current = node.table(name);
                // The table has named a kept version's runs all along, and the runs that they went into may be gone.
                Table secured = keptAt(current, version) != null
                        ? table
                        : rebuilder.secure(
                                table,
                                current,
                                new ObjectWriter(node, claim.id(), 0).labelled(new Label(name, claim.id())));
                return new Pinned(secured, claim, () -> rebuilder.discard(secured, claim.id()));
            });
        } catch (RuntimeException e) {
            claim.close();
            throw e;
        }
    }

    /** The oldest version whose rows can still be read. */
    public long oldestVersion(Table current) {
        return oldest(current, current.base().oldestVersion());
    }

    /** Whether an earlier version of the table is still there to be read or restored. */
    public boolean hasRowsOf(Table current, long version) {
        return keptAt(current, version) != null || version >= oldestVersion(current);
    }

    /** The oldest version whose commit is in the history, whether or not its rows are. */
    public long oldestCommit(Table current) {
        return oldest(current, 0);
    }

    private long oldest(Table current, long floor) {
        Snapshot snapshot = current.snapshot();
        if (node.catalog().hasSynced() && expiredBefore() == 0) {
            return Math.clamp(floor, Math.min(1, current.version()), current.version());
        }
        while (true) {
            Snapshot.Link farthest = null;
            for (Snapshot.Link link : snapshot.links()) {
                farthest = isRetained(link) && link.version() >= floor ? link : farthest;
            }
            if (farthest == null) {
                return snapshot.version();
            }
            try {
                snapshot = node.snapshots().snapshot(farthest.snapshot());
            } catch (MissingObjectException e) {
                // The cleaner is ahead of this node's mirror. The nearer links may still lead far back.
                floor = farthest.version() + 1;
            }
        }
    }

    /** The snapshot of a version, if its commit is still in the history, whether or not its rows are. */
    @Nullable
    Snapshot find(Snapshot from, long version) {
        if (from.version() == version) {
            return from;
        }
        FileRef stored = walk(from, version);
        return stored == null ? null : node.snapshots().snapshot(stored);
    }

    /** The commit before that one, if it is still in the history. After a forced start its version is far lower. */
    @Nullable
    Snapshot before(Snapshot later) {
        return later.links().isEmpty()
                ? null
                : find(later, later.links().getFirst().version());
    }

    /** Whether the files of a commit's change are still there. */
    boolean keepsChangeOf(Commit commit) {
        return commit.revision() >= expiredBefore();
    }

    static AlmanacException expired() {
        return ErrorCode.VERSION_EXPIRED.because(
                "That version is no longer in the history. The table's oldest_version says how far back it goes.");
    }

    /** What a retained version names before and after a failed read was owed throughout. */
    private void checkStored(TableName name, long version, Damage.Check check, Function<Table, List<FileRef>> files) {
        Set<FileRef> lost = node.damage().lostAmong(files.apply(at(name, version)), check);
        if (lost.isEmpty()) {
            return;
        }
        node.catalog().sync();
        if (!Collections.disjoint(lost, files.apply(at(name, version)))) {
            throw ErrorCode.TABLE_DAMAGED.because("The store has lost files of version " + version
                    + ", so that can't be read or brought back. Choose another version, or upload its file again.");
        }
    }

    /** Without the runs that remnants stand in for. */
    private List<FileRef> filesOfRows(Table table) {
        List<FileRef> files = table.base().files();
        table.snapshot().edits().stream()
                .filter(run -> Remnant.find(node, run) == null)
                .forEach(run -> files.addAll(run.files()));
        return files;
    }

    private FileRef locateRows(TableName name, long version) {
        Pointer pointer = node.pointer(name).value();
        if (pointer == null || pointer.version() == 0) {
            throw node.notFound(name, 0);
        }
        if (version < 1 || version > pointer.version()) {
            throw ErrorCode.VERSION_NOT_FOUND.because("The table's versions go from 1 to " + pointer.version() + ".");
        }
        Table current = node.snapshots().at(pointer);
        FileRef kept = keptAt(current, version);
        if (kept != null) {
            return kept;
        }
        FileRef stored = version == pointer.version() ? pointer.snapshot() : walk(current.snapshot(), version);
        if (stored == null || version < current.base().oldestVersion()) {
            throw expired();
        }
        return stored;
    }

    private @Nullable FileRef keptAt(Table current, long version) {
        return kept(current).stream()
                .filter(each -> each.version() == version)
                .map(Kept::snapshot)
                .findAny()
                .orElse(null);
    }

    private long undoExpiredBefore() {
        return Horizon.of(node.catalog()).undo().expiredBefore();
    }

    /** Follows the longest link that doesn't overshoot, again and again. */
    private @Nullable FileRef walk(Snapshot from, long version) {
        Snapshot snapshot = from;
        while (true) {
            Snapshot.Link best = null;
            for (Snapshot.Link link : snapshot.links()) {
                best = link.version() >= version ? link : best;
            }
            if (best == null || !isRetained(best)) {
                return null;
            }
            if (best.version() == version) {
                return best.snapshot();
            }
            snapshot = node.snapshots().snapshot(best.snapshot());
        }
    }

    private boolean isRetained(Snapshot.Link link) {
        return link.endRevision() >= expiredBefore();
    }

    private long expiredBefore() {
        return Horizon.of(node.catalog()).history().expiredBefore();
    }
}
