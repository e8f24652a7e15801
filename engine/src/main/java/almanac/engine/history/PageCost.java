package almanac.engine.history;

import almanac.engine.admit.Charge;
import almanac.format.cells.Key;
import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.keyed.Layer;
import almanac.format.snapshot.RowStack;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sizes a page by its reply, in which every row repeats the columns' names, and charges for it before it is read. */
public final class PageCost {
    public static final int PAGE_BYTES = 8 << 20;

    /** A page ends, even if it is empty, once it has looked up so many keys that it doesn't list. */
    static final int MOST_PASSED_OVER = 10_000;

    static final int ROW_BYTES = 200;

    /** A page is held with the slices that it was cut from. */
    private static final int COPIES = 3;

    private static final int TEXT_BYTES = 100;

    private PageCost() {}

    /** Returns how many rows the page may have, if they stay in stored form. */
    static int ofStoredRows(Charge charge, Table table, int limit) {
        return charge(charge, table.stack(), limit, ROW_BYTES + namesBytes(table.schema()));
    }

    /** The same, for items that each hold two rows as text. */
    static int ofRowPairs(Charge charge, Table table, int limit) {
        return charge(charge, table.stack(), limit, pairBytes(table.schema()));
    }

    public static int ofRowPairs(Charge charge, Schema schema, List<Layer> layers, int limit) {
        return charge(charge, RowStack.keyed(layers), limit, pairBytes(schema));
    }

    private static long pairBytes(Schema schema) {
        return ROW_BYTES + 2 * (namesBytes(schema) + (long) TEXT_BYTES * schema.cellCount());
    }

    static long namesBytes(Schema schema) {
        return schema.columns().stream().mapToLong(name -> name.length() + 6).sum();
    }

    /** What JSON's escapes add to a row. */
    public static long escapeBytes(Key key, @Nullable Row row) {
        return escapeBytes(key.bytes())
                + (row == null
                        ? 0
                        : Arrays.stream(row.cells())
                                .mapToLong(PageCost::escapeBytes)
                                .sum());
    }

    private static long escapeBytes(byte[] text) {
        long added = 0;
        for (byte each : text) {
            added += switch (each) {
                case '"', '\\', '\b', '\t', '\n', '\f', '\r' -> 1;
                default -> each >= 0 && each < ' ' ? 5 : 0;
            };
        }
        return added;
    }

    private static int charge(Charge charge, RowStack stack, int limit, long itemBytes) {
        int most = Math.clamp(PAGE_BYTES / itemBytes, 1, limit);

        charge.awaitInTurn(
                COPIES * Math.min(stack.recordBytes(), PAGE_BYTES) + Math.min(stack.storedRows(), most) * itemBytes);
        return most;
    }
}
