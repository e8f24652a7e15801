package almanac.cli.demo;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The demo's table, and a model of what it must hold at each version. Each row is edited at most once. */
final class PriceList {
    /** Its price is corrected by hand before the upload, and the second file has another wrong one. */
    static final int FIXED_ROW = 0;

    static final String FIXED_PRICE = "12.50";
    static final String RENAMED = "Renamed by hand";
    static final String REWRITTEN_NAME = "Set by hand";
    static final String REWRITTEN_PRICE = "0.99";

    enum Change {
        FIX,
        PATCH,
        PUT,
        DELETE
    }

    private record Edit(Change change, long version) {}

    private final int rows;
    private final Map<Integer, Edit> edits = new ConcurrentHashMap<>();
    private volatile long replacedAt = Long.MAX_VALUE;

    PriceList(int rows) {
        this.rows = rows;
    }

    int rows() {
        return rows;
    }

    static String key(int row) {
        return "sku-" + row;
    }

    static int rowOf(String key) {
        return Integer.parseInt(key.substring("sku-".length()));
    }

    private static String name(int row) {
        return "Item " + row;
    }

    static String price(int row, boolean newFile) {
        return (row == FIXED_ROW ? 1250 : 1 + row % 997) + (newFile ? ".90" : ".00");
    }

    Path write(Path file, boolean newFile) throws IOException {
        try (BufferedWriter csv = Files.newBufferedWriter(file)) {
            csv.write("sku,name,price\n");
            for (int row = 0; row < rows; row++) {
                csv.write(key(row) + "," + name(row) + "," + price(row, newFile) + "\n");
            }
        }
        return file;
    }

    void edited(int row, Change change, long version) {
        edits.put(row, new Edit(change, version));
    }

    void replaced(long version) {
        replacedAt = version;
    }

    long editsBetween(long afterVersion, long beforeVersion) {
        return edits.values().stream()
                .filter(edit -> edit.version() > afterVersion && edit.version() < beforeVersion)
                .count();
    }

    long deletes() {
        return edits.values().stream()
                .filter(edit -> edit.change() == Change.DELETE)
                .count();
    }

    /** Right only once every write up to that version has been recorded. */
    Optional<Map<String, String>> expected(int row, long version) {
        String name = name(row);
        String price = price(row, version >= replacedAt);
        Edit edit = edits.get(row);
        if (edit == null || edit.version() > version) {
            return cells(row, name, price);
        }
        return switch (edit.change()) {
            case FIX -> cells(row, name, FIXED_PRICE);
            case PATCH -> cells(row, RENAMED, price);
            case PUT -> cells(row, REWRITTEN_NAME, REWRITTEN_PRICE);
            case DELETE -> Optional.empty();
        };
    }

    private static Optional<Map<String, String>> cells(int row, String name, String price) {
        return Optional.of(Map.of("sku", key(row), "name", name, "price", price));
    }
}
