package almanac.client;

import io.netty.util.collection.LongObjectHashMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the results in the replies to {@code BATCH}, whose format is in the server's notes. Not thread-safe. */
final class BatchResults {
    private static final int ROWS = 0;
    private static final int LATER = 1;
    private static final int NO_TABLE = 2;
    private static final int KIND = 3;
    private static final int STALE = 4;
    private static final int COLUMNS_FOLLOW = 8;
    private static final int NEVER_MADE = 8;
    private static final int REMEMBERED_COLUMNS = 4096;

    /** By digest, so that tables with the same columns share them. */
    private final LongObjectHashMap<Columns> decoded = new LongObjectHashMap<>();

    private String lastError = "";
    private Problem lastProblem = RespReader.problem(lastError);

    /** A result for each lookup, as {@link #next} gives it. Throws unless the reply has just those. */
    @Nullable
    Rows[] of(BinaryReader reply, List<PendingLookup> lookups) {
        @Nullable Rows[] results = new Rows[lookups.size()];
        for (int place = 0; place < results.length; place++) {
            PendingLookup lookup = lookups.get(place);
            results[place] = next(reply, lookup.query, lookup.keys, lookup.columns);
        }
        RespCursor.check(reply.remaining() == 0);
        return results;
    }

    /** The same for each query of a sub-batch. */
    @Nullable
    Rows[] of(BinaryReader reply, SubBatch whole) {
        @Nullable Rows[] results = new Rows[whole.size];
        for (int place = 0; place < results.length; place++) {
            Query query = whole.batch.queries[whole.index[place]];
            results[place] = next(reply, query, whole.keysOf[place], whole.columns[place]);
        }
        RespCursor.check(reply.remaining() == 0);
        return results;
    }

    /**
     * The next result, which may be a failure. Null if the node can't answer it at once, and wants a {@code LOOKUP}.
     *
     * @param keys the query's, which spares a look at it
     * @param told the columns whose digest the query had
     */
    @Nullable
    Rows next(BinaryReader in, Query query, int keys, Columns told) {
        long flags = in.number();
        RespCursor.check(flags <= (KIND | STALE | COLUMNS_FOLLOW));
        boolean stale = (flags & STALE) != 0;
        return switch ((int) flags & KIND) {
            case ROWS -> {
                long version = in.number();
                Columns columns = (flags & COLUMNS_FOLLOW) == 0 ? told : columns(in);
                RespCursor.check(columns.digest() != 0);
                yield rows(in, query, keys, version, stale, columns);
            }
            case LATER -> null;
            case NO_TABLE -> (flags & NEVER_MADE) == 0 ? Rows.noTable(query, stale) : Rows.neverMade(query, stale);
            default -> Rows.failed(query, problem(in.text()));
        };
    }

    /** In a surge, most refusals are the same. */
    private Problem problem(String error) {
        if (!error.equals(lastError)) {
            lastError = error;
            lastProblem = RespReader.problem(error);
        }
        return lastProblem;
    }

    private Columns columns(BinaryReader in) {
        long digest = in.digest();
        long keyColumn = in.number() - 1;
        long count = in.number();
        RespCursor.check(count >= 0 && count <= in.remaining() && keyColumn >= -1 && keyColumn < count);
        Columns columns = decoded.get(digest);
        if (columns != null) {
            in.skipTexts((int) count);
            return columns;
        }
        String[] names = new String[(int) count];
        Arrays.setAll(names, unused -> in.text());
        if (decoded.size() >= REMEMBERED_COLUMNS) {
            decoded.clear();
        }
        columns = new Columns(List.of(names), (int) keyColumn, digest);
        decoded.put(digest, columns);
        return columns;
    }

    /** The cells are copied, so that rows which are kept don't keep the whole reply. */
    private static Rows rows(BinaryReader in, Query query, int keys, long version, boolean stale, Columns columns) {
        int from;
        int[] rowAt;
        if (keys == 1) {
            from = skipRow(in, columns);
            if (from == Rows.ABSENT) {
                return new Rows(query, version, stale, columns, Rows.NO_CELLS, Rows.NO_ROW);
            }
            rowAt = Rows.ONE_ROW;
        } else {
            from = in.position();
            rowAt = new int[keys];
            for (int key = 0; key < rowAt.length; key++) {
                int at = skipRow(in, columns);
                rowAt[key] = at == Rows.ABSENT ? at : at - from;
            }
        }
        return new Rows(query, version, stale, columns, Arrays.copyOfRange(in.bytes, from, in.position()), rowAt);
    }

    /** Returns where its cells begin, or {@link Rows#ABSENT}. */
    private static int skipRow(BinaryReader in, Columns columns) {
        long bytes = in.number() - 1;
        if (bytes == -1) {
            return Rows.ABSENT;
        }
        int at = in.position();
        in.skipTexts(columns.cellsInRow());
        RespCursor.check(in.position() - at == bytes);
        return at;
    }
}
