package almanac.engine.build;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.copy.Copies;
import almanac.engine.copy.FileReads;
import almanac.engine.core.ErrorCode;
import almanac.engine.node.Node;
import almanac.engine.task.Permits;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Decoder;
import almanac.format.codec.Codec;
import almanac.format.codec.Codecs;
import almanac.format.codec.Stripes;
import almanac.format.rows.FramePart;
import almanac.format.rows.HiddenRows;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.StripeSet;
import almanac.format.view.RowMatcher;
import almanac.format.view.TableView;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the packed rows that a builder sends with this node's copy of the previous file. See {@link FrameComparison}. Tasks only. */
public final class ComparingHost {
    /** Parts at once. Each keeps one thread busy, beside the lookups. */
    private static final int AT_ONCE = 6;

    private static final long KEPT_MILLIS = 30_000;

    /** One file's {@link HiddenRows} take at most this part of the budget. */
    private static final int BUDGET_PARTS = 32;

    private static final String SHARE = "(comparisons)";

    /** What the parts of one upload share. */
    private static final class Shared {
        final Charge charge;
        long usedMillis;
        private @Nullable HiddenRows hidden;

        Shared(Charge charge) {
            this.charge = charge;
        }

        synchronized HiddenRows hiddenOf(IndexedRows rows) {
            if (hidden == null) {
                hidden = new HiddenRows(rows, charge.bytes());
            }
            return hidden;
        }
    }

    private final Node node;
    private final FileReads files;
    private final Budget budget;
    private final Permits turns;
    private final Map<Long, Shared> byRowSet = new HashMap<>();

    public ComparingHost(Node node, Copies copies, Budget budget) {
        this.node = node;
        this.files = new FileReads(node.id(), node.scheduler(), copies);
        this.budget = budget;
        this.turns = new Permits(node.scheduler(), AT_ONCE);
    }

    public void start() {
        node.calls().answerAtOnce(CompareCall.TAG, message -> node.scheduler().spawn(() -> inTurn(message)));
    }

    private byte[] inTurn(Decoder message) {
        return turns.with(() -> node.scheduler().asBulk(() -> answer(message)));
    }

    private byte[] answer(Decoder message) {
        byte[][] reply = {CompareCall.Reply.cannot()};
        Tasks.attempt("compare rows", () -> {
            CompareCall call = CompareCall.decode(message);
            Shared shared = sharedBy(call);
            reply[0] = files.readFrom(
                    call.table(),
                    call.baseVersion(),
                    (file, version) -> compare(call, FramePart.decode(message), shared, file, version)
                            .encode());
        });
        return reply[0];
    }

    private Shared sharedBy(CompareCall compare) {
        long rowSet = compare.rowSet();
        Shared shared = byRowSet.get(rowSet);
        if (shared == null) {
            shared = new Shared(budget.open(SHARE));
            long bytes = Math.min(HiddenRows.bytesFor(compare.setRows()), budget.bytes() / BUDGET_PARTS);
            // Without room the comparison is only slower.
            var _ = shared.charge.tryAdd(bytes);
            byRowSet.put(rowSet, shared);
            node.scheduler().start("forget hidden rows", () -> forgetOnceIdle(rowSet));
        }
        shared.usedMillis = node.nowMillis();
        return shared;
    }

    private void forgetOnceIdle(long rowSet) {
        Shared shared = requireNonNull(byRowSet.get(rowSet));
        do {
            node.scheduler().sleep(KEPT_MILLIS);
        } while (node.nowMillis() - shared.usedMillis < KEPT_MILLIS);
        byRowSet.remove(rowSet);
        shared.charge.close();
    }

    private static CompareCall.Reply compare(
            CompareCall compare, FramePart part, Shared shared, TableView file, long version) {
        IndexedRows rows = file.rows();
        if (rows == null
                || rows.set().id() != compare.rowSet()
                || !rows.stripes().holdsAll(StripeSet.ofShards(part.filled(), Stripes.COUNT))) {
            throw ErrorCode.UNAVAILABLE.because("No copy of " + compare.table() + " has those rows now.");
        }
        MatchedNumbers numbers = new MatchedNumbers(version <= compare.uploadBase());
        Codec better = RowMatcher.match(file, shared.hiddenOf(rows), part, numbers);
        return new CompareCall.Reply(
                version,
                numbers.kept(),
                Repeats.encode(numbers.repeated()),
                numbers.strays(),
                numbers.replaced(),
                better == null ? new byte[0] : Codecs.toBytes(better));
    }
}
