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

    private static long hash(Map<String, String> row) {
        long hash = row.size();
        for (String column : DataFile.COLUMNS) {
            String cell = row.get(column) + ",";
            for (int i = 0; i < cell.length(); i++) {
                hash = Long.rotateLeft((hash ^ cell.charAt(i)) * 0x9E3779B97F4A7C15L, 29);
            }
        }
        return hash;
    }
}
