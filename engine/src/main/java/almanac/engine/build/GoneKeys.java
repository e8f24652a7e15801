package almanac.engine.build;

import almanac.engine.admit.Charge;
import almanac.format.cells.Key;
import almanac.format.keyed.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Names the rows of a file that an upload lacks, which takes a call to its holders for each row file. An upload in the same order
 * has that done while it arrives, for the row files that it has passed. Such an answer is used only if exactly the same rows are
 * still lacking at the end. Tasks only.
 */
final class GoneKeys {
    /** The most rows that are named in one go. */
    static final int AT_ONCE = 32 << 10;

    /** About what a named row takes of the heap, beside its key's bytes. */
    private static final int KEY_BYTES = 80;

    @SuppressWarnings("ArrayRecordComponent")
    private record Named(long[] numbers, List<Key> standing) {}

    private final NumberedFile file;
    private final Map<Integer, Named> ahead = new HashMap<>();

    GoneKeys(NumberedFile file) {
        this.file = file;
    }

    /** The numbers of a row file's rows that neither bitmap has. Any thread. */
    int[] lackingIn(int rowFile, RoaringBitmap repeated, RoaringBitmap replaced) {
        long first = file.file().rowSet().firstRow(rowFile);
        long end = file.file().rowSet().firstRow(rowFile + 1);
        RoaringBitmap lacking = RoaringBitmap.or(repeated.selectRange(first, end), replaced.selectRange(first, end));
        lacking.flip(first, end);
        return lacking.toArray();
    }

    /** Returns false if the keys would take the charge past so many bytes, or those rows are too many. */
    boolean nameAhead(int rowFile, int[] lacking, Charge charge, long mostBytes) {
        if (lacking.length > AT_ONCE) {
            return false;
        }
        if (lacking.length == 0) {
            return true;
        }
        long[] numbers = numbers(lacking, 0);
        List<Key> keys = lookUp(file.onlyAtHolders(), rowFile, numbers);
        long bytes = (long) KEY_BYTES * numbers.length
                + keys.stream().mapToLong(key -> key.bytes().length).sum();
        boolean fits = charge.bytes() + bytes <= mostBytes && charge.tryAdd(bytes);
        if (fits) {
            ahead.put(rowFile, new Named(numbers, keys));
        }
        return fits;
    }

    /** The keys that stand in the file, of up to {@link #AT_ONCE} lacking rows of one row file from that index on. */
    List<Key> standing(int rowFile, int[] lacking, int from) {
        long[] numbers = numbers(lacking, from);
        Named named = ahead.remove(rowFile);
        return named != null && Arrays.equals(named.numbers(), numbers)
                ? named.standing()
                : lookUp(file, rowFile, numbers);
    }

    private static long[] numbers(int[] lacking, int from) {
        return Arrays.stream(lacking, from, Math.min(lacking.length, from + AT_ONCE))
                .mapToLong(Integer::toUnsignedLong)
                .toArray();
    }

    private static List<Key> lookUp(NumberedFile file, int rowFile, long[] numbers) {
        List<Key> keys = file.keysOf(rowFile, numbers);
        List<Key> standing = new ArrayList<>();
        List<Integer> doubtful = new ArrayList<>();
        var _ = file.local().compute(() -> {
            // Only a key that a difference has may have been removed before, or stand in another row.
            Value[] differences = file.differencesOf(keys);
            for (int index = 0; index < differences.length; index++) {
                if (differences[index] == null) {
                    standing.add(keys.get(index));
                } else if (!differences[index].kind().deletes()) {
                    doubtful.add(index);
                }
            }
            return true;
        });
        file.lookUp(doubtful.stream().map(keys::get).toList(), (position, _, number) -> {
            if (number == numbers[doubtful.get(position)]) {
                standing.add(keys.get(doubtful.get(position)));
            }
        });
        return standing;
    }
}
