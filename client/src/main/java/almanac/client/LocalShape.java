package almanac.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A local table's columns, and how a key that is asked for becomes the one that its rows have. Tables that are alike share one.
 *
 * @param keyColumns how many the key has
 * @param rangeKinds the first byte of each of its ranges' {@link RangeKeys keys}, and perhaps of some that it no longer has. It never changes
 */
record LocalShape(Columns columns, Match match, int keyColumns, BitSet rangeKinds) {
    static final byte[] NO_KEY = {};

    private static final int NAME_BYTES = 48;

    /** @param key the positions of its columns */
    static LocalShape of(List<String> names, Match match, List<Integer> key) {
        int leftOut = match == Match.EXACT && key.size() == 1 ? key.get(0) : -1;
        // A program's constants are then found without comparing their letters.
        List<String> interned = names.stream().map(String::intern).toList();
        return new LocalShape(new Columns(interned, leftOut, 0), match, key.size(), new BitSet());
    }

    /** The stored key to look for first. It is empty, which no row's is, if none can match. */
    void writeFirstKey(String asked, BinaryWriter out) {
        if (columns.keyColumn() < 0 || !out.rawIfAscii(asked)) {
            byte[] key = firstKey(asked);
            out.raw(key, 0, key.length);
        }
    }

    byte[] firstKey(String asked) {
        if (columns.keyColumn() >= 0) {
            return Query.keyBytes(asked);
        }
        if (match == Match.CIDR) {
            return RangeKeys.first(asked, rangeKinds);
        }
        String line = Query.keyBytes(asked).length == 0 ? null : keyColumns == 1 ? asked : requoted(asked);
        return line == null
                ? NO_KEY
                : (match == Match.IGNORE_CASE ? CaseFolding.fold(line) : line).getBytes(StandardCharsets.UTF_8);
    }

    /** The one to look for after that has missed, or null. */
    byte @Nullable [] nextKey(String asked, byte[] missed) {
        return match == Match.CIDR && missed.length > 0 ? RangeKeys.next(asked, missed, rangeKinds) : null;
    }

    LocalShape withRange(byte[] key) {
        if (rangeKinds.get(key[0] & 0xFF)) {
            return this;
        }
        BitSet more = (BitSet) rangeKinds.clone();
        more.set(key[0] & 0xFF);
        return new LocalShape(columns, match, keyColumns, more);
    }

    /** What it takes if no other table has it. */
    long bytes() {
        long bytes = 0;
        for (String name : columns.names()) {
            bytes += NAME_BYTES + name.length();
        }
        return bytes;
    }

    /** With quotes around just the cells that need them. Null unless it is a line of CSV with a cell for each of the key's columns. */
    private @Nullable String requoted(String line) {
        List<String> cells = new ArrayList<>(keyColumns);
        StringBuilder cell = new StringBuilder();
        boolean isQuoted = false;
        boolean isClosed = false;
        for (int at = 0; at < line.length(); at++) {
            char next = line.charAt(at);
            if (isQuoted && next == '"' && !line.startsWith("\"", at + 1)) {
                isQuoted = false;
                isClosed = true;
            } else if (isQuoted) {
                cell.append(next);
                at += next == '"' ? 1 : 0;
            } else if (next == ',') {
                cells.add(cell.toString());
                cell.setLength(0);
                isClosed = false;
            } else if (isClosed) {
                return null;
            } else if (next == '"' && cell.length() == 0) {
                isQuoted = true;
            } else {
                cell.append(next);
            }
        }
        cells.add(cell.toString());
        return isQuoted || cells.size() != keyColumns ? null : Key.of(cells);
    }
}
