package almanac.engine.follow;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Whereabouts;
import almanac.engine.copy.HeldView;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.history.OpenTable;
import almanac.engine.history.RowChanges;
import almanac.engine.node.Node;
import almanac.engine.task.Signal;
import almanac.engine.task.Tasks;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.Records;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows this node's copy of a table, and encodes what changes from each version that it sees to the next. It joins those that come
 * while it works. It holds the last version's files only from when the pointer moves, so an idle table may go dormant.
 */
final class TableFeed extends Feed {
    private static final long WAIT_MILLIS = 1000;
    private static final long LOAD_MILLIS = 20;
    private static final int SMALL_ROWS = 64;
    private static final byte[] NO_CELLS = {};

    private final TableName table;
    private final TableTopic topic;
    private final Node node;
    private final Signal advanced = new Signal();

    private @Nullable Latest head;

    /** Of the pointer that named the head. */
    private long generation;

    private @Nullable HeldView held;
    private long changes;

    TableFeed(Feeds feeds, TableName table, TableTopic topic) {
        super(feeds, table.toString(), topic::end);
        this.table = table;
        this.topic = topic;
        this.node = feeds.node;
    }

    @Override
    boolean isLevel() {
        return head != null && node.pointer(table).generation() == generation && isPlacedHere();
    }

    /** The copy has yet to move, since that takes a task of its own. */
    @Override
    void changed(TableName ignored) {
        if (!isRunning()) {
            held = feeds.copies.hold(table, generation);
            fallBehind();
        }
    }

    @Override
    void rest() {
        if (held != null) {
            held.close();
            held = null;
        }
    }

    @Override
    void release() {
        feeds.copies.release(table);
    }

    void noteRead() {
        feeds.copies.noteRead(table);
    }

    @Override
    void step() {
        if (!isPlacedHere()) {
            rest();
            Tasks.attempt("find a followed table", this::explainAbsence);
            if (!isClosed && !isPlacedHere()) {
                end(ErrorCode.UNAVAILABLE.because("This node can't tell where the table is. Ask another."));
            }
            return;
        }
        if (node.pointer(table).generation() < generation) {
            end(ErrorCode.UNAVAILABLE.because("A forced start has taken the table back. Follow it again."));
            return;
        }
        HeldView next = feeds.copies.holdAfter(table, generation, WAIT_MILLIS);
        if (next != null) {
            advanceTo(next);
        } else if (!feeds.copies.isLoaded(table)) {
            // The copy may be waiting for a damaged file to be let go of.
            rest();
            feeds.scheduler.sleep(LOAD_MILLIS);
        }
    }

    /** All the rows of the head. */
    WholeTable whole() {
        HeldView view = holdHead();
        return new WholeTable(this, view, open(view), requireNonNull(head));
    }

    /** From a version that followers hold to the head. {@code sent} has that version's rows, if they are still at hand. */
    Change changeSince(long version, @Nullable WholeTable sent) {
        try (HeldView now = holdHead();
                HeldView before = sent == null ? null : sent.holdAgain()) {
            return change(version, before, now, requireNonNull(head));
        }
    }

    <T> T reading(Supplier<T> read) {
        try {
            return read.get();
        } catch (CorruptFileException e) {
            feeds.copies.reportDamage(table);
            throw e;
        }
    }

    private boolean isPlacedHere() {
        Pointer pointer = node.pointer(table).value();
        return pointer != null && pointer.exists() && node.holders().has(node.id(), name);
    }

    /** Whoever is told that there is no table erases its rows, so that takes a barrier, unless this feed saw it go. */
    private void explainAbsence() {
        Whereabouts where = node.directory().find(table);
        if (!where.exists() && head == null) {
            node.catalog().sync();
            where = node.directory().find(table);
        }
        if (!where.exists()) {
            end(table.notFound());
        } else if (!isPlacedHere()) {
            end(ErrorCode.UNAVAILABLE
                    .because("This node has no copy of the table. Follow it at one of its holders.")
                    .with(Frames.HOLDERS, String.join(",", where.holders())));
        }
    }

    private void advanceTo(HeldView next) {
        Latest was = head;
        Latest now = Latest.of(next.table(), was);
        if (next.table().bytes() > feeds.maxBytes) {
            next.close();
            end(tooLarge(next.table().bytes(), "follow_max_bytes allows"));
            return;
        }
        Change change = was == null || was.epoch() != now.epoch() || was.version() == now.version()
                ? null
                : change(was.version(), held, next, now);
        rest();
        held = next;
        head = now;
        generation = next.generation();
        asOfMillis = Math.max(asOfMillis, next.currentAsOfMillis());
        if (was == null) {
            noteRead();
        }
        tell(() -> topic.moved(now, change));
        advanced.raise();
    }

    static AlmanacException tooLarge(long bytes, String limit) {
        return ErrorCode.TOO_LARGE
                .because("The table is larger than " + limit + ". Look its keys up instead.")
                .with(Frames.BYTES, bytes);
    }

    /** The topic has been told of it by the time this returns. */
    private HeldView holdHead() {
        while (held == null && !isClosed) {
            HeldView shown = feeds.copies.holdAfter(table, generation - 1, WAIT_MILLIS);
            if (shown != null && shown.generation() == generation) {
                return shown;
            }
            if (shown == null) {
                break;
            }
            shown.close();
            if (!advanced.awaitUntil(feeds.scheduler, () -> generation >= shown.generation(), WAIT_MILLIS)) {
                break;
            }
        }
        if (held == null) {
            throw ErrorCode.UNAVAILABLE.because("This node's copy of " + name + " is not loaded.");
        }
        return held.again();
    }

    /** Sending the whole table will do for any change that is large, or can't be worked out. */
    private Change change(long version, @Nullable HeldView before, HeldView after, Latest to) {
        List<byte[]> chunks = new ArrayList<>();
        Tasks.attempt("compare a followed table's versions", () -> {
            List<RowChanges.Changed> rows = reading(() -> changedRows(version, before, after, to));
            if (rows != null) {
                Supplier<List<byte[]>> encoding = () -> encode(version, to.version(), rows);
                chunks.addAll(rows.size() <= SMALL_ROWS ? encoding.get() : node.compute(encoding));
            }
        });
        return new Change(++changes, version, to.version(), to.epoch(), chunks);
    }

    private @Nullable List<RowChanges.Changed> changedRows(
            long version, @Nullable HeldView before, HeldView after, Latest to) {
        Table now = after.table();
        long mostBytes = Math.min(feeds.cacheBytes() / 2, Math.max(feeds.chunkBytes(), to.bytes() / 2));
        RowChanges rows = new RowChanges(
                feeds.scheduler, open(after), RowChanges.Keeping.CELLS, (_, bytes) -> bytes <= mostBytes);
        if (RowChanges.showsEditsSince(now, version)) {
            return feeds.scheduler.favouring(() -> rows.editedSince(version));
        }
        if (before == null || !now.columnsOf(before.table()).showsSameAs(now.columns())) {
            return null;
        }
        return (to.bytes() <= node.sizes().sliceBytes() ? feeds.smallComparisons : feeds.largeComparisons)
                .with(table.tenant(), () -> rows.since(open(before)));
    }

    private List<byte[]> encode(long from, long to, List<RowChanges.Changed> rows) {
        Encoder put = new Encoder();
        Encoder deleted = new Encoder();
        for (RowChanges.Changed row : rows) {
            byte[] cells = row.cells();
            Records.write(row.key().bytes(), cells == null ? NO_CELLS : cells, cells == null ? deleted : put);
        }
        return new Frames(name, feeds.chunkBytes())
                .from(from)
                .deleted(Records.of(deleted))
                .rows(Records.of(put))
                .at(to)
                .chunks();
    }

    private OpenTable open(HeldView view) {
        return new OpenTable(node, table, view.table(), view.view(), /* mayOpenRows= */ false);
    }
}
