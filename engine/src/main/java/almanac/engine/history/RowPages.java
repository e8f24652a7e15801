package almanac.engine.history;

import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.core.TableName;
import almanac.engine.history.RowCursor.Tally;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Portions;
import almanac.engine.storage.RowFileWindows;
import almanac.engine.storage.Snapshots;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.Key;
import almanac.format.cells.Row;
import almanac.format.cells.RowFilter;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.RecordBatch;
import almanac.format.keyed.Records;
import almanac.format.keyed.Run;
import almanac.format.keyed.StoredRows;
import almanac.format.keyed.Value;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Table;
import almanac.format.view.Overlay;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a page of a table's rows from the store: first what shows of its row files, in their order, then its keyed files. */
final class RowPages {

    /** In a row file, a place is that of a window above a row's number in it. */
    private static final int ROW_BITS = 24;

    private static final int SKIPPED_AT_ONCE = 1000;

    /** A page that has skipped for so long ends, though it is empty, so that no request outlasts its client. */
    private static final int MOST_SKIPPING_READS = 100;

    /** With a filter, a window has so many bytes of records. Cursors count rows in it, so it is the same on every node. */
    private static final int FILTERED_WINDOW_BYTES = 2 << 20;

    private static final int MOST_FILTERED_WINDOWS = 32;

    /** @param progress about what share of the table the listing has passed */
    record Listed(Page<Map<String, String>> rows, double progress) {}

    private record Over(Map<Key, Value> entries, Map<Key, Value> differences) {}

    /** A table, with its file in one order. */
    private record Layout(Table table, long id) {}

    private final Node node;
    private final Table table;
    private final long layoutId;
    private final List<FileRef> rowFiles;
    private final int limit;
    private final List<Map<String, String>> rows = new ArrayList<>();
    private final long nameBytes;
    private final Portions portions;
    private final @Nullable RowFilter filter;
    private final KeyedMatches keyed;
    private int filteredWindows;
    private @Nullable RowFileWindows windows;
    private StoredRows.@Nullable Window ahead;
    private long bytes;
    private Tally passed = Tally.NONE;
    private Tally toSkip = Tally.NONE;
    private int skippingReads;
    /** Rows of the row files that a deletion or a later file hides. */
    private int hidden;

    private RowPages(Node node, TableName name, Layout layout, RowQuery query, int limit, Charge charge) {
        this.portions = new Portions(node.layers(), charge);
        this.node = node;
        this.table = layout.table();
        this.filter = query.on(table.schema());
        this.keyed = new KeyedMatches(node, name, table, filter, portions);
        this.layoutId = layout.id();
        this.rowFiles = table.base().file().rowSet().files();
        this.limit = PageCost.ofStoredRows(charge, table, limit);
        this.nameBytes =
                table.schema().columns().stream().mapToLong(String::length).sum();
    }

    /** The page at a cursor, or the first. A listing whose layout is gone tries those that are left, from the oldest. */
    static Listed read(
            Node node,
            TableName name,
            Table table,
            RowQuery query,
            @Nullable RowCursor cursor,
            int limit,
            Charge charge) {
        Layout present = new Layout(table, table.base().file().rowSet().id());
        RowCursor from = cursor == null ? RowCursor.start(table.version(), present.id(), Tally.NONE) : cursor;
        List<Layout> layouts = layoutsBackTo(from.layoutId(), present, node.snapshots());
        Layout layout = layouts.removeLast();
        Listed page = new RowPages(node, name, layout, query, limit, charge)
                .from(layout.id() == from.layoutId() ? from : from.startingOverIn(layout.id()));
        if (page != null) {
            return page;
        }
        if (layouts.isEmpty()) {
            throw reordered();
        }
        return new Listed(
                new Page<>(
                        List.of(), from.startingOverIn(layouts.getLast().id()).text()),
                0);
    }

    /** Null if the rows that it has skipped are not those that the listing has given. */
    private @Nullable Listed from(RowCursor start) {
        if (start.stage() < 0 || start.stage() > rowFiles.size()) {
            throw Page.badCursor();
        }
        passed = start.passed();
        toSkip = start.toSkip();
        long place = start.place();
        for (int stage = (int) start.stage(); stage < rowFiles.size(); stage += place == 0 ? 1 : 0) {
            if (isFull()) {
                return pageUpTo(stage, place);
            }
            place = addWindow(rowFiles.get(stage), place);
            if (isAstray()) {
                return null;
            }
        }
        Page<KeyedMatches.Found> rest;
        do {
            skippingReads += isSkipping() ? 1 : 0;
            rest = keyed.page(place, isFull() ? 0 : limit - rows.size());
            for (KeyedMatches.Found row : rest.items()) {
                // Keys of one hash stay on one page.
                if (bytes > PageCost.PAGE_BYTES && row.key().hash() != place) {
                    return isAstray()
                            ? null
                            : pageUpTo(rowFiles.size(), row.key().hash());
                }
                place = row.key().hash();
                if (pass(place)) {
                    add(row.key(), row.cells());
                }
            }
            if (isAstray()) {
                return null;
            }
            if (rest.next() == null) {
                return isSkipping() ? null : new Listed(new Page<>(rows, null), 1);
            }
            place = Page.numbers(rest.next(), 1)[0];
        } while (rows.isEmpty() && !isFull() && !rest.items().isEmpty());
        return pageUpTo(rowFiles.size(), place);
    }

    private void add(Key key, byte[] cells) {
        rows.add(new StoredRow(table.schema(), key.text(), cells));
        bytes += nameBytes + key.bytes().length + cells.length;
        bytes += PageCost.escapeBytes(key, Row.decode(cells, table.schema().cellCount()));
    }

    private Listed pageUpTo(int stage, long place) {
        String cursor = new RowCursor(table.version(), stage, place, layoutId, passed, toSkip).text();
        return new Listed(new Page<>(rows, cursor), progress(stage, place));
    }

    private double progress(int stage, long place) {
        double keyedRows =
                table.layers().stream().mapToLong(layer -> layer.files().rows()).sum();
        double fileRows = rowFiles.stream().mapToLong(FileRef::rows).sum();
        double done = rowFiles.stream().limit(stage).mapToLong(FileRef::rows).sum();
        if (stage == rowFiles.size()) {
            done += keyedRows * Math.scalb((double) (place >>> 1), -63);
        } else if (windows != null && windows.file().equals(rowFiles.get(stage))) {
            done += (double) windows.file().rows()
                    * (place >>> ROW_BITS)
                    / windows.stored().endPlace();
        }
        return done / Math.max(1, fileRows + keyedRows);
    }

    /** Counts a row, and returns whether the listing has yet to give it. */
    private boolean pass(long hash) {
        passed = passed.plus(1, hash);
        if (!isSkipping()) {
            return true;
        }
        toSkip = toSkip.plus(-1, -hash);
        return false;
    }

    private boolean isAstray() {
        return !isSkipping() && toSkip.sum() != 0;
    }

    private boolean isSkipping() {
        return toSkip.rows() > 0;
    }

    private static AlmanacException reordered() {
        return ErrorCode.VERSION_EXPIRED.because("The table's rows were written anew in another order, and the files"
                + " that this listing was reading are gone. Start again without a cursor.");
    }

    /** The ways in which the table's file has lain under this base, from the newest to the one with that id, or to the oldest. */
    private static List<Layout> layoutsBackTo(long id, Layout present, Snapshots snapshots) {
        Table table = present.table();
        List<Layout> layouts = new ArrayList<>(List.of(present));
        for (Base.Past past : table.base().past()) {
            FileRef stored = past.version() == table.base().version() ? past.beforeFold() : null;
            if (stored != null && layouts.getLast().id() != id) {
                Table earlier = snapshots.withBase(
                        table.snapshot().move(stored, UnaryOperator.identity(), UnaryOperator.identity()));
                RowSet rowSet = earlier.base().file().rowSet();
                // A purge gives earlier orders over its own row files.
                boolean isShared = !rowSet.isEmpty()
                        && rowSet.equals(layouts.getLast().table().base().file().rowSet());
                layouts.add(new Layout(earlier, isShared ? new RowSet(List.of(stored)).id() : rowSet.id()));
            }
        }
        return layouts;
    }

    /** Returns the place of the next row, or 0 at the file's end. */
    private long addWindow(FileRef file, long place) {
        long start = place >>> ROW_BITS;
        if (windows == null || !windows.file().equals(file)) {
            windows = RowFileWindows.open(node.scheduler(), node.files(), file, Lane.PROMPT);
        }
        if (start >= windows.stored().endPlace()) {
            throw Page.badCursor();
        }
        StoredRows.Window window =
                ahead != null ? ahead : windows.at((int) start, filter == null ? 0 : FILTERED_WINDOW_BYTES);
        RecordBatch batch = filter == null ? batchOf(window) : searched(window, windows);
        int row = (int) place & (1 << ROW_BITS) - 1;
        while (row < batch.count() && !isFull()) {
            int from = row;
            int wanted = isSkipping()
                    ? SKIPPED_AT_ONCE
                    : Math.max(limit - rows.size() + 16, Math.min(hidden, SKIPPED_AT_ONCE));
            skippingReads += isSkipping() ? 1 : 0;
            List<Key> keys = IntStream.range(from, Math.min(batch.count(), from + wanted))
                    .mapToObj(index -> new Key(batch.hashes()[index], batch.key(index)))
                    .toList();
            var over = portions.next(
                    keys.size(),
                    (reader, count) -> new Over(
                            reader.find(Run.layers(table.snapshot().edits()), keys.subList(0, count), Lane.PROMPT),
                            reader.find(table.base().file().layers(), keys.subList(0, count), Lane.PROMPT)));
            for (; row < from + over.count() && !isFull(); row++) {
                Key key = keys.get(row - from);
                byte[] cells = table.projection()
                        .shownIfAny(Overlay.shown(
                                batch.at(row).value(),
                                over.rows().entries().get(key),
                                over.rows().differences().containsKey(key)));
                boolean shows = cells != null && (filter == null || filter.matches(key.bytes(), cells));
                hidden += shows ? 0 : 1;
                if (cells != null && shows && pass(key.hash())) {
                    add(key, cells);
                }
            }
        }
        filteredWindows += filter == null ? 0 : 1;
        return row < batch.count() ? start << ROW_BITS | row : (long) window.nextPlace() << ROW_BITS;
    }

    /** Meanwhile it fetches the file's next window, which is where this page goes on if it does. */
    private RecordBatch searched(StoredRows.Window window, RowFileWindows file) {
        CompletableFuture<RecordBatch> matches = node.scheduler().compute(() -> batchOf(window));
        ahead = window.nextPlace() > 0 ? file.at(window.nextPlace(), FILTERED_WINDOW_BYTES) : null;
        return node.await(matches);
    }

    /** The window's rows that match as they are in the file. */
    private RecordBatch batchOf(StoredRows.Window window) {
        Encoder records = new Encoder();
        window.rows().forEach(at -> {
            while (at.next()) {
                if (filter == null || matches(at, filter)) {
                    at.copyTo(records);
                }
            }
        });
        return RecordBatch.of(Records.of(records), table.hash());
    }

    private boolean matches(Records at, RowFilter wanted) {
        long key = Span.of(at.keyStart(), at.keyLength());
        return table.columns().isPlain()
                ? wanted.matches(at.array(), key, at.array(), at.valueStart())
                : wanted.matches(at.array(), key, table.projection().shown(at.value()), 0);
    }

    private boolean isFull() {
        return rows.size() >= limit
                || bytes > PageCost.PAGE_BYTES
                || skippingReads > MOST_SKIPPING_READS
                || filteredWindows >= MOST_FILTERED_WINDOWS
                || hidden > PageCost.MOST_PASSED_OVER;
    }
}
