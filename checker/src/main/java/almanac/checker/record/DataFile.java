package almanac.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A file's rows as a function of its seed, so that a record needn't hold them. Files of two seeds share many rows and
 * cells and differ in many, which reaches every branch of the rule for earlier edits.
 *
 * @param extra one of the {@link #EXTRA_COLUMNS}, if it has one
 * @param cut whether its last line lacks the line break
 * @param night files that differ only in this are much alike: each night draws one row in {@value #NIGHTS} anew
 * @param merges whether it is a merge, which names only some of its keys
 */
public record DataFile(long seed, int span, @Nullable String extra, boolean cut, int night, boolean merges) {
    public static final DataFile NONE = new DataFile(0, 0, null, false);
    public static final String KEY_COLUMN = "k";
    public static final String DELETE_COLUMN = "gone";
    public static final List<String> EXTRA_COLUMNS = List.of("d", "e");
    public static final List<String> COLUMNS = List.of(KEY_COLUMN, "a", "b", "c");

    /** What most cells of the columns a and b hold. */
    public static final String USUAL = "007";

    /** What every row has in the column c. */
    public static final String FILLER = "-".repeat(48);

    /** From this span on, longer rows take a file past 32 MiB, where the cluster stores it in another way. */
    private static final int HEAVY_SPAN = 135_000;

    private static final String HEAVY_FILLER = "-".repeat(320);

    private static final int NIGHTS = 50;

    /** A merge names one key in so many. */
    private static final int MERGE_STRIDE = 37;

    /** Below this span merges name more of the keys, so that they often meet each other and the edits. */
    private static final int SMALL_SPAN = 1000;

    private static final int SMALL_MERGE_STRIDE = 5;

    public DataFile(long seed, int span, @Nullable String extra, boolean cut) {
        this(seed, span, extra, cut, 0, false);
    }

    public DataFile asMerge() {
        return new DataFile(seed, span, extra, cut, night, true);
    }

    public Set<String> namedKeys() {
        return IntStream.range(0, span)
                .mapToObj(DataFile::key)
                .filter(this::names)
                .collect(Collectors.toSet());
    }

    /** Whether it decides on a key's row, or on its absence. */
    private boolean names(String key) {
        int stride = span < SMALL_SPAN ? SMALL_MERGE_STRIDE : MERGE_STRIDE;
        return !merges || index(key) < span && (index(key) + seed) % stride == 0;
    }

    public static int index(String key) {
        return Integer.parseInt(key, 0, key.indexOf(':'), 10);
    }

    public static String key(int index) {
        return index % 7 == 3 ? index + ":é/ ?%+" : index + ":";
    }

    public List<String> columns() {
        return extra == null ? COLUMNS : List.of(KEY_COLUMN, "a", "b", "c", extra);
    }

    public @Nullable Map<String, String> row(String key) {
        if (!names(key)) {
            return null;
        }
        int index = index(key);
        long draw = seed + ((long) (night + index % NIGHTS) / NIGHTS << 20);
        SplittableRandom random = new SplittableRandom(draw * 1_000_003 + index);
        if (index >= span || random.nextInt(5) == 0) {
            return null;
        }
        String a = cell(random, draw, USUAL);
        String b = cell(random, draw, USUAL);
        String c = index + (span < HEAVY_SPAN ? FILLER : HEAVY_FILLER);
        return extra != null
                ? Map.of(KEY_COLUMN, key, "a", a, "b", b, "c", c, extra, cell(random, draw, ""))
                : Map.of(KEY_COLUMN, key, "a", a, "b", b, "c", c);
    }

    private static String cell(SplittableRandom random, long draw, String usual) {
        return random.nextInt(3) == 0 ? "f" + draw : usual;
    }

    /** One of {@code parts} whole CSV files, counting from 1. Each has the key first, and its own order of the rest. */
    public byte[] csv(Keying keying, int part, int parts) {
        List<String> header = new ArrayList<>(columns());
        if (merges()) {
            header.add(DELETE_COLUMN);
        }
        Collections.shuffle(header.subList(1, header.size()), new Random(seed * 1_000_003 + part));
        StringBuilder text = new StringBuilder(String.join(",", keying.columns(header))).append('\n');
        for (int index = part - 1; index < span; index += parts) {
            Map<String, String> row = line(key(index));
            if (row != null) {
                text.append(keying.written(key(index))).append(',');
                header.subList(1, header.size())
                        .forEach(column ->
                                text.append(row.getOrDefault(column, "")).append(','));
                text.setCharAt(text.length() - 1, '\n');
            }
        }
        return text.substring(0, text.length() - (cut && part == parts ? 1 : 0)).getBytes(UTF_8);
    }

    private @Nullable Map<String, String> line(String key) {
        if (!names(key)) {
            return null;
        }
        Map<String, String> row = row(key);
        return row == null && merges() ? Map.of(KEY_COLUMN, key, DELETE_COLUMN, "true") : row;
    }

    public Digest digest() {
        Digest digest = Digest.EMPTY;
        for (int index = 0; index < span; index++) {
            digest = digest.plus(row(key(index)));
        }
        return digest;
    }
}
