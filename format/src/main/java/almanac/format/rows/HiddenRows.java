package almanac.format.rows;

import almanac.format.codec.Stripes;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/**
 * The rows of a row set that a difference may hide, as a bit for each stretch of positions. A row without its bit is sure to
 * stand, so a comparison needn't search the differences for it. Bits are only ever added, a stripe at a time. Any thread.
 */
public final class HiddenRows {
    private static final int KEYS_PER_PASS = 128;
    private static final int SLICE_BYTES = 256 << 10;

    private static final class Stripe {
        /** A hint that a thread holds its monitor. */
        final AtomicBoolean isBusy = new AtomicBoolean();

        /** Of each layer whose keys have their bits, its first file in this stripe. */
        List<KeyedFile> marked = List.of();

        /** False if rows of a repeated key lack their bits. */
        volatile boolean isComplete = true;
    }

    private final Stripe[] stripes = new Stripe[Stripes.COUNT];
    private final AtomicLongArray bits;
    private final int shift;

    /** With fewer bytes, more rows share a bit. */
    public HiddenRows(IndexedRows rows, long mostBytes) {
        long positions = rows.all().positions();
        shift = Slice.bitsToSplit(positions, Math.max(1, Math.min(2 * rows.set().rows(), mostBytes * Byte.SIZE)));
        bits = new AtomicLongArray(Math.toIntExact((positions >>> shift) / Long.SIZE + 1));
        Arrays.setAll(stripes, _ -> new Stripe());
    }

    /** The most that is of use for a set. */
    public static long bytesFor(long rows) {
        return 2 * rows / Byte.SIZE + 1;
    }

    /** Adds what these differences have in those stripes. Threads that come together share the work. */
    public void mark(IndexedRows rows, List<OpenLayer> differences, List<Integer> wanted) {
        List<Integer> busy = new ArrayList<>();
        for (int stripe : wanted) {
            if (!stripes[stripe].isBusy.getAndSet(true)) {
                markStripe(rows, differences, stripe);
            } else {
                busy.add(stripe);
            }
        }
        for (int stripe : busy) {
            markStripe(rows, differences, stripe);
        }
    }

    /** The first position from one on whose row may be hidden, or else {@code end}. */
    long next(int stripe, long from, long end) {
        if (!stripes[stripe].isComplete) {
            return from;
        }
        for (long bit = from >>> shift; bit << shift < end; bit = (bit | (Long.SIZE - 1)) + 1) {
            long word = bits.get((int) (bit / Long.SIZE)) >>> bit;
            if (word != 0) {
                return Math.clamp((bit + Long.numberOfTrailingZeros(word)) << shift, from, end);
            }
        }
        return end;
    }

    long wordOf(long position) {
        return bits.getPlain((int) ((position >>> shift) / Long.SIZE));
    }

    private void markStripe(IndexedRows rows, List<OpenLayer> differences, int number) {
        Stripe stripe = stripes[number];
        Slice slice = new Slice(Stripes.BITS, number);
        synchronized (stripe) {
            if (stripe.marked.isEmpty() && !differences.isEmpty()) {
                stripe.isComplete = rows.lastRowsOfDuplicates(slice, this::set);
            }
            List<KeyedFile> files = new ArrayList<>();
            for (OpenLayer layer : differences) {
                files.add(layer.fileFor(slice.firstHash()));
                if (!stripe.marked.contains(files.getLast())) {
                    mark(rows, layer, slice);
                }
            }
            stripe.marked = files;
            stripe.isBusy.set(false);
        }
    }

    private void mark(IndexedRows rows, OpenLayer layer, Slice stripe) {
        RowSearch search = rows.search(KEYS_PER_PASS);
        long[] hashes = new long[KEYS_PER_PASS];
        int sliceBits = Integer.numberOfTrailingZeros(layer.files().length)
                + Slice.bitsToSplit(layer.fileFor(stripe.firstHash()).bytes().byteSize(), SLICE_BYTES);
        for (Slice slice : stripe.split(sliceBits)) {
            MergeCursor at = MergeCursor.of(List.of(layer), rows.all().hash(), slice);
            LongStream.Builder positions = LongStream.builder();
            for (int count = KEYS_PER_PASS; count == KEYS_PER_PASS; ) {
                for (count = 0; count < KEYS_PER_PASS && at.next(); count++) {
                    hashes[count] = at.hash();
                }
                search.candidates(hashes, count, positions);
            }
            set(positions.build().toArray());
        }
    }

    /** An atomic write waits for its own cache miss, so their words are read first. */
    private void set(long[] positions) {
        for (int from = 0; from < positions.length; from += KEYS_PER_PASS) {
            int to = Math.min(positions.length, from + KEYS_PER_PASS);
            long allSet = 1;
            for (int at = from; at < to; at++) {
                allSet &= wordOf(positions[at]) >>> (positions[at] >>> shift);
            }
            for (int at = from; at < to && allSet == 0; at++) {
                set(positions[at]);
            }
        }
    }

    private void set(long position) {
        long bit = position >>> shift;
        bits.getAndAccumulate((int) (bit / Long.SIZE), 1L << bit, (word, more) -> word | more);
    }
}
