package almanac.engine.commit;

import almanac.engine.admit.Leases;
import almanac.engine.catalog.Deadlines;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import almanac.engine.storage.PackShares;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Leftovers;
import almanac.engine.tenant.TenantId;
import almanac.engine.tenant.Token;
import almanac.format.bytes.Address;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt at a table's next snapshot, with the outcomes and the other records that go into the same swap. */
final class Draft implements AutoCloseable {
    private final Node node;
    private final TableName name;
    private final TableWriter.Committed before;
    private final KeyHash hash;
    private final long revision;
    private final Versioned<Recovered> recovered;
    private final Map<Key, Remembered> known = new HashMap<>();
    private final Map<Key, Remembered> added = new TreeMap<>();
    private final Set<String> authorized = new HashSet<>();
    private final Transaction transaction = new Transaction();
    private final Leases outputs;
    private final Lane lane;
    private Leases.@Nullable Lease room;
    private @Nullable Long requiredTenantId;
    private Table table;
    private Deadlines deadlines;
    private boolean changed;
    private long unusedBytes;

    Draft(Node node, TableName name, TableWriter.Committed before, long lastSwapRevision, Leases outputs, Lane lane) {
        this.lane = lane;
        this.outputs = outputs;
        this.node = node;
        this.name = name;
        this.before = before;
        this.table = before.table();
        Pointer pointer = before.pointer().value();
        this.deadlines = pointer == null ? Deadlines.NONE : pointer.deadlines();
        this.hash = table.hash();
        this.recovered = node.catalog().read(Recovered.FAMILY, "");
        this.revision = Math.max(Math.max(node.catalog().revision(), lastSwapRevision), generation());
    }

    TableName name() {
        return name;
    }

    Table table() {
        return table;
    }

    /** For reads that may be many or large. */
    Lane lane() {
        return lane;
    }

    KeyHash hash() {
        return hash;
    }

    long generation() {
        return before.pointer().generation();
    }

    /** A revision that the store has reached, and so one below this draft's swap. */
    long revision() {
        return revision;
    }

    /** Marks the table's {@link PackShares} of packs. */
    long tag() {
        return PackShares.tagOf(name.toString(), table.snapshot().seed());
    }

    /** As it was. */
    Table before() {
        return before.table();
    }

    Deadlines deadlines() {
        return deadlines;
    }

    Transaction transaction() {
        return transaction;
    }

    /** Waits until the draft may gain so many bytes of files that no request has paid for. They count until its close. */
    void awaitRoom(long bytes) {
        close();
        room = outputs.ask(name.tenant(), bytes, /* isPrompt= */ false);
        if (!room.granted().isDone()) {
            node.await(room.granted());
        }
    }

    @Override
    public void close() {
        if (room != null) {
            room.close();
        }
    }

    boolean hasChanges() {
        return changed || !added.isEmpty() || !transaction.isEmpty();
    }

    Key keyOf(Request request) {
        return Key.of(hash, request.key());
    }

    /** Reads the saved outcomes of these keys, for {@link #outcome}. */
    void readOutcomes(List<Key> keys) {
        know(node.layers().find(Run.layers(table.snapshot().outcomes()), keys, Lane.PROMPT));
    }

    /** The same, for those that the caller has found. */
    void know(Map<Key, Value> outcomes) {
        outcomes.forEach((key, value) -> known.putIfAbsent(key, Remembered.decode(value)));
    }

    @Nullable
    Remembered outcome(Key key) {
        return known.get(key);
    }

    void remember(Key key, Remembered outcome) {
        known.put(key, outcome);
        added.put(key, outcome);
    }

    /** The request's earlier outcome if it has one. Otherwise decides it, and remembers that, be it a refusal. */
    Outcome once(Request request, Supplier<Outcome> decide) {
        Key key = keyOf(request);
        Remembered earlier = known.get(key);
        if (earlier != null && earlier.isFinal()) {
            return earlier.replayFor(request);
        }
        Outcome outcome;
        try {
            authorize(request.credential());
            requireTenantOf(request);
            outcome = decide.get();
        } catch (AlmanacException e) {
            if (!e.code().isRefusal()) {
                throw e;
            }
            if (e.code() == ErrorCode.UNAUTHORIZED
                    || e.code() == ErrorCode.FORBIDDEN
                    || e.code() == ErrorCode.TENANT_CHANGED) {
                return turnAway(e);
            }
            outcome = new Outcome.Refused(e.problem());
        }
        remember(key, new Remembered(request, outcome));
        return outcome;
    }

    /** A refusal that leaves the key free for another writer. The swap still proves that no earlier try has landed. */
    Outcome turnAway(AlmanacException refusal) {
        changed = true;
        return new Outcome.Refused(refusal.problem());
    }

    /** As {@link #once}, for a request that is not in a batch, and whose outcome has not been read. */
    Outcome onceAlone(Request request, Supplier<Outcome> decide) {
        readOutcomes(List.of(keyOf(request)));
        return once(request, decide);
    }

    /** Throws if the writer's token is revoked. Otherwise the swap fails if it is by then, whatever the mirror says. */
    void authorize(String credential) {
        if (!authorized.contains(credential)) {
            transaction.require(Token.unrevoked(node, credential));
            authorized.add(credential);
        }
    }

    /** As {@link #authorize}, for a request that was first sent to another life of the tenant. */
    void requireTenantOf(Request request) {
        Long id = request.tenantId();
        if (id != null && !id.equals(requiredTenantId)) {
            TenantId.require(node.catalog(), name.tenant(), id, transaction);
            requiredTenantId = id;
        }
    }

    /** Makes the swap depend on records. False if one has changed already. */
    boolean guard(List<PointerStore.Condition> guards) {
        guards.forEach(guard -> node.catalog().awaitRevision(guard.generation()));
        if (!guards.stream().allMatch(node.catalog()::holds)) {
            return false;
        }
        guards.forEach(transaction::require);
        return true;
    }

    /** Makes the next version from edits. */
    void edit(List<String> tokens, Run change) {
        edit(new Commit(Commit.Kind.EDIT, revision, node.scheduler().wallMillis(), tokens, 0, 0, change));
    }

    /** The same, for the clears of edits that have expired. */
    void expire(Run change) {
        edit(new Commit(Commit.Kind.EXPIRY, revision, node.scheduler().wallMillis(), List.of(), 0, 0, change));
    }

    /** The same, for the edits that an upload's file asks for. */
    void edit(Request request, long upload, FileChanges changes, Run change) {
        long now = node.scheduler().wallMillis();
        edit(new Commit(
                Commit.Kind.EDIT,
                revision,
                now,
                List.of(request.token()),
                upload,
                0,
                changes,
                change,
                request.actor(),
                null));
    }

    private void edit(Commit commit) {
        set(new Table(table.snapshot().edit(stored(), commit), table.base()));
    }

    /** Makes the next version from an empty base. Without a request, the cluster itself does that. */
    void replace(Commit.Kind kind, @Nullable Request request, Base base) {
        replace(kind, request, null, 0, 0, null, null, base, List.of());
    }

    /**
     * The same for an upload, whose reply counts so many rows.
     *
     * @param approver the credential that approved its review. The history names it after the sender
     */
    void replace(
            Commit.Kind kind,
            @Nullable Request request,
            @Nullable String approver,
            long upload,
            long rows,
            @Nullable FileChanges changes,
            Commit.@Nullable Details details,
            Base base,
            List<Run> edits) {
        long now = node.scheduler().wallMillis();
        String sender = request == null ? Grant.ADMIN.token() : request.token();
        Commit commit = new Commit(
                kind,
                revision,
                now,
                Stream.of(sender, approver == null ? sender : Grant.tokenOf(approver))
                        .distinct()
                        .toList(),
                upload,
                rows,
                changes,
                Commit.NO_CHANGE,
                request == null ? "" : request.actor(),
                details);
        Snapshot next = table.snapshot().replace(stored(), commit, base.encode(), edits);
        set(new Table(next.numbered(base.version()), base));
    }

    /** The version of the next base. A name's first lies above all that a lost cluster may have given it. */
    long nextVersion() {
        if (table.version() > 0) {
            return table.version() + 1;
        }
        return recovered.value() == null ? 1 : recovered.get().version() + 1;
    }

    /** Whether the table's next versions may have been given out before a forced start. It then takes no write but {@link #jump}. */
    boolean mustJump() {
        return recovered.value() != null && recovered.get().isDueFor(table);
    }

    /** Changes no row, and leaves a gap in the history. */
    void jump() {
        Base base = table.base().jump(recovered.get().version());
        replace(
                Commit.Kind.RECOVER,
                null,
                null,
                0,
                0,
                null,
                null,
                base,
                table.snapshot().edits());
    }

    Base nextBase(Base.Content content) {
        return table.base()
                .replace(nextVersion(), revision, content, node.settings().pastUploads());
    }

    void changeDeadlines(UnaryOperator<Deadlines> change) {
        Deadlines next = change.apply(deadlines);
        changed |= !next.equals(deadlines);
        deadlines = next;
    }

    void set(Table next) {
        table = next;
        changed = true;
    }

    /** Merges the newest of the runs that are already saved, if they are due and small. */
    void mergeSmallRuns(Merges merges) {
        long expiredBefore = Horizon.of(node.catalog()).outcomesExpiredBefore(table.version());
        Snapshot saved = before.table().snapshot();
        mergeSmall(merges.dueInline(saved.edits()), 0);
        mergeSmall(merges.dueInline(saved.outcomes()), expiredBefore);
    }

    /** Ends the draft. */
    Share toShare() {
        // The mirror may not have shown a recovery or a forced start yet.
        transaction.require(recovered.unchanged());
        return new Share(this, added, Horizon.of(node.catalog()), leftoverBytes(), lingeringBytes());
    }

    /** For runs that an upload has saved, and that no version will name. */
    void leaveBehind(long bytes) {
        unusedBytes += bytes;
    }

    /** What this commit adds to the table's {@link Leftovers}. */
    private long leftoverBytes() {
        // An upload's end is remembered under its id, and perhaps under its key too.
        Map<Long, Long> reports = new HashMap<>();
        long bytes = unusedBytes;
        for (Remembered remembered : added.values()) {
            if (remembered.outcome() instanceof Outcome.Ended end) {
                reports.merge(end.upload(), end.reportBytes(), Math::max);
                bytes += end.result() != null && end.result().preview() != null ? Leftovers.OUTCOME_BYTES : 0;
            }
        }
        for (long report : reports.values()) {
            bytes += report;
        }
        if (table.snapshot().base().address() instanceof Address.Inline) {
            bytes += Leftovers.displaced(before().base(), table.base());
        }
        return bytes == 0 || Level.of(node.catalog()) < Leftovers.LEVEL ? 0 : bytes;
    }

    private long lingeringBytes() {
        return table.snapshot().base().address() instanceof Address.Inline
                        && Level.of(node.catalog()) >= Leftovers.LEVEL
                ? Leftovers.lingering(before().base(), table.base())
                : 0;
    }

    /** {@code claim} is that of the pack which has its files. */
    PointerStore.Swap swapTo(Pointer pointer, PointerStore.Condition claim) {
        if (before.isInFlight()) {
            transaction.replaceValue(before.pointer(), pointer);
        } else {
            transaction.replace(before.pointer(), pointer);
        }
        return transaction.require(claim).toSwap();
    }

    private void mergeSmall(List<Run> inputs, long dropBefore) {
        if (inputs.isEmpty()) {
            return;
        }
        MergeCursor cursor = node.layers().open(Run.layers(inputs), hash, Slice.ALL, Lane.PROMPT);
        Run output =
                new RunBuffer().addAll(cursor, at -> at.version() >= dropBefore).toRun();
        table = new Table(table.snapshot().compact(inputs, output, 0), table.base());
        inputs.forEach(run -> run.files().forEach(node.files()::forget));
    }

    /** Where the last snapshot is. */
    @Nullable
    FileRef stored() {
        Pointer pointer = before.pointer().value();
        return pointer == null ? null : pointer.snapshot();
    }
}
