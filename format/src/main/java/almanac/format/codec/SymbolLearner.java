package almanac.format.codec;

import almanac.format.bytes.Words;
import almanac.format.codec.Symbols.Matcher;
import almanac.format.codec.Symbols.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the {@link Symbols} of a sample. Each round packs it, and keeps the symbols and joined neighbours that cover most. */
final class SymbolLearner {
    private static final int ROUNDS = 7;
    private static final int SAMPLE_BYTES = 48 << 10;
    private static final int BYTES_PER_CELL = 512;

    /** The codes, and after them the bytes that had to be escaped. */
    private static final int TOKEN_BITS = 9;

    private static final int SEPARATOR = 256 + (Symbols.SEPARATOR & 0xff);
    private static final int LEAST_USES = 3;

    private SymbolLearner() {}

    /** The cells are in no order, so the first ones stand for all. */
    static Symbols learn(List<byte[]> cells) {
        List<byte[]> sample = new ArrayList<>();
        int bytes = 0;
        for (int cell = 0; cell < cells.size() && bytes < SAMPLE_BYTES; cell++) {
            int length = Math.min(cells.get(cell).length, BYTES_PER_CELL);
            sample.add(Arrays.copyOf(cells.get(cell), length + Long.BYTES));
            sample.getLast()[length] = Symbols.SEPARATOR;
            bytes += length;
        }
        Symbols symbols = Symbols.NONE;
        int[] pairs = new int[bytes];
        for (int round = 1; round <= ROUNDS; round++) {
            symbols = best(gains(symbols, sample, pairs, round < ROUNDS));
        }
        return symbols;
    }

    private static Map<Symbol, Integer> gains(Symbols symbols, List<byte[]> sample, int[] pairs, boolean joins) {
        int[] uses = new int[1 << TOKEN_BITS];
        int pairCount = count(symbols, sample, uses, pairs);
        Map<Symbol, Integer> gains = new LinkedHashMap<>();
        for (int token = 0; token < SEPARATOR; token++) {
            if (uses[token] > 0) {
                credit(gains, symbolOf(symbols, token), uses[token]);
            }
        }
        Arrays.sort(pairs, 0, pairCount);
        for (int from = 0, to = 0; joins && from < pairCount; from = to) {
            while (to < pairCount && pairs[to] == pairs[from]) {
                to++;
            }
            if (to - from >= LEAST_USES) {
                Symbol first = symbolOf(symbols, pairs[from] >>> TOKEN_BITS);
                Symbol second = symbolOf(symbols, pairs[from] & (uses.length - 1));
                if (first.length() < Long.BYTES) {
                    long word = first.word() | second.word() << Byte.SIZE * first.length();
                    credit(gains, new Symbol(word, Math.min(Long.BYTES, first.length() + second.length())), to - from);
                }
            }
        }
        return gains;
    }

    /** Counts each token's uses, lists the pairs of neighbours, and returns how many those are. */
    private static int count(Symbols symbols, List<byte[]> sample, int[] uses, int[] pairs) {
        Matcher matcher = symbols.matcher();
        int pairCount = 0;
        for (byte[] cell : sample) {
            for (int at = 0, end = cell.length - Long.BYTES, before = -1; at < end; ) {
                int code = matcher.code(Words.get(cell, at));
                int token = code == Symbols.ESCAPE ? 256 + (cell[at] & 0xff) : code;
                uses[token]++;
                if (before >= 0 && before != SEPARATOR && token != SEPARATOR) {
                    pairs[pairCount++] = before << TOKEN_BITS | token;
                }
                before = token;
                at += symbolOf(symbols, token).length();
            }
        }
        return pairCount;
    }

    /** A single byte counts for more than it covers, since without it the byte takes two. */
    private static void credit(Map<Symbol, Integer> gains, Symbol symbol, int uses) {
        gains.merge(symbol, uses * (symbol.length() == 1 ? Long.BYTES : symbol.length()), Integer::sum);
    }

    private static Symbol symbolOf(Symbols symbols, int token) {
        return token < 256 ? symbols.symbol(token) : new Symbol(token - 256, 1);
    }

    private static Symbols best(Map<Symbol, Integer> gains) {
        List<Map.Entry<Symbol, Integer>> ranked = new ArrayList<>(gains.entrySet());
        ranked.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
        List<Symbol> chosen = new ArrayList<>();
        Set<Integer> slots = new HashSet<>();
        for (int rank = 0; rank < ranked.size() && chosen.size() < Symbols.ESCAPE; rank++) {
            Symbol symbol = ranked.get(rank).getKey();
            if (!symbol.isLong() || slots.add(Symbols.slot(symbol.word()))) {
                chosen.add(symbol);
            }
        }
        chosen.sort(Comparator.comparingInt(Symbol::length).reversed());
        return new Symbols(chosen);
    }
}
