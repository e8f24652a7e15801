package almanac.format.block;

import almanac.format.block.Pattern.Word;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Pattern} of a sample. What is rare is left to the tails, so one odd cell widens no row. */
final class PatternLearner {
    private static final int RARE_ONE_IN = 512;

    private final int rare;
    private final int shortest;
    private final int longest;

    /** For each position, how often each byte is there. */
    private final int[][] counts;

    private PatternLearner(List<byte[]> cells, int rare, int shortest, int longest) {
        this.rare = rare;
        this.shortest = shortest;
        this.longest = longest;
        counts = new int[longest][256];
        for (byte[] cell : cells) {
            if (cell.length >= shortest && cell.length <= longest) {
                for (int at = 0; at < cell.length; at++) {
                    counts[at][cell[at] & 0xff]++;
                }
            }
        }
    }

    /** Null if the cells are too long, or too unlike. */
    static @Nullable Pattern learn(List<byte[]> cells) {
        int[] lengths = cells.stream().mapToInt(cell -> cell.length).sorted().toArray();
        int rare = lengths.length / RARE_ONE_IN;
        int longest = lengths[lengths.length - 1 - rare];
        if (longest > Pattern.MAX_CELL_BYTES) {
            return null;
        }
        PatternLearner learner = new PatternLearner(cells, rare, lengths[rare], longest);
        Pattern lower = learner.withLettersFrom('a');
        Pattern upper = learner.withLettersFrom('A');
        return lower == null || (upper != null && upper.bits() < lower.bits()) ? upper : lower;
    }

    private @Nullable Pattern withLettersFrom(char ten) {
        Word word = null;
        for (int start = (longest - 1) & -Long.BYTES; start >= 0; start -= Long.BYTES) {
            word = wordAt(start, ten, word);
            if (word.bits() > Pattern.MAX_WORD_BITS) {
                return null;
            }
        }
        return new Pattern(shortest, longest, ten - ('9' + 1), word);
    }

    private Word wordAt(int start, char ten, @Nullable Word next) {
        long varying = 0;
        long constant = 0;
        long hexadecimal = 0;
        for (int at = start, shift = 0; at < longest && shift < Long.SIZE; at++, shift += Byte.SIZE) {
            Bits bits = bitsOf(counts[at]);
            if (Long.bitCount(bits.varying()) > 4 && isHexadecimal(counts[at], ten)) {
                bits = new Bits(0x0f, '0');
                hexadecimal |= 1L << shift;
            }
            varying |= bits.varying() << shift;
            constant |= bits.constant() << shift;
        }
        return new Word(varying, constant, hexadecimal, next);
    }

    private record Bits(long varying, long constant) {}

    private Bits bitsOf(int[] byteCounts) {
        int all = 0;
        int[] set = new int[Byte.SIZE];
        for (int value = 0; value < byteCounts.length; value++) {
            all += byteCounts[value];
            for (int left = byteCounts[value] == 0 ? 0 : value; left != 0; left &= left - 1) {
                set[Integer.numberOfTrailingZeros(left)] += byteCounts[value];
            }
        }
        long varying = 0;
        long constant = 0;
        for (int bit = 0; bit < Byte.SIZE; bit++) {
            if (Math.min(set[bit], all - set[bit]) > rare) {
                varying |= 1L << bit;
            } else if (2 * set[bit] > all) {
                constant |= 1L << bit;
            }
        }
        return new Bits(varying, constant);
    }

    private boolean isHexadecimal(int[] byteCounts, char ten) {
        int others = 0;
        for (int value = 0; value < byteCounts.length; value++) {
            boolean isDigit = (value >= '0' && value <= '9') || (value >= ten && value < ten + 6);
            others += isDigit ? 0 : byteCounts[value];
        }
        return others <= rare;
    }
}
