package almanac.engine.storage;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.keyed.Slice;
import almanac.format.rows.DuplicateList;
import almanac.format.rows.IndexedRows;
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
 * table's holders have its set open anyway; a builder opens any that it is sent.
 */
public final class RowSetHost {
    /** A reply holds about this much, and at least one row. */
    public static final int REPLY_BYTES = 4 << 20;

    /** Up to here the lookup costs less than handing it to another thread. */
    private static final int FEW_KEYS = 64;

    /** {@code files} is null if the node should answer only from what it has open. */
    public record Subject(
            TableName table, long id, long seed, @Nullable RowSet files) {}

    /** The reply has the rows of as many of the first keys as fit. */
    @JsonTypeName("find-rows")
    public record Find(Subject subject, Keys keys) implements Call<Rows> {
        @Override
        public Class<Rows> replyType() {
            return Rows.class;
        }
    }

    /** The reply is the records of the {@link Duplicate}s of some partitions from one on: as many as fit, in key order. */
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

    /** A set that was opened only to answer is kept for {@code keptMillis}. */
    public RowSetHost(
            Scheduler scheduler, OpenRowSets sets, Budget budget, long keptMillis, Consumer<TableName> onDamage) {
        this.budget = budget;
        this.scheduler = scheduler;
        this.sets = sets;
        this.keptMillis = keptMillis;
        this.onDamage = onDamage;
    }

    public void start(Calls calls) {
        calls.answer(
                Find.class,
                find -> read(
                        find.subject(),
                        find.keys().count() <= FEW_KEYS,
                        rows -> find(rows, find.subject().seed(), find.keys())));
        calls.answer(
                ListDuplicates.class,
                list -> read(list.subject(), false, rows -> duplicates(rows, list.firstPartition())));
    }

    private <T> T read(Subject subject, boolean isQuick, Function<IndexedRows, T> reading) {
        IndexedRows rows = acquire(subject);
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

    private IndexedRows acquire(Subject subject) {
        RowSet set = subject.files();
        if (set == null) {
            IndexedRows rows = sets.acquireIfOpen(subject.id(), StripeSet.ALL);
            if (rows == null) {
                throw ErrorCode.UNAVAILABLE.because(
                        "No copy of " + subject.table() + " has those rows now. Try again.");
            }
            return rows;
        }
        try {
            IndexedRows rows = scheduler.await(sets.acquire(set, StripeSet.ALL, new KeyHash(subject.seed())));
            sets.keep(rows, keptMillis);
            return rows;
        } catch (RuntimeException e) {
            sets.release(set, StripeSet.ALL);
            throw e;
        }
    }

    /** The reply to a {@link Find}. Any thread. */
    public static Rows find(IndexedRows rows, long seed, Keys keys) {
        Schema unread = new Schema(List.of(""), 0);
        return new TableView(0, unread, new KeyHash(seed), List.of(), rows).lookupFirst(keys, REPLY_BYTES);
    }

    private static Duplicates duplicates(IndexedRows rows, int first) {
        List<byte[]> partitions = new ArrayList<>();
        int bits = DuplicateList.sliceBits(rows.set());
        for (int bytes = 0;
                first + partitions.size() < 1 << bits && bytes < REPLY_BYTES;
                bytes += partitions.getLast().length) {
            partitions.add(rows.duplicates(new Slice(bits, first + partitions.size())));
        }
        return new Duplicates(partitions);
    }
}
