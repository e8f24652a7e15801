package almanac.cli.routes;

import almanac.engine.core.Limits;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Names, keys and rows of the largest sizes. They are random, so that compression can't make them small. */
final class Largest {
    static final int NAME_CHARS = 128;
    static final int URL_BYTES = 16 << 10;
    static final int HEADER_BYTES = 32 << 10;

    /** About the longest JSON value that the smallest heap reads. A longer one is refused unread. */
    static final int VALUE_BYTES = 9 << 20;

    /** The first is the key. */
    static final List<String> COLUMNS = list(Limits.COLUMNS, index -> text(index, Limits.COLUMN_NAME_BYTES));

    static final String HEADER = String.join(",", COLUMNS) + "\n";

    private Largest() {}

    static String text(int seed, int length) {
        byte[] bytes = new byte[length / 2];
        new SplittableRandom(seed).nextBytes(bytes);
        return ("x" + HexFormat.of().formatHex(bytes)).substring(0, length);
    }

    static String key(int index) {
        return text(index, Limits.KEY_BYTES);
    }

    /** The key and a cell for each other column, of so many bytes in all. */
    static List<String> cells(int index, int bytes) {
        String all = text(-1 - index, bytes - Limits.KEY_BYTES);
        long length = all.length();
        int others = Limits.COLUMNS - 1;
        return list(
                Limits.COLUMNS,
                at -> at == 0
                        ? key(index)
                        : all.substring((int) (length * (at - 1) / others), (int) (length * at / others)));
    }

    /** Without the key. */
    static Map<String, String> row(int index, int bytes) {
        List<String> cells = cells(index, bytes);
        Map<String, String> row = new HashMap<>();
        IntStream.range(1, Limits.COLUMNS).forEach(at -> row.put(COLUMNS.get(at), cells.get(at)));
        return row;
    }

    static String csv(int rows, int rowBytes) {
        return HEADER + lines(rows, index -> String.join(",", cells(index, rowBytes)));
    }

    static String lines(int count, IntFunction<String> line) {
        return String.join("\n", list(count, line)) + "\n";
    }

    static <T> List<T> list(int count, IntFunction<T> item) {
        return IntStream.range(0, count).mapToObj(item).toList();
    }
}
