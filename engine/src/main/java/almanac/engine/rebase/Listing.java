package almanac.engine.rebase;

import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.Slice;
import almanac.format.keyed.ValueAt;
import almanac.format.rule.Fate;
import almanac.format.rule.RebaseRule;

/**
 * Gathers one partition's part of an upload's {@link Report}. Where that may stop short, each partition has a few bytes,
 * and the report is stored up to the first row for which those didn't suffice. One thread at a time.
 */
final class Listing {
    /** The first partition has this part of a slice at least, so that the first pages are always stored. */
    private static final int FIRST_SHARE = 8;

    /** Rows that were edited during the upload are met only once, so this many times more of them are stored. */
    private static final int REBASED_FACTOR = 16;

    final RunBuffer fates = new RunBuffer();

    /** As {@link Report#storedBelow}. */
    long storedBelow;

    long bytes;
    private long room;

    /** The partitions of a round share a slice's worth. */
    Listing(Report soFar, long sliceBytes, Slice partition) {
        long share = Math.max(sliceBytes >> partition.bits(), partition.index() == 0 ? sliceBytes / FIRST_SHARE : 0);
        storedBelow = soFar.storedBelow();
        room = soFar.mayStop() ? REBASED_FACTOR * share : Long.MAX_VALUE;
    }

    void add(Batch batch, RebaseRule met) {
        if (isStored(batch)) {
            add(batch, met.fate(), met.isRebased());
        }
    }

    /** Takes out what an earlier round has listed of the key. */
    void hide(Batch batch) {
        if (isStored(batch)) {
            add(batch, new Fate(false, false, false, false, false, null, null), false);
        }
    }

    private boolean isStored(Batch batch) {
        long place = Report.placeOf(batch.keys.hash(batch.index()));
        if (room < 0) {
            storedBelow = Math.min(storedBelow, place);
        }
        return place < storedBelow;
    }

    private void add(Batch batch, Fate met, boolean isRebased) {
        ValueAt fate = ValueAt.of(met.encode());
        fates.add(batch.keys, batch.index(), fate);
        long size = (long) batch.keys.length(batch.index()) + fate.length();
        bytes += size;
        room -= isRebased ? size : REBASED_FACTOR * size;
    }
}
