package almanac.engine.lookup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.copy.Copies;
import almanac.engine.copy.Copy;
import almanac.engine.core.AlmanacException;
import almanac.engine.node.Node;
import almanac.engine.storage.OpenRowSets;
import almanac.engine.storage.ShardCall;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Decoder;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.MissingShardException;
import almanac.format.rows.StripeSet;
import almanac.format.view.TableView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Answers other nodes' {@link ShardCall}s. The copy's present rows are read on the thread that brings the call, if they are in
 * memory. A task reads those on the disk, and those of a file that is staged or has just been replaced.
 */
record OwnShards(Node node, Copies copies, OwnCopies own, OpenRowSets sets, Budget budget) {
    private static final Schema UNREAD = new Schema(List.of(""), 0);

    void start() {
        node.calls().answerAtOnce(ShardCall.TAG, this::answer);
    }

    private CompletableFuture<byte[]> answer(Decoder message) {
        ShardCall call = ShardCall.decode(message);
        Rows rows = atOnce(call);
        if (rows != null) {
            return completedFuture(ShardCall.reply(rows));
        }
        if (!call.isOfLookup()) {
            return completedFuture(ShardCall.cannot());
        }
        Charge charge = budget.open(call.table().tenant());
        try {
            Lookups.chargeTask(charge, call.keys());
        } catch (AlmanacException noRoom) {
            return completedFuture(ShardCall.cannot());
        }
        return node.scheduler().spawn(() -> {
            try (charge) {
                return inTask(call, charge);
            } catch (AlmanacException overloaded) {
                return ShardCall.cannot();
            }
        });
    }

    private @Nullable Rows atOnce(ShardCall call) {
        Copy copy = copies.get(call.table());
        TableView view = copy == null ? null : copy.view();
        IndexedRows held = view == null ? null : view.rows();
        if (copy == null || view == null || held == null || held.set().id() != call.set() || !call.isLight()) {
            return null;
        }
        try {
            Rows rows = own.ifAtHand(copy, view, call.keys(), (from, keys) -> find(from, keys, call));
            if (rows != null && call.isOfLookup()) {
                copy.countKeys(rows.count());
            }
            return rows;
        } catch (MissingShardException moving) {
            return null;
        }
    }

    private byte[] inTask(ShardCall call, Charge charge) {
        KeyHash hash = new KeyHash(call.seed());
        StripeSet stripes = StripeSet.of(call.keys(), hash);
        Copy copy = copies.get(call.table());
        IndexedRows held = sets.acquireIfOpen(call.set(), stripes);
        if (held == null) {
            return ShardCall.cannot();
        }
        try {
            TableView present = copy == null ? null : copy.view();
            TableView view = present != null && held.equals(present.rows())
                    ? present
                    : new TableView(0, UNREAD, hash, List.of(), held);
            Rows rows = own.elsewhere(call.table(), copy, view, call.keys(), (from, keys) -> find(from, keys, call));
            if (copy != null) {
                copy.countKeys(call.keys().count());
            }
            charge.add(rows == null ? 0 : 2L * rows.bytes().length);
            return ShardCall.reply(rows);
        } catch (CorruptFileException | CompletionException unreadable) {
            sets.forget(held.set());
            copies.reportDamage(call.table());
            return ShardCall.cannot();
        } finally {
            sets.release(held);
        }
    }

    private static @Nullable Rows find(TableView view, Keys keys, ShardCall call) {
        return view.below(view.layers().size()).lookup(keys, call.mostBytes());
    }
}
