package almanac.engine.storage;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.keyed.Slice;
import almanac.format.rows.DuplicateList;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.NumberedRows;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.view.TableView;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a row set by key for other nodes. The store has no index of one, so this is the only way to its rows by key. A
 * table's holders have their shards open anyway; a builder opens any that it is sent.
 */
public final class RowSetHost {
    /** A reply holds about this much, and at least one row. */
    public static final int REPLY_BYTES = 4 << 20;

    /** Up to here the lookup costs less than handing it to another thread. */
    static final int FEW_KEYS = 64;

    /** {@code opening} is null if the node should answer only from what it has open. */
    public record Subject(
            TableName table,
            long id,
            long seed,
            StripeSet needed,
            @Nullable Opening opening) {}

    /**
     * @param stripes of the shards for which no holder answers
     * @param isPrompt whether edits wait for the reply
     */
    public record Opening(RowSet files, StripeSet stripes, boolean isPrompt) {}

    /** The reply has the rows of as many of the first keys as fit in about so many bytes, as {@link NumberedRows} if asked. */
    @JsonTypeName("find-rows")
    public record Find(Subject subject, Keys keys, boolean isNumbered, int replyBytes) implements Call<Rows> {
        @Override
        public Class<Rows> replyType() {
            return Rows.class;
        }
    }

    /** Asks for the keys of those of some rows of one file that are in the needed stripes. The numbers are in order. */
    @JsonTypeName("name-rows")
    public record Name(Subject subject, int file, long[] numbers) implements Call<Named> {
        @Override
        public Class<Named> replyType() {
            return Named.class;
        }
    }

    public record Named(long[] numbers, List<byte[]> keys) {}

    /** The reply says whether the rows that the node has of the set repeat any key. */
    @JsonTypeName("seek-duplicates")
    public record SeekDuplicates(Subject subject) implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /** The reply is the records of the {@link Duplicate}s of some partitions from one on: as many as fit and the node has, in key order. */
    @JsonTypeName("list-duplicates")
    public record ListDuplicates(Subject subject, int firstPartition) implements Call<Duplicates> {
        @Override
        public Class<Duplicates> replyType() {
            return Duplicates.class;
        }
    }

    /** The records of each partition. */
    public record Duplicates(List<byte[]> partitions) {}

    private final Scheduler scheduler;
    private final OpenRowSets sets;
    private final Budget budget;
    private final long keptMillis;
    private final Consumer<TableName> onDamage;
    private final Glimpses glimpses;

    /** A set that was opened only to answer is kept for {@code keptMillis}. */
    public RowSetHost(
            Scheduler scheduler, OpenRowSets sets, Budget budget, long keptMillis, Consumer<TableName> onDamage) {
        this.budget = budget;
        this.scheduler = scheduler;
        this.sets = sets;
        this.keptMillis = keptMillis;
        this.onDamage = onDamage;
        this.glimpses = new Glimpses(scheduler, sets, find -> find(find, /* isKept= */ false));
    }

    public void start(Calls calls) {
        calls.answer(Find.class, this::find);
        calls.answer(
                Name.class,
                name -> read(name.subject(), false, rows -> {
                    long[] numbers = rows.all()
                            .amongStripes(
                                    name.file(), name.numbers(), name.subject().needed());
                    return new Named(numbers, rows.all().keysOf(numbers));
                }));
        calls.answer(SeekDuplicates.class, seek -> read(seek.subject(), true, IndexedRows::repeatsKeys));
        calls.answer(
                ListDuplicates.class,
                list -> read(list.subject(), false, rows -> duplicates(rows, list.firstPartition())));
    }

    /** The rest is opened only after a first glimpse, which it would hold up. */
    private Rows find(Find find) {
        Subject subject = find.subject();
        Opening opening = subject.opening();
        Rows glimpsed = opening != null && opening.isPrompt() && !find.isNumbered() && !isAtHand(subject)
                ? glimpses.find(find, opening)
                : null;
        if (glimpsed == null) {
            return find(find, /* isKept= */ true);
        }
        scheduler.start(
                "open rows",
                () -> Tasks.attempt("open rows", () -> sets.release(acquire(subject, /* isKept= */ true))));
        return glimpsed;
    }

    private boolean isAtHand(Subject subject) {
        IndexedRows rows = sets.acquireIfOpen(subject.id(), subject.needed());
        if (rows != null) {
            sets.release(rows);
        }
        return rows != null;
    }

    private Rows find(Find find, boolean isKept) {
        return read(
                find.subject(),
                acquire(find.subject(), isKept),
                find.keys().count() <= FEW_KEYS,
                rows -> find.isNumbered()
                        ? NumberedRows.find(rows, find.keys(), find.replyBytes())
                                .rows()
                        : find(rows, find.subject().seed(), find.keys(), find.replyBytes()));
    }

    private <T> T read(Subject subject, boolean isQuick, Function<IndexedRows, T> reading) {
        return read(subject, acquire(subject, /* isKept= */ true), isQuick, reading);
    }

    /** It releases the rows. */
    private <T> T read(Subject subject, IndexedRows rows, boolean isQuick, Function<IndexedRows, T> reading) {
        // From here on, the transport charges a reply by its size until it has left.
        try (Charge charge = budget.open(Budget.NODES)) {
            charge.awaitInTurn(Math.min(REPLY_BYTES, budget.bytes() / 8));
            return isQuick && !sets.residenceOf(rows).isOnDisk()
                    ? reading.apply(rows)
                    : scheduler.await(scheduler.compute(() -> reading.apply(rows)));
        } catch (CorruptFileException | CompletionException | InternalError unreadable) {
            // A mapped page that can't be read is an Error, which comes back from another thread wrapped.
            sets.forget(rows.set());
            onDamage.accept(subject.table());
            throw ErrorCode.UNAVAILABLE.because("A node's copy of " + subject.table() + " is damaged. Try again.");
        } finally {
            sets.release(rows);
        }
    }

    private IndexedRows acquire(Subject subject, boolean isKept) {
        Opening opening = subject.opening();
        if (opening != null && (!opening.isPrompt() || sets.isOpen(opening.files(), opening.stripes()))) {
            return open(opening, subject.seed(), isKept);
        }
        IndexedRows rows = sets.acquireIfOpen(subject.id(), subject.needed());
        if (rows != null) {
            return rows;
        }
        if (opening == null) {
            throw ErrorCode.UNAVAILABLE.because("No copy of " + subject.table() + " has those rows now. Try again.");
        }
        return open(opening, subject.seed(), isKept);
    }

    private IndexedRows open(Opening opening, long seed, boolean isKept) {
        try {
            IndexedRows rows = scheduler.await(sets.acquire(opening.files(), opening.stripes(), new KeyHash(seed)));
            if (isKept) {
                sets.keep(rows, keptMillis);
            }
            return rows;
        } catch (RuntimeException e) {
            sets.release(opening.files(), opening.stripes());
            throw e;
        }
    }

    /** The reply to a {@link Find}. Any thread. */
    public static Rows find(IndexedRows rows, long seed, Keys keys, int replyBytes) {
        Schema unread = new Schema(List.of(""), 0);
        return new TableView(0, unread, new KeyHash(seed), List.of(), rows).lookupFirst(keys, replyBytes);
    }

    private static Duplicates duplicates(IndexedRows rows, int first) {
        List<byte[]> partitions = new ArrayList<>();
        int bits = DuplicateList.sliceBits(rows.set());
        boolean repeatsKeys = rows.repeatsKeys();
        for (int index = first, bytes = 0; index < 1 << bits && bytes < REPLY_BYTES; index++) {
            Slice slice = new Slice(bits, index);
            if (!rows.stripes().holds(slice.firstHash())) {
                break;
            }
            partitions.add(repeatsKeys ? rows.duplicates(slice) : new byte[0]);
            bytes += partitions.getLast().length;
        }
        return new Duplicates(partitions);
    }
}
