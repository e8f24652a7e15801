package almanac.engine.rebase;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.cluster.Call;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.Nearby;
import almanac.engine.task.Permits;
import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out partitions of a {@link Round} on a serving node. A table's holders have its edits and both files at hand, so
 * only what changes travels. Where the files have shards, a host reads those that it lacks at their holders. A builder that gets no answer does the work itself.
 */
public final class RebaseHost {
    /** Partitions at once, if there is memory for them. Each keeps about one thread busy, beside the lookups. */
    static final int AT_ONCE = 6;

    private static final int LEAST_AT_ONCE = 4;

    /** They take at most this part of the budget. */
    private static final int BUDGET_PARTS = 4;

    private static final String SHARE = "(rebases)";

    /** A {@link Round}, with its table in stored form, and one of its partitions. */
    @JsonTypeName("meet-edits")
    public record Meet(
            TableName table,
            byte[] snapshot,
            byte[] base,
            Replacement replacement,
            Rebased soFar,
            List<Run> runs,
            @Nullable List<Run> named,
            Round.Mode mode,
            int leastBits,
            int partition)
            implements Call<Round.Met> {
        static Meet of(TableName name, Round round, int partition) {
            return new Meet(
                    name,
                    round.table().snapshot().encode().inlineBytes(),
                    round.table().base().encode().inlineBytes(),
                    round.replacement(),
                    round.soFar(),
                    round.runs(),
                    round.named(),
                    round.mode(),
                    round.leastBits(),
                    partition);
        }

        @Override
        public Class<Round.Met> replyType() {
            return Round.Met.class;
        }

        private Round round() {
            return new Round(
                    new Table(Snapshot.decode(snapshot), Base.decode(base)),
                    replacement,
                    soFar,
                    runs,
                    named,
                    mode,
                    leastBits);
        }
    }

    /** Asks for a partition to be read for a {@link ReadAhead}. The reply tells whether it is kept. */
    @JsonTypeName("read-edits")
    public record Read(Meet meet) implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    private interface Work<T> {
        T on(Round round, Batches batches, Slice partition);
    }

    private final Node node;
    private final LocalTables local;
    private final Budget budget;
    private final Consumer<TableName> onDamage;
    private final int atOnce;
    private final Permits turns;
    private final EarlyBatches early;

    public RebaseHost(Node node, LocalTables local, Budget budget, Consumer<TableName> onDamage) {
        this.node = node;
        this.local = local;
        this.budget = budget;
        this.onDamage = onDamage;
        this.atOnce = Math.clamp(budget.bytes() / BUDGET_PARTS / node.sizes().runFileBytes(), LEAST_AT_ONCE, AT_ONCE);
        this.turns = new Permits(node.scheduler(), atOnce);
        this.early = new EarlyBatches(node.scheduler(), budget);
    }

    public void start() {
        node.calls().answer(Meet.class, meet -> turns.with(() -> answer(meet)));
        node.calls().answer(Read.class, read -> turns.with(() -> readAhead(read.meet())));
    }

    private Round.Met answer(Meet meet) {
        return withFiles(
                meet,
                (round, batches, partition) -> round.meet(
                        node,
                        batches,
                        partition.index(),
                        round.partitionBytes(node.sizes()),
                        round.isPlainFirst() ? early.take(meet, partition) : new HashMap<>()));
    }

    private boolean readAhead(Meet meet) {
        return withFiles(
                meet,
                (round, batches, partition) -> early.keep(
                        meet, partition, charge -> round.readAhead(node.sizes(), batches, partition.index(), charge)));
    }

    private <T> T withFiles(Meet meet, Work<T> work) {
        Round round = meet.round();
        List<RowSet> sets = Stream.of(
                        round.table().base().file(), round.replacement().file())
                .map(FileLayer::rowSet)
                .filter(set -> !set.isEmpty())
                .toList();
        boolean isSplit = sets.stream().anyMatch(set -> set.shards() > 1);
        Slice partition = new Slice(round.partitionBits(node.sizes()), meet.partition());
        int memoryBytes = node.sizes().runFileBytes();
        try (Charge _ = budget.charge(SHARE, Math.min(memoryBytes, budget.bytes() / BUDGET_PARTS / atOnce));
                Nearby nearby = local.borrow(round.files(), sets, StripeSet.ofKey(partition.firstHash()))) {
            if (!isSplit && nearby.rows().size() < sets.size()) {
                throw ErrorCode.UNAVAILABLE.because("No copy of " + meet.table() + " has those rows now.");
            }
            Batches batches =
                    new Batches(node, meet.table(), round.table(), round.replacement(), nearby, ObjectStore.Lane.BULK);
            return node.scheduler().asBulk(() -> work.on(round, batches, partition));
        } catch (TooWideException _) {
            throw ErrorCode.UNAVAILABLE.because("That part of a rebase is too large for a reply.");
        } catch (CorruptFileException | CompletionException | InternalError unreadable) {
            // A mapped page that can't be read is an Error, which comes back from another thread wrapped.
            onDamage.accept(meet.table());
            throw ErrorCode.UNAVAILABLE.because("A node's copy of " + meet.table() + " is damaged.");
        }
    }
}
