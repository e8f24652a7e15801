package almanac.checker.record;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A count and a checksum of rows, whatever their order. */
public record Digest(long rows, long sum) {
    public static final Digest EMPTY = new Digest(0, 0);

    public Digest plus(@Nullable Map<String, String> row) {
        return row == null ? this : new Digest(rows + 1, sum + hash(row));
    }

    public Digest minus(@Nullable Map<String, String> row) {
        return row == null ? this : new Digest(rows - 1, sum - hash(row));
    }

    /** Of a row's columns and cells, whatever their order. */
    public static long hash(@Nullable Map<String, String> row) {
        long sum = 0;
        if (row != null) {
            for (Map.Entry<String, String> cell : row.entrySet()) {
                sum += mix(mix(1, cell.getKey()) + 1, cell.getValue());
            }
        }
        return mix(sum, row == null ? "" : "row");
    }

    private static long mix(long hash, String text) {
        for (int i = 0; i < text.length(); i++) {
            hash = Long.rotateLeft((hash ^ text.charAt(i)) * 0x9E3779B97F4A7C15L, 29);
        }
        return hash;
    }
}
