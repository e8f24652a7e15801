package almanac.engine.rebase;

import almanac.engine.core.TableName;
import almanac.engine.history.MergeStamps;
import almanac.engine.history.ObjectWriter;
import almanac.engine.history.Traces;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Nearby;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Run;
import almanac.format.keyed.Slice;
import almanac.format.keyed.ValueAt;
import almanac.format.keyed.Values;
import almanac.format.rule.MergeStamp;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a replace meet the keys whose last merges came up to its base. They may be millions, so it reads rows in batches, and for a
 * difference only those of the keys that differ. Tasks only.
 */
public final class EarlierMerges {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierMerges.class);
    private static final long LOGGED_MILLIS = 100;

    /** A practice takes at most this part of the keys. */
    private static final int PRACTICE_SHARE = 4;

    private final Node node;
    private final TableName name;
    private final Table table;
    private final Replacement sent;
    private final MergeTerms terms;
    private final MergeStamps stamps;
    private final Batches batches;

    /** As {@link MergePass#run} takes them. */
    private final long bytes;

    private final int bits;
    private final long sliceBytes;

    /** The file was built on that table. */
    EarlierMerges(Node node, TableName name, Table table, Replacement sent, MergeTerms terms) {
        this.node = node;
        this.name = name;
        this.table = table;
        this.sent = sent;
        this.terms = terms;
        this.stamps = MergeStamps.inFile(node, table.hash(), table.standing(), Lane.BULK);
        this.batches = new Batches(node, name, table, sent, Nearby.NONE, Lane.BULK);
        long keys = Math.min(
                stamps.keys(),
                sent.changes() == null ? Long.MAX_VALUE : sent.file().stack().storedRows());
        long stampBytes = Run.bytes(stamps.runs());
        this.bytes = stampBytes
                + Math.max(
                        table.base().file().stack().likelyBytesOf(keys),
                        sent.file().stack().likelyBytesOf(keys));
        this.bits = Math.max(
                stamps.sliceBits(), Slice.bitsToSplit(bytes, node.sizes().sliceBytes()));
        this.sliceBytes = (Traces.HEAP_FACTOR * stampBytes + 2 * bytes) >> bits;
    }

    /**
     * Has the table's row files, which lack its merges, meet some of those, and keeps nothing. The real pass takes three times as long
     * while its code is cold. It goes a slice at a time, which leaves the compiler the most time for the fewest keys.
     */
    public static void practise(Node node, TableName name, Table table, MergeTerms terms, BooleanSupplier isWanted) {
        Replacement unmerged =
                Replacement.of(table.columns(), FileLayer.of(table.base().file().rowSet()));
        new EarlierMerges(node, name, table, unmerged, terms).practise(isWanted);
    }

    private void practise(BooleanSupplier isWanted) {
        batches.readOnlyAtHolders();
        long slices = (1L << bits) / Math.max(PRACTICE_SHARE, stamps.keys() / Rebaser.PRACTISED_KEYS);
        for (int index = 0; index < slices && isWanted.getAsBoolean(); index++) {
            Slice slice = new Slice(bits, index);
            node.workspace().run(name.tenant(), MergePass.heldBytes(sliceBytes, bytes >> bits), () -> {
                MergeMeetings met = new MergeMeetings(table, sent);
                meet(slice, met);
                var _ = node.compute(() -> List.of(met.rows.take(bits), met.fates.take(bits)));
            });
        }
    }

    Replacement meet(Supplier<ObjectWriter> objects, Consumer<FileRef> onSaved) {
        node.fileRows().openIfUnheld(FileRows.Source.of(name, table));
        node.fileRows().openIfUnheld(new FileRows.Source(name, table.snapshot().seed(), sent.file()));
        long startMillis = node.nowMillis();
        Replacement next = new MergePass(node, name, table, sent, objects)
                .announcing(onSaved)
                .run(bytes, bits, sliceBytes, this::meet);
        long millis = node.nowMillis() - startMillis;
        if (millis >= LOGGED_MILLIS) {
            LOG.info("A file of {} met up to {} merged keys in {} ms", name, stamps.keys(), millis);
        }
        return next;
    }

    private void meet(Slice slice, MergeMeetings met) {
        long endedMillis = table.standing().endedMillis();
        MergeStamps.Stamped all =
                stamps.walk(slice, stamp -> stamp.isInFile(endedMillis) && stamp.millis() <= terms.baseMillis());
        MergeStamps.Stamped keys = sent.changes() == null ? all : differing(slice, all, met);
        batches.feed(batches.ofKeys(keys.keys(), slice), batch -> {
            while (batch.next()) {
                meet(batch, keys.stamps().get(batch.index()), met);
            }
            return true;
        });
    }

    /** Any other key has its merge's row in the file too. */
    private MergeStamps.Stamped differing(Slice slice, MergeStamps.Stamped all, MergeMeetings met) {
        Values own = node.slices(table.hash(), Nearby.NONE, Lane.BULK)
                .find(sent.file().layers(), slice, all.keys());
        return node.compute(() -> {
            MergeStamps.Stamped some = new MergeStamps.Stamped(new KeyBatch(0), new ArrayList<>());
            List<MergeStamp> stamped = all.stamps();
            for (int index = 0; index < stamped.size(); index++) {
                MergeStamp stamp = stamped.get(index);
                if (own.has(index)) {
                    some.keys().add(all.keys(), index);
                    some.stamps().add(stamp);
                } else if (terms.keeps(stamp)) {
                    met.leaveOut(stamp, stamp.state() == MergeStamp.State.ROW);
                }
            }
            return some;
        });
    }

    private void meet(Batch batch, MergeStamp stamp, MergeMeetings met) {
        if (terms.keeps(stamp)) {
            met.leaveOut(stamp, batch.fresh.isRow());
        }
        boolean isSame = batch.old.isRow()
                ? batch.fresh.isRow() && met.keepsPositions() && batch.old.hasBytesOf(batch.fresh)
                : !batch.fresh.isRow();
        if (!isSame) {
            byte[] merged = cellsOf(batch.old);
            byte[] own = cellsOf(batch.fresh);
            met.meetEarlier(
                    batch.keys.key(batch.index()),
                    stamp,
                    new MergeMeetings.Rows(merged, merged, own, own, true),
                    terms);
        }
    }

    private static byte @Nullable [] cellsOf(ValueAt row) {
        return row.isRow() ? Arrays.copyOfRange(row.bytes, row.from, row.to) : null;
    }
}
