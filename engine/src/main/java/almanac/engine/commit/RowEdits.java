package almanac.engine.commit;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.admit.NodeLimit;
import almanac.engine.catalog.Level;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.CellCheck;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.history.EditTags;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.ColumnsTag;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Write;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LayerReader;
import almanac.engine.storage.Portions;
import almanac.format.cells.Cells;
import almanac.format.cells.Key;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.EntryTags;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Enters a batch of row edits in a draft. The requests that pass share one version. A few bytes of a patch may need a
 * megabyte of row, so rows are read a portion at a time, and what is read and written is charged.
 */
final class RowEdits {
    /** An entry is held as a value, in a file, and in a pack. */
    private static final int COPIES = 3;
    /** About what handling a cell costs, in the bytes that could be copied meanwhile. */
    private static final int CELL_WORK = 16;

    private record Saved(Map<Key, Value> entries, Map<Key, byte[]> fileRows, Set<Key> erased) {
        static final Saved NONE = new Saved(Map.of(), Map.of(), Set.of());
    }

    /** What one request has entered so far, and what it has read for that. */
    private static final class Entered {
        final Request request;
        final List<CellCheck> checks;
        final Map<Key, Value> entries = new HashMap<>();
        final Map<Key, List<Long>> unseenRows = new HashMap<>();
        /** The positions of the edits whose keys were edited after the version that they give, or may have been. */
        final List<Integer> outdated = new ArrayList<>();
        /** The key of one that only may have been. */
        @Nullable
        String keyInDoubt;

        /** That of the first edit which is known to fail. */
        @Nullable
        AlmanacException refusal;

        int refusedAt = Integer.MAX_VALUE;
        long readBytes;
        long writtenBytes;

        Entered(Request request, List<CellCheck> checks) {
            this.checks = checks;
            this.request = request;
        }
    }

    private final Node node;
    private final Node main;
    private final Draft draft;
    private final EarlyReads earlyReads;
    private final Table table;
    private final long version;
    private final Charge charge;
    private final Portions portions;
    private final List<CellCheck> checks;
    private final EditTags tags;
    private final List<Waiting> batch;
    private final List<Operation.EditRows> requests = new ArrayList<>();
    /** The edits of all the requests, in the order in which they are entered. */
    private final List<Edit> all = new ArrayList<>();

    /** Each one's position in its request. */
    private final List<Integer> positions = new ArrayList<>();

    /** What was read for each one's write. */
    private final List<@Nullable RowsRead> readEarly = new ArrayList<>();

    private final Map<Key, Value> written = new TreeMap<>();
    /** The keys that the commit may delete after another of their edits. */
    private final Set<Key> shortLived = new HashSet<>();
    /** For those of them that it has written, the fingerprints of their rows. */
    private final Map<Key, List<Long>> unseenRows = new HashMap<>();
    /** For the edits before {@link #readUpTo}, from where that portion began. */
    private Saved saved = Saved.NONE;

    private int readUpTo;
    private long readBytes;
    private long writtenBytes;
    private long paidBytes;

    /** What the entries take beyond what their writes were charged goes on {@code charge}. {@code main} is for the main scheduler's tasks. */
    RowEdits(Node node, Node main, Draft draft, EarlyReads earlyReads, Charge charge, List<Waiting> batch) {
        this.node = node;
        this.main = main;
        this.draft = draft;
        this.earlyReads = earlyReads;
        this.table = draft.table();
        this.version = table.version() + 1;
        this.charge = charge;
        this.portions = new Portions(node.layers(), charge);
        EditPolicy policy = node.placement(draft.name()).policy();
        this.checks = table.exists() ? CellCheck.of(policy.effectiveRules(), table.schema()) : List.of();
        this.batch = batch;
        for (Waiting waiting : batch) {
            paidBytes += waiting.bytes();
            RowsRead early = earlyReads.rowsFor(waiting, table);
            readBytes += early == null || !waiting.isCostly() ? 0 : early.bytes();
            for (Operation.EditRows rows : waiting.write().operation().rowEdits()) {
                requests.add(rows);
                for (int position : orderOf(table, rows.edits())) {
                    all.add(rows.edits().get(position));
                    positions.add(position);
                    readEarly.add(early);
                }
            }
        }
        boolean reads = false;
        boolean mayExpire = false;
        boolean marksDeletions = Level.of(node.catalog()) >= EntryTags.UNSEEN_ROW_LEVEL;
        for (int index = 0; index < all.size(); index++) {
            Edit edit = all.get(index);
            reads |= edit.op() == Edit.Op.DELETE || readsEntry(table, edit);
            mayExpire |= edit.expiresIn() != null;
            if (marksDeletions && index > 0 && edit.op() == Edit.Op.DELETE) {
                shortLived.add(keyOf(table, edit));
            }
        }
        this.readUpTo = reads ? 0 : all.size();
        this.tags = new EditTags(node, policy, mayExpire);
    }

    /** A row's edits keep their order, and go together so that it is read only once. */
    private static List<Integer> orderOf(Table table, List<Edit> edits) {
        if (edits.size() == 1) {
            return List.of(0);
        }
        Stream<Integer> asSent = IntStream.range(0, edits.size()).boxed();
        return edits.stream().noneMatch(edit -> readsRow(table, edit))
                ? asSent.toList()
                : asSent
                        .collect(Collectors.groupingBy(
                                at -> keyOf(table, edits.get(at)), LinkedHashMap::new, Collectors.toList()))
                        .values()
                        .stream()
                        .flatMap(List::stream)
                        .toList();
    }

    /** Returns the outcomes of the first writes, and leaves the others for the next commit once this one is large or has no room. */
    List<Outcome> apply() {
        readOutcomes();
        List<Outcome> outcomes = new ArrayList<>(requests.size());
        Set<String> tokens = new LinkedHashSet<>();
        int next = 0;
        for (Operation.EditRows rows : requests) {
            int from = next;
            next += rows.edits().size();
            if (needsLaterVersion(rows.edits())) {
                break;
            }
            try {
                outcomes.add(draft.once(rows.request(), () -> {
                    Entered entered = enterIfRoom(rows, from);
                    written.putAll(entered.entries);
                    unseenRows.putAll(entered.unseenRows);
                    writtenBytes += entered.writtenBytes;
                    tokens.add(rows.request().token());
                    return new Outcome.Committed(version);
                }));
            } catch (AlmanacException e) {
                if (outcomes.isEmpty() || !Budget.isOverload(e)) {
                    throw e;
                }
                break;
            }
            if (writtenBytes > Limits.BATCH_WRITE_BYTES / 4 || readBytes > Limits.BATCH_READ_BYTES / 4) {
                break;
            }
        }
        if (!written.isEmpty()) {
            draft.changeDeadlines(tags::addTo);
            draft.edit(List.copyOf(tokens), work(writtenBytes, () -> {
                RunBuffer change = new RunBuffer();
                written.forEach(change::add);
                return change.toRun();
            }));
        }
        return byWrite(outcomes);
    }

    /** An undeletion is judged by the last version, so under rules it shares none with its key's earlier edits. */
    private boolean needsLaterVersion(List<Edit> edits) {
        return !checks.isEmpty()
                && edits.stream().anyMatch(edit -> edit.undeletes() && written.containsKey(keyOf(table, edit)));
    }

    private List<Outcome> byWrite(List<Outcome> ofRequests) {
        List<Outcome> outcomes = new ArrayList<>(batch.size());
        for (int from = 0; from < ofRequests.size(); ) {
            if (batch.get(outcomes.size()).write().operation() instanceof Operation.EditEach each) {
                int to = Math.min(ofRequests.size(), from + each.writes().size());
                outcomes.add(new Outcome.Each(List.copyOf(ofRequests.subList(from, to))));
                from = to;
            } else {
                outcomes.add(ofRequests.get(from++));
            }
        }
        return outcomes;
    }

    /** Rows are read only as a request needs them, so a retry waits for none. */
    private void readOutcomes() {
        List<Key> idempotencyKeys = new ArrayList<>(requests.size());
        for (Operation.EditRows rows : requests) {
            idempotencyKeys.add(draft.keyOf(rows.request()));
        }
        draft.know(earlyReads.outcomes(table, idempotencyKeys));
    }

    private int readOrMakeRoom(int from, boolean isFirstRequest) {
        try {
            return readFrom(from);
        } catch (AlmanacException e) {
            if (!isFirstRequest || readEarly.getFirst() == null || !(Budget.isOverload(e) || NodeLimit.isCauseOf(e))) {
                throw e;
            }
            dropRows(from);
            return readFrom(from);
        }
    }

    /**
     * Rows can be read again, so they give way to what the first request must hold. It would otherwise wait for its own memory, and
     * whether it fits would depend on how the table's runs happen to be merged.
     */
    private void dropRows(int next) {
        RowsRead early = readEarly.getFirst();
        readEarly.replaceAll(rows -> Objects.equals(rows, early) ? null : rows);
        earlyReads.drop(batch.getFirst());
        portions.release();
        saved = Saved.NONE;
        readUpTo = next;
    }

    /** Returns the first edit that it has not read for. */
    private int readFrom(int from) {
        saved = Saved.NONE;
        Portions.Portion<Saved> portion =
                portions.next(all.size() - from, (layers, count) -> read(layers, from, from + count));
        saved = portion.rows();
        readBytes += portion.bytes();
        return from + portion.count();
    }

    /** Nearly all was read early, and only the small runs of the commits since are left to look in. */
    private Saved read(LayerReader layers, int from, int to) {
        Map<Key, Value> entries = new HashMap<>();
        Map<Key, byte[]> fileRows = new HashMap<>();
        Set<Key> deleted = new HashSet<>();
        Set<Key> unreadEntries = new HashSet<>();
        Set<Key> unreadRows = new HashSet<>();
        Map<RowsRead, Set<Key>> known = new LinkedHashMap<>();
        for (int index = from; index < to; index++) {
            Edit edit = all.get(index);
            if (!readsEntry(table, edit) && !mayExpireByDefault(edit)) {
                continue;
            }
            Key key = keyOf(table, edit);
            boolean withFileRow = readsRow(table, edit) || mayExpireByDefault(edit);
            RowsRead early = readEarly.get(index);
            if (early != null && early.covers(key, withFileRow)) {
                known.computeIfAbsent(early, _ -> new HashSet<>()).add(key);
                fileRows.computeIfAbsent(key, early.fileRows::get);
            } else {
                unreadEntries.add(key);
                if (withFileRow) {
                    unreadRows.add(key);
                }
            }
            if (mayExpireByDefault(edit)) {
                deleted.add(key);
            }
        }
        // In the bulk lane, the table's other writes would wait for as long as a builder takes to open the file.
        var source = new FileRows.Source(
                draft.name(), table.snapshot().seed(), table.base().file(), draft.lane() == ObjectStore.Lane.PROMPT);
        CompletableFuture<Map<Key, byte[]>> rows = unreadRows.isEmpty()
                ? CompletableFuture.completedFuture(Map.of())
                : node.scheduler().spawn(() -> node.fileRows().find(layers, source, unreadRows, draft.lane()));
        known.forEach((early, keys) -> entries.putAll(early.entriesIn(table, keys, layers, draft.lane())));
        if (!unreadEntries.isEmpty()) {
            entries.putAll(layers.find(Run.layers(table.snapshot().edits()), unreadEntries, draft.lane()));
        }
        fileRows.putAll(node.await(rows));
        return new Saved(entries, fileRows, tags.erasedAmong(layers, table, deleted, draft.lane()));
    }

    /** Whether a draft may need the key's entry. Without a table, any deletion may. */
    static boolean mayRead(Node node, TableName name, @Nullable Table table, Edit edit) {
        if (edit.op() != Edit.Op.DELETE) {
            return readsRow(table, edit) || edit.unchangedSince() != null;
        }
        return table == null || readsEntry(table, edit) || mayExpireByDefault(node, name, edit);
    }

    /** Adds the keys whose entries these edits need, each with whether its row in the file is needed too. */
    static void addWanted(Node node, TableName name, Table table, List<Edit> edits, Map<Key, Boolean> wanted) {
        for (Edit edit : edits) {
            if (table.exists() && mayRead(node, name, table, edit)) {
                wanted.merge(
                        keyOf(table, edit),
                        readsRow(table, edit) || mayExpireByDefault(node, name, edit),
                        Boolean::logicalOr);
            }
        }
    }

    /**
     * Only notes count the uploads that have had a deleted key, and a repeated deletion keeps that count. An undo may bring
     * back those of an earlier base.
     */
    private static boolean readsEntry(Table table, Edit edit) {
        return readsRow(table, edit)
                || edit.unchangedSince() != null
                || (edit.op() == Edit.Op.DELETE
                        && (!table.base().notes().isEmpty()
                                || !table.base().past().isEmpty()));
    }

    /** A put keeps the row's cells in removed columns. */
    private static boolean readsRow(@Nullable Table table, Edit edit) {
        return edit.readsRow()
                || (edit.op() == Edit.Op.PUT
                        && table != null
                        && table.exists()
                        && table.projection().removesAny());
    }

    private static boolean mayExpireByDefault(Node node, TableName name, Edit edit) {
        return takesDefaultExpiry(edit)
                && node.placement(name).policy().effectiveDeletionsExpireIn() != EditPolicy.NEVER;
    }

    private boolean mayExpireByDefault(Edit edit) {
        return takesDefaultExpiry(edit) && tags.hasDefault();
    }

    private static boolean takesDefaultExpiry(Edit edit) {
        return edit.op() == Edit.Op.DELETE && edit.expiresIn() == null;
    }

    /** Only a commit's first request can be found too large. A later one has the room of those before it to come. */
    private Entered enterIfRoom(Operation.EditRows rows, int from) {
        try {
            return enter(rows, from);
        } catch (AlmanacException e) {
            throw from > 0 && NodeLimit.isCauseOf(e) ? charge.refusal() : e;
        }
    }

    /** Throws the refusal of the first edit that fails. */
    private Entered enter(Operation.EditRows rows, int from) {
        if (!table.exists()) {
            throw node.notFound(draft.name(), table.version());
        }
        ColumnsTag.check(table, rows.ifColumns());
        Entered entered = new Entered(rows.request(), isUndeletion(rows.edits()) ? List.of() : checks);
        int to = from + rows.edits().size();
        for (int next = from; next < to; ) {
            if (positions.get(next) > entered.refusedAt) {
                next++;
                continue;
            }
            readUpTo = next < readUpTo ? readUpTo : readOrMakeRoom(next, from == 0);
            List<Edit> edits = all.subList(next, Math.min(to, readUpTo));
            int first = next;
            next += edits.size();
            long bytes =
                    Write.bytesOf(edits) + (long) CELL_WORK * table.columns().storedCells() * edits.size();
            work(bytes + (edits.size() > 1 ? readBytes : 0), () -> {
                for (int index = first; index < first + edits.size(); index++) {
                    enterUnlessRefused(all.get(index), positions.get(index), entered);
                }
                return entered;
            });
            long unpaid = COPIES * (writtenBytes + entered.writtenBytes) - paidBytes;
            if (unpaid > 0 && !charge.tryAdd(unpaid)) {
                if (from > 0) {
                    throw charge.refusal();
                }
                dropRows(next);
                charge.await(unpaid);
            }
            paidBytes += Math.max(0, unpaid);
        }
        if (entered.refusal != null) {
            throw entered.refusal;
        }
        if (!entered.outdated.isEmpty()) {
            Collections.sort(entered.outdated);
            throw refusal(rows.edits().get(entered.outdated.getFirst()).key(), entered.keyInDoubt)
                    .with("outdated", entered.outdated);
        }
        return entered;
    }

    private boolean isUndeletion(List<Edit> edits) {
        return edits.size() == 1
                && edits.getFirst().undeletes()
                && !checks.isEmpty()
                && main.scheduler()
                        .call(() -> new DeletedRow(main, draft, keyOf(table, edits.getFirst()))
                                .isBroughtBackBy(edits.getFirst()));
    }

    private static AlmanacException refusal(String firstKey, @Nullable String keyInDoubt) {
        String advice = " Look at it again, or leave out the edits at the positions in 'outdated'.";
        return keyInDoubt == null
                ? ErrorCode.ROW_CHANGED.because(
                        "Row " + Problem.quote(firstKey) + " was edited after the version in unchanged_since." + advice)
                : ErrorCode.VERSION_EXPIRED.because(
                        "The version in unchanged_since has left the history, and so has a later clear. Nothing tells whether that was of row "
                                + Problem.quote(keyInDoubt) + "." + advice);
    }

    private void enterUnlessRefused(Edit edit, int position, Entered entered) {
        try {
            if (position < entered.refusedAt) {
                enter(edit, position, entered);
            }
        } catch (AlmanacException e) {
            entered.refusal = e;
            entered.refusedAt = position;
        }
        if (entered.readBytes > Limits.BATCH_READ_BYTES || entered.writtenBytes > Limits.BATCH_WRITE_BYTES) {
            throw ErrorCode.TOO_LARGE.because("A batch may patch rows of " + (Limits.BATCH_READ_BYTES >> 20)
                    + " MiB in all, of which edits may hold " + (Limits.BATCH_WRITE_BYTES >> 20)
                    + " MiB. Send fewer edits of such wide rows at a time.");
        }
    }

    private void enter(Edit edit, int position, Entered entered) {
        int cellCount = table.columns().storedCells();
        Key key = keyOf(table, edit);
        Map<Integer, byte[]> cells = EditedRow.cellsOf(edit, table.columns());
        EditedRow.check(edit, cells, table.columns(), entered.checks);
        byte[] fileRow = saved.fileRows().get(key);
        Row file = Row.decode(fileRow, cellCount);
        Value beforeRequest = written.getOrDefault(key, saved.entries().get(key));
        if (isOutdated(edit, beforeRequest)) {
            entered.outdated.add(position);
            if (beforeRequest == null) {
                entered.keyInDoubt = edit.key();
            }
            return;
        }
        Value before = entered.entries.getOrDefault(key, beforeRequest);
        // A put and a clear owe nothing to what was there, unless they have a condition.
        boolean builds = readsRow(table, edit) || edit.op() == Edit.Op.DELETE;
        Entry current = before == null || !builds ? Entry.clear(0, cellCount) : before.entry(cellCount, file);
        checkCondition(edit, edit.readsRow() ? table.projection().shownIfAny(current.over(file)) : null);
        Entry entry = switch (edit.op()) {
            case DELETE -> current.deleted(version, table.remembersEditsAfter());
            case CLEAR -> Entry.clear(version, cellCount);
            case PUT -> current.followedByPut(version, wholeRow(cells), file, table.projection());
            case PATCH -> patch(current, file, cells);
        };
        Row row = entry.over(file);
        checkSize(key, row);
        boolean deletesUnfiled =
                mayExpireByDefault(edit) && file == null && !saved.erased().contains(key);
        byte[] tagged = tags.of(entered.request, edit.expiresIn(), deletesUnfiled);
        if (shortLived.contains(key)) {
            List<Long> unseen = entered.unseenRows.getOrDefault(key, unseenRows.get(key));
            if (unseen != null && edit.op() == Edit.Op.DELETE) {
                tagged = EntryTags.decode(tagged).withUnseenRow(unseen).encode();
            }
            entered.unseenRows.put(
                    key, edit.op() == Edit.Op.CLEAR ? DeletedRow.AS_IN_FILE : DeletedRow.fingerprintsOf(row, table));
        }
        Value value = entry.tagged(tagged).encode();
        entered.writtenBytes += sizeOf(value) - sizeOf(entered.entries.put(key, value));
        entered.readBytes += (fileRow == null ? 0 : fileRow.length) + (builds ? sizeOf(before) : 0);
    }

    private static int sizeOf(@Nullable Value value) {
        return value == null ? 0 : value.bytes().length;
    }

    /** Heavy work leaves the engine's thread, and has this object to itself until it is done. */
    private <T> T work(long bytes, Supplier<T> work) {
        return bytes > Limits.LIGHT_BYTES ? node.compute(work) : work.get();
    }

    /** Throws if the table's file has changed too, since then no row is what it was seen to be. */
    private boolean isOutdated(Edit edit, @Nullable Value entry) {
        Long since = edit.unchangedSince();
        if (since == null) {
            return false;
        }
        if (since > table.version()) {
            throw ErrorCode.INVALID_REQUEST.because("unchanged_since is " + since
                    + ", and the table is only at version " + table.version() + ". Give the version that you read.");
        }
        long replacedAt = table.base().replacedAt();
        if (replacedAt > since) {
            throw ErrorCode.CONFLICT
                    .because("An upload, a restore or a drop came in version " + replacedAt + ", after version " + since
                            + ". Look at the rows again.")
                    .with("version", table.version());
        }
        // A key without an entry may have had one that was cleared, and then dropped.
        return (entry == null ? table.snapshot().forgottenThrough() : EntryBytes.versionAt(entry.bytes(), 0)) > since;
    }

    private void checkCondition(Edit edit, @Nullable Row current) {
        if (edit.ifAbsent() && current != null) {
            throw ErrorCode.ROW_CHANGED.because("The row exists already. Get it, and edit it with If-Match.");
        }
        List<String> etags = edit.ifMatch();
        if (etags != null
                && (current == null
                        || !(etags.contains("*") || etags.contains(Cells.etag(table.schema(), current.texts()))))) {
            throw ErrorCode.ROW_CHANGED.because("The row has changed since it was read. Get it again.");
        }
    }

    private Row wholeRow(Map<Integer, byte[]> cells) {
        byte[][] row = new byte[table.columns().storedCells()][];
        Arrays.setAll(row, cell -> cells.getOrDefault(cell, new byte[0]));
        return new Row(row);
    }

    private Entry patch(Entry current, @Nullable Row file, Map<Integer, byte[]> cells) {
        if (current.over(file) == null) {
            throw ErrorCode.ROW_NOT_FOUND.because("There is no row to patch. Put the whole row instead.");
        }
        return current.patch(version, cells);
    }

    private void checkSize(Key key, @Nullable Row row) {
        if (row != null && key.bytes().length + row.bytes() > Limits.ROW_BYTES) {
            throw ErrorCode.TOO_LARGE.because("A row has at most " + Limits.ROW_BYTES + " bytes."
                    + (table.projection().removesAny()
                            ? " Its cells in removed columns count until the next file or purge."
                            : ""));
        }
    }

    /** That of an edit which will be refused is one that no row has. */
    static Key keyOf(Table table, Edit edit) {
        byte[] stored = table.exists() ? table.schema().storedKey(edit.key()) : null;
        return Key.of(table.hash(), stored == null ? new byte[0] : stored);
    }
}
