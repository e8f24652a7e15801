package almanac.engine.copy;

import almanac.engine.core.Sha256;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Schema;
import java.lang.ref.WeakReference;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A table's columns as replies need them. It has no version in it, so tables with the same columns share one. Any thread. */
public final class Shape {
    /** Two shapes that want one place only lose some sharing. */
    private static final AtomicReferenceArray<@Nullable WeakReference<Shape>> SHARED =
            new AtomicReferenceArray<>(1 << 12);

    private static final int FEW_COLUMNS = 16;

    public final Schema schema;
    public final int columns;

    /** As {@link Schema#keyIndex}. */
    public final int keyIndex;

    /** As {@link Schema#kind}. */
    public final @Nullable KeyKind kind;

    /** The columns' names, stored as a row's cells are, up to {@link #namesBytes}. A few words follow that mean nothing. */
    public final byte[] names;

    public final int namesBytes;

    /** Whether a column's name starts as those of the labels do, with {@code @}. */
    public final boolean mayHideLabels;

    /** Whether every name is short, and needs no escape in JSON. */
    public final boolean hasPlainNames;

    /** The names as a writer of JSON has prepared them. Null until a row is written so. */
    public volatile long @Nullable [] jsonNames;

    private volatile long digest;
    private volatile @Nullable Map<String, Integer> positions;

    public Shape(Schema schema) {
        this.schema = schema;
        columns = schema.columns().size();
        keyIndex = schema.keyIndex();
        kind = schema.kind();
        Encoder text = new Encoder();
        boolean hides = false;
        boolean plain = true;
        for (String column : schema.columns()) {
            int start = text.size();
            plain &= text.text(column).size() - start <= Byte.MAX_VALUE;
            for (int at = 0; plain && at < column.length(); at++) {
                plain = column.charAt(at) >= ' ' && column.charAt(at) != '"' && column.charAt(at) != '\\';
            }
            hides |= column.startsWith("@");
        }
        mayHideLabels = hides;
        hasPlainNames = plain;
        namesBytes = text.size();
        names = text.word(0).word(0).toBytes();
    }

    /** The one that other tables with these columns have, or else a new one for them to find. */
    static Shape shared(Schema schema) {
        Shape shape = known(schema);
        if (shape == null) {
            shape = new Shape(schema);
            SHARED.set(placeOf(schema), new WeakReference<>(shape));
        }
        return shape;
    }

    static @Nullable Shape known(Schema schema) {
        WeakReference<Shape> last = SHARED.get(placeOf(schema));
        Shape shape = last == null ? null : last.get();
        return shape != null && shape.schema.equals(schema) ? shape : null;
    }

    /** About what the names take. */
    static long heapBytesOf(Schema schema) {
        return schema.columns().stream()
                .mapToLong(column -> 48 + 2L * column.length())
                .sum();
    }

    private static int placeOf(Schema schema) {
        return schema.hashCode() & (SHARED.length() - 1);
    }

    /** Stands for the columns and the key. It is never 0, and no tenant can choose columns that have another's. */
    public long digest() {
        long known = digest;
        if (known == 0) {
            known = digestOf(schema);
            digest = known;
        }
        return known;
    }

    public static long digestOf(Schema schema) {
        Encoder bytes = schema.toFile();
        MessageDigest sha = Sha256.start();
        sha.update(bytes.array(), 0, bytes.size());
        return Words.get(sha.digest(), 0) | 1;
    }

    /** As {@link Head#loadFields}. */
    int load() {
        long[] json = jsonNames;
        return json == null ? columns : (int) json[0];
    }

    /** The place of the column with exactly that name, or -1. */
    public int positionOf(String name) {
        if (columns <= FEW_COLUMNS) {
            return schema.columns().indexOf(name);
        }
        Map<String, Integer> known = positions;
        if (known == null) {
            known = HashMap.newHashMap(columns);
            for (String column : schema.columns()) {
                known.put(column, known.size());
            }
            positions = known;
        }
        return known.getOrDefault(name, -1);
    }
}
