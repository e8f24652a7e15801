package almanac.engine.commit;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Writes;
import almanac.engine.storage.Damage;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LayerReader;
import almanac.engine.storage.Portions;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a table's edits need before they join its queue. The table's drafts come one after another, so a read in a draft would
 * hold up all its other edits. Here a patch whose row is slow to come delays or fails only itself. Tasks only.
 *
 * <p>A wide row that doesn't come in time fails its write, whose sender then tries the other committers. If the write comes back, none
 * of them was quicker, and the row is read in the bulk lane.
 */
final class EarlyReads {
    /** A write is read for so often. A table whose file changes still faster would otherwise starve it. */
    private static final int MOST_READS = 3;

    private static final int MOST_SLOW_WRITES = 16;

    /** A longer filter is read page by page, as edits need it. This one has about a megabyte. */
    private static final int MOST_FILTERED_ROWS = 500_000;

    /**
     * @param rows null while they are read again, if that brought none, and once they are dropped
     * @param dropped ends the write's part in their charge
     */
    private record Kept(@Nullable RowsRead rows, int reads, CompletableFuture<Void> dropped) {}

    private final Node node;
    private final Budget budget;
    private final TableName name;
    private final Supplier<Table> committed;
    private final Supplier<@Nullable Table> likely;
    private final Consumer<List<Waiting>> onRead;
    private final EarlyOutcomes outcomes;
    /** By the outcome of each write that has yet to end. */
    private final IdentityHashMap<CompletableFuture<Outcome>, Kept> kept = new IdentityHashMap<>(1);
    /** The outcome of the last try of writes whose rows were slow, by their first idempotency key. */
    private final Map<ByteBuffer, CompletableFuture<Outcome>> slow = new LinkedHashMap<>();

    private List<Waiting> gathered = new ArrayList<>();
    private int tasks;

    /**
     * @param committed the newest version that is known to be committed. It may wait
     * @param likely that on which the next draft will most likely be made, if any was read yet
     * @param onRead gets the writes back that haven't failed
     */
    EarlyReads(
            Node node,
            Budget budget,
            TableName name,
            Supplier<Table> committed,
            Supplier<@Nullable Table> likely,
            Consumer<List<Waiting>> onRead) {
        this.node = node;
        this.budget = budget;
        this.name = name;
        this.committed = committed;
        this.likely = likely;
        this.onRead = onRead;
        this.outcomes = new EarlyOutcomes(node);
    }

    /** Returns whether it takes the write. Only for a busy table is it worth reading anything but rows. */
    boolean offer(Waiting waiting, boolean isBusy) {
        Table table = likely.get();
        Operation operation = waiting.write().operation();
        if (isBusy
                && table != null
                && operation instanceof Operation.Compact compact
                && !compact.inputs().isEmpty()) {
            start(() -> {
                Tasks.attempt("read ahead", () -> readFor(compact, table.snapshot()));
                onRead.accept(List.of(waiting));
            });
            return true;
        }
        boolean takes = false;
        for (Operation.EditRows rows : operation.rowEdits()) {
            takes |= isBusy && table != null && !outcomes.isNewToLargeRuns(table, rows.request());
            for (Edit edit : rows.edits()) {
                takes = takes || RowEdits.mayRead(node, name, table, edit);
            }
        }
        if (takes) {
            begin(waiting);
        }
        return takes;
    }

    /** Takes out of a batch the writes that were read for before its table got another file, and reads for them again. */
    void takeBackOutdated(List<Waiting> batch, Table table) {
        if (!kept.isEmpty()) {
            batch.removeIf(waiting -> {
                Kept own = kept.get(waiting.outcome());
                if (own == null
                        || own.rows() == null
                        || own.reads() == MOST_READS
                        || own.rows().holdsFor(table.snapshot())) {
                    return false;
                }
                drop(waiting, own, own.reads() + 1);
                begin(waiting);
                return true;
            });
        }
    }

    /** Null unless rows were read for the write that hold for this table. */
    @Nullable
    RowsRead rowsFor(Waiting waiting, Table table) {
        Kept own = kept.get(waiting.outcome());
        return own != null && own.rows() != null && own.rows().holdsFor(table.snapshot()) ? own.rows() : null;
    }

    /** Lets go of the rows that were read for the write, if any. A draft that needs them reads them itself. */
    void drop(Waiting waiting) {
        Kept own = kept.get(waiting.outcome());
        if (own != null) {
            drop(waiting, own, own.reads());
        }
    }

    private void drop(Waiting waiting, Kept own, int reads) {
        kept.put(waiting.outcome(), new Kept(null, reads, own.dropped()));
        own.dropped().complete(null);
    }

    Map<Key, Value> outcomes(Table table, Collection<Key> keys) {
        return outcomes.find(table, keys);
    }

    boolean isIdle() {
        return tasks == 0;
    }

    boolean knowsSlowWrites() {
        return !slow.isEmpty();
    }

    /** For when no edit waits. */
    void forget() {
        outcomes.forget();
    }

    /** Light writes that come at once share their reads. */
    private void begin(Waiting waiting) {
        if (waiting.isCostly()
                || !waiting.isPrompt()
                || isSlow(waiting)
                || node.fileRows().mayBeUnopened(name)) {
            start(() -> readAlone(waiting));
            return;
        }
        gathered.add(waiting);
        if (gathered.size() == 1) {
            start(this::readGathered);
        }
    }

    private boolean isSlow(Waiting waiting) {
        return !slow.isEmpty() && slow.containsKey(identityOf(waiting));
    }

    private static ByteBuffer identityOf(Waiting waiting) {
        return ByteBuffer.wrap(
                waiting.write().operation().rowEdits().getFirst().request().key());
    }

    /** The writer hears of each task's end, since it may be idle then. */
    private void start(Runnable task) {
        tasks++;
        node.scheduler().start("read ahead", () -> {
            try {
                task.run();
            } finally {
                if (--tasks == 0) {
                    onRead.accept(List.of());
                }
            }
        });
    }

    /** Its draft needs its claim in the mirror, and the drafts after it need the new run's filters. */
    private void readFor(Operation.Compact compact, Snapshot snapshot) {
        compact.guards().forEach(guard -> node.catalog().awaitRevision(guard.generation()));
        Run run = compact.output();
        Run input = compact.inputs().getFirst();
        if ((snapshot.outcomes().contains(input) || snapshot.edits().contains(input))
                && run.inserts().rows() + run.deletes().rows() <= MOST_FILTERED_ROWS) {
            node.layers().cacheFilters(Run.layers(List.of(run)), Lane.PROMPT);
        }
    }

    private void readGathered() {
        List<Waiting> writes = gathered;
        gathered = new ArrayList<>();
        if (writes.size() == 1) {
            readAlone(writes.getFirst());
            return;
        }
        try (Charge charge = budget.openForCommit(name.tenant(), 0)) {
            read(committed.get(), writes, Lane.PROMPT, charge);
        } catch (RuntimeException | Error _) {
            writes.forEach(waiting -> start(() -> readAlone(waiting)));
            return;
        }
        onRead.accept(writes);
    }

    private void readAlone(Waiting waiting) {
        Lane lane = waiting.lane();
        try (Charge charge = budget.openForCommit(name.tenant(), waiting.chargedBytes())) {
            ByteBuffer key = identityOf(waiting);
            CompletableFuture<Outcome> earlier = slow.get(key);
            if (earlier != null && waiting.isPrompt()) {
                awaitEarlierTry(earlier);
                lane = Lane.BULK;
                noteSlow(key, waiting);
            }
            try {
                read(committed.get(), List.of(waiting), lane, charge);
            } catch (AlmanacException e) {
                if (e.code() == ErrorCode.UNAVAILABLE && (waiting.isCostly() || charge.bytes() > 0)) {
                    noteSlow(key, waiting);
                }
                throw e;
            }
            slow.remove(key);
        } catch (RuntimeException | Error e) {
            // The table's writer explains a loss, or finds a newer version that doesn't need those files.
            if (!Damage.isLoss(e)) {
                waiting.outcome().completeExceptionally(e);
                return;
            }
        }
        onRead.accept(List.of(
                lane == Lane.BULK
                        ? waiting.inBulk(node.nowMillis())
                        : waiting.isCostly() ? waiting.since(node.nowMillis()) : waiting));
    }

    /** Two reads of one row would only share the store's little speed. */
    private void awaitEarlierTry(CompletableFuture<Outcome> earlier) {
        if (!node.scheduler().awaitDone(earlier, Writes.DEADLINE_MILLIS)) {
            throw ErrorCode.UNAVAILABLE.because(
                    "The write's row is still being read. Retry it with the same Idempotency-Key.");
        }
    }

    private void noteSlow(ByteBuffer key, Waiting waiting) {
        slow.put(key, waiting.outcome());
        if (slow.size() > MOST_SLOW_WRITES) {
            slow.remove(slow.keySet().iterator().next());
        }
    }

    /** A retry learns its outcome without waiting for rows. Light writes have those read meanwhile, which saves a round trip. */
    private void read(Table table, List<Waiting> writes, Lane lane, Charge charge) {
        Map<Key, Boolean> wanted = new LinkedHashMap<>();
        for (Waiting waiting : writes) {
            for (Operation.EditRows rows : waiting.write().operation().rowEdits()) {
                RowEdits.addWanted(node, name, table, rows.edits(), wanted);
            }
        }
        boolean isAlone = writes.size() == 1;
        Supplier<RowsRead> read = () -> readRows(table, wanted, lane, charge, isAlone);
        CompletableFuture<RowsRead> meanwhile =
                wanted.isEmpty() || writes.getFirst().isCostly() || lane == Lane.BULK
                        ? null
                        : node.scheduler().spawn(read);
        List<Key> keys = keysOf(table, writes);
        Set<Key> decided = outcomes.read(table, keys);
        if (!wanted.isEmpty() && !decided.containsAll(keys)) {
            keep(meanwhile == null ? read.get() : node.await(meanwhile), writes, charge);
        }
    }

    private static List<Key> keysOf(Table table, List<Waiting> writes) {
        List<Key> keys = new ArrayList<>(writes.size());
        for (Waiting waiting : writes) {
            for (Operation.EditRows rows : waiting.write().operation().rowEdits()) {
                keys.add(Key.of(table.hash(), rows.request().key()));
            }
        }
        return keys;
    }

    /** Of a batch whose rows outgrow one portion, the draft reads the rest. */
    private RowsRead readRows(Table table, Map<Key, Boolean> wanted, Lane lane, Charge charge, boolean isAlone) {
        return new Portions(node.layers(), charge)
                .next(wanted.size(), (layers, count) -> {
                    if (count == wanted.size()) {
                        return readRows(layers, table, wanted, lane);
                    }
                    if (!isAlone) {
                        throw charge.refusal();
                    }
                    Map<Key, Boolean> first = new HashMap<>();
                    wanted.entrySet().stream().limit(count).forEach(key -> first.put(key.getKey(), key.getValue()));
                    return readRows(layers, table, first, lane);
                })
                .rows();
    }

    private RowsRead readRows(LayerReader layers, Table table, Map<Key, Boolean> wanted, Lane lane) {
        List<Key> filed = new ArrayList<>(wanted.size());
        wanted.forEach((key, withFileRow) -> {
            if (withFileRow) {
                filed.add(key);
            }
        });
        CompletableFuture<Optional<Map<Key, byte[]>>> fileRows = filed.isEmpty()
                ? CompletableFuture.completedFuture(Optional.of(Map.of()))
                : node.scheduler().spawn(() -> Optional.ofNullable(readFileRows(layers, table, filed, lane)));
        Map<Key, Value> entries = layers.find(Run.layers(table.snapshot().edits()), wanted.keySet(), lane);
        return node.await(fileRows)
                .map(rows -> new RowsRead(table.snapshot(), wanted, entries, rows))
                .orElseGet(() -> new RowsRead(table.snapshot(), Map.of(), Map.of(), Map.of()));
    }

    /** Null if the copies have let go of the file because it is being replaced. No builder must fetch all of it for that. */
    private @Nullable Map<Key, byte[]> readFileRows(LayerReader layers, Table table, List<Key> keys, Lane lane) {
        FileRows.Source source = FileRows.Source.of(name, table);
        if (!node.fileRows().mayBeUnopened(name)) {
            try {
                return node.fileRows().find(layers, source.ofHolders(), keys, lane);
            } catch (AlmanacException e) {
                Table next = likely.get();
                if (next != null
                        && !next.snapshot().base().equals(table.snapshot().base())) {
                    return null;
                }
                if (e.code() != ErrorCode.UNAVAILABLE || !source.file().hasRowFiles()) {
                    throw e;
                }
            }
        }
        // In the bulk lane it would wait for as long as a builder takes to open the file.
        return node.fileRows().find(layers, source, keys, Lane.PROMPT);
    }

    /** The rows stay charged until the last of their writes has ended, or dropped them. */
    private void keep(RowsRead rows, List<Waiting> writes, Charge charge) {
        CompletableFuture<?>[] ends = new CompletableFuture<?>[writes.size()];
        for (int index = 0; index < ends.length; index++) {
            CompletableFuture<Outcome> outcome = writes.get(index).outcome();
            Kept former = kept.get(outcome);
            CompletableFuture<Void> dropped = new CompletableFuture<>();
            kept.put(outcome, new Kept(rows, former == null ? 1 : former.reads(), dropped));
            ends[index] = dropped;
            outcome.whenComplete((_, _) -> {
                kept.remove(outcome);
                dropped.complete(null);
            });
        }
        charge.force(rows.bytes() - charge.bytes());
        charge.keepUntil(CompletableFuture.allOf(ends));
    }
}
