package almanac.engine.commit;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Operation;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LayerReader;
import almanac.engine.storage.Portions;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a busy table's edits need from its large files while earlier edits commit. A table's drafts come one after
 * another, so otherwise each would hold up the next for two round trips to the store. Files never change: what was
 * found in them holds for any later snapshot that still has them. Tasks only.
 */
final class EarlyReads {
    private static final int READS_AT_ONCE = 3;
    /** What is kept for an edit stays within what its write was charged. */
    private static final int KEPT_BYTES = 1000;
    /** More than this can only be left over from edits that failed. */
    private static final int MOST_KEPT = 20_000;

    /** A longer filter is read page by page, as edits need it. This one has about a megabyte. */
    private static final int MOST_FILTERED_ROWS = 500_000;

    /** A key's value in the oldest runs of a list. */
    private record InRuns(List<Run> runs, @Nullable Value value) {}

    /** The large ones among a snapshot's runs of outcomes, which each edit until the next commit is tried against. */
    private record LargeOutcomes(Snapshot of, List<Layer> layers, InRuns absence) {}

    private record InFile(FileRef base, byte @Nullable [] row) {}

    private final Node node;
    private final Budget budget;
    private final TableName name;
    private final Supplier<Table> latest;
    private final Consumer<List<Waiting>> onRead;
    private final Map<Key, InRuns> outcomes = new HashMap<>();
    private final Map<Key, InRuns> entries = new HashMap<>();
    private final Map<Key, InFile> fileRows = new HashMap<>();
    private List<Waiting> gathered = new ArrayList<>();
    private @Nullable LargeOutcomes largeOutcomes;
    private int reads;
    private int merges;

    /** {@code onRead} gets the writes back, whether or not their reads succeeded. */
    EarlyReads(Node node, Budget budget, TableName name, Supplier<Table> latest, Consumer<List<Waiting>> onRead) {
        this.latest = latest;
        this.node = node;
        this.budget = budget;
        this.name = name;
        this.onRead = onRead;
    }

    /** Returns whether it takes the write. It doesn't if there is nothing to read. */
    boolean offer(Waiting waiting) {
        if (waiting.write().operation() instanceof Operation.Compact compact) {
            merges++;
            node.scheduler().start("read ahead", () -> {
                Tasks.attempt("read ahead", () -> readFor(compact));
                merges--;
                onRead.accept(List.of(waiting));
            });
            return true;
        }
        Table table = latest.get();
        if (!(waiting.write().operation() instanceof Operation.EditRows rows)
                || rows.edits().size() > 1
                || !table.exists()
                || (!RowEdits.readsEntry(table, rows.edits().getFirst()) && isNewToLargeRuns(table, rows.request()))) {
            return false;
        }
        gathered.add(waiting);
        if (gathered.size() == 1 && reads < READS_AT_ONCE) {
            reads++;
            node.scheduler().start("read ahead", this::readGathered);
        }
        return true;
    }

    boolean isIdle() {
        return reads == 0 && merges == 0;
    }

    boolean hasEntries() {
        return !entries.isEmpty();
    }

    /** For when no edit waits. */
    void forget() {
        outcomes.clear();
        entries.clear();
        fileRows.clear();
        largeOutcomes = null;
    }

    Map<Key, Value> outcomes(LayerReader layers, Table table, Collection<Key> keys) {
        return find(layers, table.snapshot().outcomes(), keys, outcomes, Lane.PROMPT);
    }

    Map<Key, Value> entries(LayerReader layers, Table table, Collection<Key> keys, Lane lane) {
        return find(layers, table.snapshot().edits(), keys, entries, lane);
    }

    /** Moves the keys whose rows in the table's file it knows, or knows to be absent, from {@code keys} to the result. */
    Map<Key, byte[]> takeFileRows(Table table, Set<Key> keys) {
        Map<Key, byte[]> rows = new HashMap<>();
        keys.removeIf(key -> {
            InFile known = fileRows.remove(key);
            if (known == null || !known.base().equals(table.snapshot().base())) {
                return false;
            }
            if (known.row() != null) {
                rows.put(key, known.row());
            }
            return true;
        });
        return rows;
    }

    private static Map<Key, Value> find(
            LayerReader layers, List<Run> runs, Collection<Key> keys, Map<Key, InRuns> ahead, Lane lane) {
        if (ahead.isEmpty()) {
            return layers.find(Run.layers(runs), keys, lane);
        }
        Map<Key, Value> found = new HashMap<>();
        Map<Integer, List<Key>> byRunsRead = new TreeMap<>();
        IdentityHashMap<List<Run>, Integer> stillThere = new IdentityHashMap<>();
        for (Key key : keys) {
            InRuns known = ahead.remove(key);
            int read = known == null ? 0 : stillThere.computeIfAbsent(known.runs(), were -> sameAtStart(were, runs));
            if (known != null && known.value() != null) {
                // Which of the runs had it isn't known, and their merge may have dropped it.
                read = read == known.runs().size() ? read : 0;
                if (read > 0) {
                    found.put(key, known.value());
                }
            }
            byRunsRead.computeIfAbsent(read, _ -> new ArrayList<>()).add(key);
        }

        byRunsRead.forEach((read, some) ->
                found.putAll(layers.find(Run.layers(runs.subList(read, runs.size())), some, lane)));
        return found;
    }

    private static int sameAtStart(List<Run> some, List<Run> others) {
        int same = 0;
        while (same < Math.min(some.size(), others.size()) && some.get(same).equals(others.get(same))) {
            same++;
        }
        return same;
    }

    /** False if the cached filters can't tell. They nearly always can, and then the edit waits for no other's reads. */
    @SuppressWarnings("ReferenceEquality")
    private boolean isNewToLargeRuns(Table table, Request request) {
        List<Run> runs = table.snapshot().outcomes();
        if (runs.isEmpty() || !isLarge(runs.getFirst())) {
            return true;
        }
        if (largeOutcomes == null || largeOutcomes.of() != table.snapshot()) {
            List<Run> large = largeOf(runs);
            largeOutcomes = new LargeOutcomes(table.snapshot(), Run.layers(large), new InRuns(large, null));
        }
        Key key = Key.of(table.hash(), request.key());
        boolean isNew = node.layers().areKnownToLack(largeOutcomes.layers(), key);
        if (isNew) {
            keep(outcomes, key, largeOutcomes.absence(), 0);
        }
        return isNew;
    }

    /** Its draft needs its claim in the mirror, and the drafts after it need the new run's filters. */
    private void readFor(Operation.Compact compact) {
        compact.guards().forEach(guard -> node.catalog().awaitRevision(guard.generation()));
        Run run = compact.output();
        Snapshot snapshot = latest.get().snapshot();
        Run input = compact.inputs().getFirst();
        if ((snapshot.outcomes().contains(input) || snapshot.edits().contains(input))
                && run.inserts().rows() + run.deletes().rows() <= MOST_FILTERED_ROWS) {
            node.layers().cacheFilters(Run.layers(List.of(run)), Lane.PROMPT);
        }
    }

    private void readGathered() {
        while (!gathered.isEmpty()) {
            List<Waiting> edits = gathered;
            gathered = new ArrayList<>();
            Tasks.attempt("read ahead", () -> read(latest.get(), edits));
            onRead.accept(edits);
        }
        reads--;
    }

    private void read(Table table, List<Waiting> edits) {
        List<Key> requests = new ArrayList<>(edits.size());
        List<Edit> reading = new ArrayList<>();
        for (Waiting waiting : edits) {
            Operation.EditRows operation = (Operation.EditRows) waiting.write().operation();
            requests.add(Key.of(table.hash(), operation.request().key()));
            if (RowEdits.readsEntry(table, operation.edits().getFirst())) {
                reading.add(operation.edits().getFirst());
            }
        }
        CompletableFuture<Boolean> rowsRead = reading.isEmpty()
                ? CompletableFuture.completedFuture(true)
                : node.scheduler().spawn(() -> readRows(table, reading));
        readLarge(node.layers(), table.snapshot().outcomes(), requests, outcomes);
        node.await(rowsRead);
    }

    private boolean readRows(Table table, List<Edit> all) {
        try (Charge charge = budget.open(name.tenant())) {
            return new Portions(node.layers(), charge)
                    .next(all.size(), (layers, count) -> readRows(layers, table, all.subList(0, count)))
                    .rows();
        }
    }

    private boolean readRows(LayerReader layers, Table table, List<Edit> edits) {
        List<Key> keys = new ArrayList<>(edits.size());
        List<Key> filed = new ArrayList<>(edits.size());
        for (Edit edit : edits) {
            keys.add(RowEdits.keyOf(table, edit));
            if (edit.readsRow()) {
                filed.add(keys.getLast());
            }
        }
        var source =
                new FileRows.Source(name, table.snapshot().seed(), table.base().file(), /* mayOpen= */ false);
        var inFile = node.scheduler().spawn(() -> node.fileRows().find(layers, source, filed, Lane.PROMPT));
        readLarge(layers, table.snapshot().edits(), keys, entries);
        Map<Key, byte[]> found = node.await(inFile);
        for (Key key : filed) {
            byte[] row = found.get(key);
            keep(fileRows, key, new InFile(table.snapshot().base(), row), row == null ? 0 : row.length);
        }
        return true;
    }

    private void readLarge(LayerReader layers, List<Run> runs, List<Key> keys, Map<Key, InRuns> into) {
        List<Run> large = largeOf(runs);
        Map<Key, Value> found = layers.find(Run.layers(large), keys, Lane.PROMPT);
        for (Key key : keys) {
            Value value = found.get(key);
            keep(into, key, new InRuns(large, value), value == null ? 0 : value.bytes().length);
        }
    }

    private static <T> void keep(Map<Key, T> kept, Key key, T value, int bytes) {
        if (kept.size() >= MOST_KEPT) {
            kept.clear();
        }
        if (bytes <= KEPT_BYTES) {
            kept.put(key, value);
        }
    }

    /** The small runs after the last large one are cached, and soon merged. */
    private List<Run> largeOf(List<Run> runs) {
        int end = runs.size();
        while (end > 0 && !isLarge(runs.get(end - 1))) {
            end--;
        }
        return runs.subList(0, end);
    }

    private boolean isLarge(Run run) {
        return run.bytes() > node.sizes().inlineBytes();
    }
}
