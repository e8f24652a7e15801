package almanac.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A file's rows as a function of its seed, so that a record needn't hold them. Any two files share many rows and cells
 * and differ in many, which reaches every branch of the merge rule.
 */
public record DataFile(long seed, int span) {
    public static final DataFile NONE = new DataFile(0, 0);
    public static final String KEY_COLUMN = "k";
    public static final List<String> COLUMNS = List.of(KEY_COLUMN, "a", "b", "c");

    private static final String FILLER = "-".repeat(48);

    public static String key(int index) {
        return index % 7 == 3 ? index + ":é/ ?%+" : index + ":";
    }

    public @Nullable Map<String, String> row(String key) {
        int index = Integer.parseInt(key, 0, key.indexOf(':'), 10);
        SplittableRandom random = new SplittableRandom(seed * 1_000_003 + index);
        if (index >= span || random.nextInt(5) == 0) {
            return null;
        }
        return Map.of(KEY_COLUMN, key, "a", cell(random), "b", cell(random), "c", index + FILLER);
    }

    private String cell(SplittableRandom random) {
        return random.nextInt(3) == 0 ? "f" + seed : "007";
    }

    /** One of {@code parts} whole CSV files, counting from 1. */
    public byte[] csv(int part, int parts) {
        StringBuilder text = new StringBuilder(String.join(",", COLUMNS)).append('\n');
        for (int index = part - 1; index < span; index += parts) {
            Map<String, String> row = row(key(index));
            if (row != null) {
                COLUMNS.forEach(column -> text.append(row.get(column)).append(','));
                text.setCharAt(text.length() - 1, '\n');
            }
        }
        return text.toString().getBytes(UTF_8);
    }

    public Digest digest() {
        Digest digest = Digest.EMPTY;
        for (int index = 0; index < span; index++) {
            digest = digest.plus(row(key(index)));
        }
        return digest;
    }
}
