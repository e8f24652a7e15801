package almanac.format.keyed;

import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Puts records that are all in memory into key order. Any threads may add records, and then each walk slices of
 * their own.
 */
public final class RecordSorter {
    /** Takes one record of each key, in key order. It may keep them. */
    public interface Visitor {
        void visit(long hash, Records at);
    }

    /** Gives the cells of a key that has several records. Their order is that in which they were added. */
    public interface Choice {
        byte[] choose(Duplicate rows, byte[] key);
    }

    private final KeyHash hash;
    private final int bits;
    private final Encoder[] slices;

    /** The records are kept apart in slices of so many bits. */
    public RecordSorter(KeyHash hash, int bits) {
        this.hash = hash;
        this.bits = bits;
        this.slices = new Encoder[1 << bits];
        Arrays.setAll(slices, _ -> new Encoder());
    }

    public int bits() {
        return bits;
    }

    public void addAll(Records records) {
        while (records.next()) {
            Encoder slice = slices[bits == 0 ? 0 : KeyHash.partition(records.hash(hash), bits)];
            synchronized (slice) {
                records.copyTo(slice);
            }
        }
    }

    /** One with only those of its records so far that are in a slice of at most its bits. Other threads may be adding. */
    public RecordSorter copyOf(Slice slice) {
        RecordSorter copy = new RecordSorter(hash, bits);
        for (Slice part : slice.split(bits)) {
            Encoder records = slices[part.index()];
            synchronized (records) {
                copy.slices[part.index()].raw(records.array(), 0, records.size());
            }
        }
        return copy;
    }

    /** The slice has at most as many bits as the sorter. */
    public void visit(Slice slice, Choice choice, Visitor visitor) {
        slice.split(bits).forEach(part -> visit(slices[part.index()], choice, visitor));
    }

    /** The records of the slice of its own in which that one lies, in any order. */
    public Records around(Slice slice) {
        return Records.of(slices[KeyHash.partition(slice.firstHash(), bits)]);
    }

    /** All its records as one keyed file, with no buffer in between. Only if some key has several are they sorted twice. */
    public FileRef toFile(Choice choice) {
        int rows = Arrays.stream(slices).mapToInt(RecordSorter::count).sum();
        return toFile(choice, rows, Math.toIntExact(bytes()));
    }

    private FileRef toFile(Choice choice, int mostRows, int mostBytes) {
        int[] rows = {0};
        int[] bytes = {0};
        KeyedFileWriter writer = new KeyedFileWriter(0, false, mostRows, mostBytes);
        visit(Slice.ALL, choice, (keyHash, at) -> {
            writer.add(keyHash, at.array(), at.start(), at.length());
            rows[0]++;
            bytes[0] += at.length();
        });
        return rows[0] == mostRows ? FileRef.inlineKeyed(writer.finish()) : toFile(choice, rows[0], bytes[0]);
    }

    private static int count(Encoder records) {
        int count = 0;
        for (Records at = Records.of(records); at.next(); ) {
            count++;
        }
        return count;
    }

    /** Each is as many bits of a record's hash as fit, in signed order, above where the record starts. */
    private long[] orderOf(Encoder records, long startMask) {
        long[] order = new long[count(records)];
        Records all = Records.of(records);
        for (int row = 0; all.next(); row++) {
            order[row] = (all.hash(hash) << bits ^ Long.MIN_VALUE) & ~startMask | all.start();
        }
        Arrays.sort(order);
        return order;
    }

    private void visit(Encoder records, Choice choice, Visitor visitor) {
        int startBits = Integer.SIZE - Integer.numberOfLeadingZeros(records.size());
        long startMask = (1L << startBits) - 1;
        long[] order = orderOf(records, startMask);
        int count = order.length;
        for (int from = 0, to = 0; from < count; from = to) {
            while (to < count && (order[to] ^ order[from]) >>> startBits == 0) {
                to++;
            }
            if (to - from == 1) {
                Records only = recordAt(records, order[from] & startMask);
                visitor.visit(only.hash(hash), only);
            } else {
                visitTied(
                        Arrays.stream(order, from, to).mapToObj(tied -> recordAt(records, tied & startMask)),
                        choice,
                        visitor);
            }
        }
    }

    private void visitTied(Stream<Records> tied, Choice choice, Visitor visitor) {
        Map<Key, Duplicate> byKey = new TreeMap<>();
        tied.forEach(at -> byKey.compute(
                Key.of(hash, at.key()), (_, rows) -> rows == null ? Duplicate.of(at.value()) : rows.and(at.value())));
        byKey.forEach((key, rows) -> {
            Encoder chosen = new Encoder();
            Records.write(key.bytes(), choice.choose(rows, key.bytes()), chosen);
            visitor.visit(key.hash(), recordAt(chosen, 0));
        });
    }

    private static Records recordAt(Encoder records, long start) {
        Records at = new Records(records.array(), (int) start, records.size());
        at.next();
        return at;
    }

    /** Of all its records, once no thread is adding any. */
    public long bytes() {
        return Arrays.stream(slices).mapToLong(Encoder::size).sum();
    }
}
