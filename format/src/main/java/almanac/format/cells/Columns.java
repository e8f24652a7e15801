package almanac.format.cells;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a table's file and of the edits over it, by id. A name is only a column's label, so one change of this record adds,
 * removes or renames columns, whatever the table's size.
 *
 * <p>Stored rows keep their cells' positions until the next whole file. A removed column keeps its place, and an added one goes last,
 * where older rows simply end. The {@link #projection} turns a stored row into one of the {@link #schema}. Any thread.
 *
 * <p>A table's first columns have negative ids that follow from their names, as do those of earlier releases. A later column's id is the
 * steady time of its adding, which no other column or merge of the table has.
 */
public final class Columns {
    /** From here up, ids stand for the new columns of an upload, until its commit {@linkplain #numbered numbers} them. */
    public static final long NEW = 1L << 62;

    private final Schema schema;

    /** Of all columns in stored order, the key and the removed ones too. Empty if all follow from the schema's names. */
    private final List<Long> ids;

    private final Set<Long> removed;

    private final int addedCells;

    private final Projection projection;

    private Columns(Schema schema, List<Long> ids, Set<Long> removed, int addedCells) {
        this.schema = schema;
        this.ids = ids;
        this.removed = removed;
        this.addedCells = addedCells;
        if (removed.isEmpty() && addedCells == 0) {
            projection = Projection.NONE;
        } else {
            List<Long> cells = cellIds();
            boolean[] isRemoved = new boolean[cells.size()];
            IntStream.range(0, isRemoved.length).forEach(cell -> isRemoved[cell] = removed.contains(cells.get(cell)));
            projection = new Projection(isRemoved);
        }
    }

    /** A table's first columns. */
    public static Columns of(Schema schema) {
        return new Columns(schema, List.of(), Set.of(), 0);
    }

    /** Of a file that has just these columns. */
    public static Columns of(Schema schema, List<Long> ids) {
        return of(schema, ids, Set.of(), 0);
    }

    private static Columns of(Schema schema, List<Long> ids, Set<Long> removed, int addedCells) {
        boolean followNames = ids.size() == schema.columns().size() && ids.equals(idsOf(schema));
        return new Columns(schema, followNames ? List.of() : List.copyOf(ids), Set.copyOf(removed), addedCells);
    }

    /** The id of a first column of that name. */
    public static long idOf(String name) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256")
                    .digest(Schema.fold(name).getBytes(UTF_8));
            return ByteBuffer.wrap(digest).getLong() | Long.MIN_VALUE;
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<Long> idsOf(Schema schema) {
        return schema.columns().stream().map(Columns::idOf).toList();
    }

    /** The columns that the table shows. */
    public Schema schema() {
        return schema;
    }

    public Projection projection() {
        return projection;
    }

    /** Whether every row is stored as it is shown. */
    public boolean isPlain() {
        return projection.isNone();
    }

    /** How many cells a stored row has at most. */
    public int storedCells() {
        return schema.cellCount() + removed.size();
    }

    /** How many of the last cells a stored row may lack. */
    public int addedCells() {
        return addedCells;
    }

    /** The position in a stored row of one of the schema's columns, which is not the one at its {@code keyIndex}. */
    public int storedCellOf(int column) {
        return projection.storedCell(schema.cellOf(column));
    }

    /** With the removed ones. */
    public List<Long> allIds() {
        return ids.isEmpty() ? idsOf(schema) : ids;
    }

    /** Of the schema's columns. */
    public List<Long> ids() {
        return allIds().stream().filter(id -> !removed.contains(id)).toList();
    }

    /** Of a stored row's cells. */
    public List<Long> cellIds() {
        List<Long> cells = new ArrayList<>(allIds());
        if (schema.kind() == null) {
            cells.remove(ids().get(schema.keyIndex()));
        }
        return cells;
    }

    /** Of some of a stored row's cells. */
    public List<Long> idsOfCells(List<Integer> cells) {
        return cells.isEmpty() ? List.of() : cells.stream().map(cellIds()::get).toList();
    }

    /** In the key's order. */
    public List<Long> keyIds() {
        List<Long> shown = ids();
        KeyKind kind = schema.kind();
        return (kind == null ? List.of(schema.keyIndex()) : kind.columns())
                .stream().map(shown::get).toList();
    }

    /** The schema's names by id, in order, in a map of the caller's own. */
    public Map<Long, String> names() {
        Map<Long, String> names = new LinkedHashMap<>();
        ids().forEach(id -> names.put(id, schema.columns().get(names.size())));
        return names;
    }

    /**
     * The same stored rows, showing just these columns under these names, which include the key's. Those that it has keep their order,
     * and the others follow.
     */
    public Columns showing(Map<Long, String> names) {
        List<Long> all = new ArrayList<>(allIds());
        Set<Long> known = Set.copyOf(all);
        names.keySet().stream().filter(id -> !known.contains(id)).forEach(all::add);
        Schema next = Schema.of(
                all.stream().filter(names::containsKey).map(names::get).toList(),
                keyIds().stream().map(names::get).toList(),
                schema.match());
        List<Long> hidden = all.stream().filter(id -> !names.containsKey(id)).toList();
        return of(next, all, Set.copyOf(hidden), addedCells + all.size() - known.size());
    }

    /** With the names that the others give to the same columns. */
    public Columns namedAs(Columns others) {
        Map<Long, String> names = names();
        others.names().forEach(names::replace);
        return showing(names);
    }

    /** Of a file that is written anew in the schema's columns. */
    public Columns plain() {
        return isPlain() ? this : of(schema, ids());
    }

    /** How many ids stand for {@link #NEW} columns. */
    public int newCount() {
        return (int) ids.stream().filter(id -> id >= NEW).count();
    }

    /** With the next ids after that one for its new columns. */
    public Columns numbered(long lastId) {
        long[] last = {lastId};
        return newCount() == 0
                ? this
                : of(schema, ids.stream().map(id -> id >= NEW ? ++last[0] : id).toList(), removed, addedCells);
    }

    /** For each of its stored cells, the position in the other's stored rows, or -1 unless both show that column. */
    public int[] storedCellsIn(Columns other) {
        if (ids.isEmpty() && other.ids.isEmpty()) {
            return schema.cellsIn(other.schema);
        }
        Map<Long, Integer> positions = positionsOf(other.cellIds());
        positions.keySet().removeAll(other.removed);
        positions.keySet().removeAll(removed);
        return cellIds().stream().mapToInt(id -> positions.getOrDefault(id, -1)).toArray();
    }

    /** The same between the rows that they show. */
    public int[] shownCellsIn(Columns other) {
        return plain().storedCellsIn(other.plain());
    }

    /** Whether the keys have the same columns, and match in the same way. */
    public boolean hasKeyOf(Columns other) {
        return schema.match() == other.schema.match() && keyIds().equals(other.keyIds());
    }

    /** Whether they show the same key and columns, in any order and under any names. */
    public boolean hasShapeOf(Columns other) {
        return equals(other) || (hasKeyOf(other) && Set.copyOf(ids()).equals(Set.copyOf(other.ids())));
    }

    /** Whether they show the same columns in the same order, under the same names. */
    public boolean showsSameAs(Columns other) {
        return plain().equals(other.plain());
    }

    /** Whether nothing tells its columns apart but their names. */
    public boolean hasOnlyNames() {
        return ids.isEmpty() && addedCells == 0;
    }

    /** The same, holding that object for its schema, which equals its own. */
    public Columns sharing(Schema equal) {
        return new Columns(equal, ids, removed, addedCells);
    }

    public void encode(Encoder out) {
        schema.encode(out);
        out.list(ids, (id, to) -> to.number(id).flag(removed.contains(id))).number(addedCells);
    }

    public static Columns decode(Decoder in) {
        Schema schema = Schema.decode(in);
        List<Long> removed = new ArrayList<>();
        List<Long> ids = in.list(from -> {
            long id = from.number();
            if (from.flag()) {
                removed.add(id);
            }
            return id;
        });
        return new Columns(schema, ids, Set.copyOf(removed), in.count());
    }

    private static Map<Long, Integer> positionsOf(List<Long> ids) {
        Map<Long, Integer> positions = new HashMap<>();
        ids.forEach(id -> positions.put(id, positions.size()));
        return positions;
    }

    @Override
    public boolean equals(@Nullable Object object) {
        return object instanceof Columns other
                && schema.equals(other.schema)
                && ids.equals(other.ids)
                && removed.equals(other.removed)
                && addedCells == other.addedCells;
    }

    @Override
    public int hashCode() {
        return Objects.hash(schema, ids, removed, addedCells);
    }

    @Override
    public String toString() {
        return names() + (removed.isEmpty() ? "" : " without " + removed.size());
    }
}
