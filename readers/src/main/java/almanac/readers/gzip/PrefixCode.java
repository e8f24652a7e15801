package almanac.readers.gzip;

import java.util.Arrays;

/**
 * A Huffman code of a deflate block. An <em>entry</em> has, from its lowest byte: the bits of the code and its extra bits together,
 * those of the code alone, and two bytes of value. 0 is no entry.
 */
final class PrefixCode {
    static final int MAX_BITS = 15;

    private final int[] meanings;
    private final int[] table;
    private final int first;
    private final int tableBits;
    private final int[] counts = new int[MAX_BITS + 1];

    /** In the order of their codes. */
    private final int[] entries;

    /**
     * @param meanings each symbol's entry if its code had no bits
     * @param table gets, from {@code first} on, the entry for each {@code tableBits} bits, or 0 if their code is longer
     */
    PrefixCode(int[] meanings, int[] table, int first, int tableBits) {
        this.meanings = meanings;
        this.table = table;
        this.first = first;
        this.tableBits = tableBits;
        entries = new int[meanings.length];
    }

    /** False unless the lengths use up all codes or, as zlib allows, are at most one of one bit. */
    boolean build(byte[] lengths, int from, int symbols) {
        Arrays.fill(counts, 0);
        for (int symbol = 0; symbol < symbols; symbol++) {
            counts[lengths[from + symbol]]++;
        }
        int[] next = new int[MAX_BITS + 2];
        int unused = 1;
        for (int bits = 1; bits <= MAX_BITS; bits++) {
            unused = 2 * unused - counts[bits];
            next[bits + 1] = next[bits] + counts[bits];
        }
        if (unused < 0 || (unused > 0 && counts[0] + counts[1] < symbols)) {
            return false;
        }
        for (int symbol = 0; symbol < symbols; symbol++) {
            int bits = lengths[from + symbol];
            if (bits > 0) {
                entries[next[bits]++] = meanings[symbol] == 0 ? 0 : meanings[symbol] + (bits << 8 | bits);
            }
        }
        fillTable();
        return true;
    }

    /** The entry of a code of any length. */
    int find(long bits) {
        for (int length = 1, beyondShorter = 0, shorter = 0; length <= MAX_BITS; length++, bits >>>= 1) {
            beyondShorter = 2 * beyondShorter + ((int) bits & 1);
            if (beyondShorter < counts[length]) {
                return entries[shorter + beyondShorter];
            }
            beyondShorter -= counts[length];
            shorter += counts[length];
        }
        return 0;
    }

    static int bitsOf(int entry) {
        return entry & 0xff;
    }

    /** With its extra bits. {@code bits} start with the code. */
    static int valueOf(int entry, long bits) {
        return (entry >>> 16) + (((int) bits & ~(-1 << entry)) >>> (entry >> 8));
    }

    private void fillTable() {
        table[first] = 0;
        for (int bits = 1, code = 0, entry = 0; bits <= tableBits; bits++, code *= 2) {
            int half = 1 << (bits - 1);
            System.arraycopy(table, first, table, first + half, half);
            for (int end = entry + counts[bits]; entry < end; ) {
                table[first + (Integer.reverse(code++) >>> -bits)] = entries[entry++];
            }
        }
    }
}
