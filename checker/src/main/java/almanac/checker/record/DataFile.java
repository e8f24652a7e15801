package almanac.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A file's rows as a function of its seed, so that a record needn't hold them. Any two files share many rows and cells
 * and differ in many, which reaches every branch of the rule for earlier edits.
 *
 * @param extra one of the {@link #EXTRA_COLUMNS}, if it has one
 * @param cut whether its last line lacks the line break
 */
public record DataFile(long seed, int span, @Nullable String extra, boolean cut) {
    public static final DataFile NONE = new DataFile(0, 0, null, false);
    public static final String KEY_COLUMN = "k";
    public static final List<String> EXTRA_COLUMNS = List.of("d", "e");
    public static final List<String> COLUMNS = List.of(KEY_COLUMN, "a", "b", "c");

    /** What most cells of the columns a and b hold. */
    public static final String USUAL = "007";

    private static final String FILLER = "-".repeat(48);

    /** From this span on, longer rows take a file past 32 MiB, where the cluster stores it in another way. */
    private static final int HEAVY_SPAN = 135_000;

    private static final String HEAVY_FILLER = "-".repeat(320);

    public static String key(int index) {
        return index % 7 == 3 ? index + ":é/ ?%+" : index + ":";
    }

    public List<String> columns() {
        return extra == null ? COLUMNS : List.of(KEY_COLUMN, "a", "b", "c", extra);
    }

    public @Nullable Map<String, String> row(String key) {
        int index = Integer.parseInt(key, 0, key.indexOf(':'), 10);
        SplittableRandom random = new SplittableRandom(seed * 1_000_003 + index);
        if (index >= span || random.nextInt(5) == 0) {
            return null;
        }
        String a = cell(random, USUAL);
        String b = cell(random, USUAL);
        String c = index + (span < HEAVY_SPAN ? FILLER : HEAVY_FILLER);
        return extra != null
                ? Map.of(KEY_COLUMN, key, "a", a, "b", b, "c", c, extra, cell(random, ""))
                : Map.of(KEY_COLUMN, key, "a", a, "b", b, "c", c);
    }

    private String cell(SplittableRandom random, String usual) {
        return random.nextInt(3) == 0 ? "f" + seed : usual;
    }

    /** One of {@code parts} whole CSV files, counting from 1. Each has the key first, and its own order of the rest. */
    public byte[] csv(int part, int parts) {
        List<String> header = new ArrayList<>(columns());
        Collections.shuffle(header.subList(1, header.size()), new Random(seed * 1_000_003 + part));
        StringBuilder text = new StringBuilder(String.join(",", header)).append('\n');
        for (int index = part - 1; index < span; index += parts) {
            Map<String, String> row = row(key(index));
            if (row != null) {
                header.forEach(column -> text.append(row.get(column)).append(','));
                text.setCharAt(text.length() - 1, '\n');
            }
        }
        return text.substring(0, text.length() - (cut && part == parts ? 1 : 0)).getBytes(UTF_8);
    }

    public Digest digest() {
        Digest digest = Digest.EMPTY;
        for (int index = 0; index < span; index++) {
            digest = digest.plus(row(key(index)));
        }
        return digest;
    }
}
