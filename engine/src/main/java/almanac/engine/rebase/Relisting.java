package almanac.engine.rebase;

import almanac.engine.core.Page;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.Nearby;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Row;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.rule.Fate;
import almanac.format.rule.RebaseRule;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of an upload's {@link Report} that isn't stored. It is worked out for each page, by having the version before
 * the upload meet the upload's file again.
 *
 * @param fromHash where that part begins
 */
public record Relisting(Terms terms, long fromHash) {
    private static final int PAGE_BYTES = 8 << 20;

    /** A page may be short, or empty, where few of the entries are counted. */
    private static final int SLICES_PER_PAGE = 32;

    /** A row of a report. */
    public record Listed(Key key, Fate fate) {}

    /** Whether the row of that hash is in this part. */
    public boolean covers(long hash) {
        return Long.compareUnsigned(hash, fromHash) >= 0;
    }

    /** {@code stored} are the report's runs and {@code merges} those of its merged rows, and the cursor of the next page is a hash. */
    public Page<Listed> page(
            Node node,
            TableName name,
            Table earlier,
            Table after,
            List<Run> stored,
            List<Run> merges,
            long firstHash,
            int limit) {
        Base.Live content = (Base.Live) earlier.base().content();
        Table before = new Table(earlier.snapshot(), earlier.base().with(content.with(after.columnsOf(earlier))));
        Replacement replacement =
                Replacement.of(after.columns(), after.base().file()).with(MetMerges.reporting(merges));
        Batches batches = new Batches(node, name, before, replacement, Nearby.NONE, ObjectStore.Lane.BULK);
        RebaseRule rule = Rebased.nothing(terms, false).rule(before, replacement);
        List<Layer> edits = Run.layers(before.snapshot().edits());
        List<Layer> fates = Run.layers(stored);
        long entries = edits.stream().mapToLong(layer -> layer.files().rows()).sum();
        int bits = Math.max(
                Slice.bitsFor(
                        Stream.concat(edits.stream(), fates.stream()).toList(),
                        node.sizes().sliceBytes()),
                Slice.bitsToSplit(entries, 2L * limit + 64));
        Gathered page = new Gathered(firstHash, limit);
        int finestBits = Slice.bitsToSplit(entries, 1);
        long from = firstHash;
        for (int slices = 0; slices < SLICES_PER_PAGE; slices++) {
            Slice slice = new Slice(bits, KeyHash.partition(from, bits));
            Batch batch;
            try {
                batch = batches.ofEdits(
                        edits, 0, List.of(), slice, bits < finestBits ? Batches.limitOfSlice() : _ -> {});
            } catch (TooWideException _) {
                bits++;
                continue;
            }
            MergeCursor known = node.layers().open(fates, before.hash(), slice, ObjectStore.Lane.BULK);
            page.begin(known);
            batches.feed(batch, ready -> page.add(ready, rule));
            page.addForgottenBefore(null);
            if (page.next != null || slice.lastHash() == Slice.ALL.lastHash()) {
                return new Page<>(page.items, page.next);
            }
            from = slice.lastHash() + 1;
        }
        return new Page<>(page.items, Page.cursor(from));
    }

    /** One thread at a time. */
    private static final class Gathered {
        final List<Listed> items = new ArrayList<>();
        final long firstHash;
        final int limit;
        long bytes;

        /** The cursor, once the page is full. */
        @Nullable
        String next;

        /** At the slice's next stored row, if it has one more. */
        @Nullable
        MergeCursor stored;

        Gathered(long firstHash, int limit) {
            this.firstHash = firstHash;
            this.limit = limit;
        }

        void begin(MergeCursor rows) {
            stored = rows.next() ? rows : null;
        }

        boolean add(Batch batch, RebaseRule rule) {
            while (next == null && batch.next()) {
                Key key = batch.keys.key(batch.index());
                addForgottenBefore(key);
                if (batch.meet(rule).isCounted()) {
                    add(key, rule.fate());
                }
            }
            return next == null;
        }

        /** The stored rows up to a key of which the table had no entry any more when the upload was committed. */
        void addForgottenBefore(@Nullable Key key) {
            while (stored != null && (key == null || stored.compareTo(key) <= 0)) {
                if (key == null || stored.compareTo(key) < 0) {
                    add(stored.key(), Fate.decode(stored.value()));
                }
                begin(stored);
            }
        }

        private void add(Key key, Fate fate) {
            if (next != null || !fate.isCounted() || Long.compareUnsigned(key.hash(), firstHash) < 0) {
                return;
            }
            // Keys of one hash stay on one page, since the cursor can't tell them apart.
            if ((items.size() >= limit || bytes > PAGE_BYTES)
                    && key.hash() != items.getLast().key().hash()) {
                next = Page.cursor(key.hash());
                return;
            }
            items.add(new Listed(key, fate));
            bytes += key.bytes().length + bytesOf(fate.before()) + bytesOf(fate.after());
        }

        private static long bytesOf(@Nullable Row row) {
            return row == null ? 0 : row.bytes();
        }
    }
}
