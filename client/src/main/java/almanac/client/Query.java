package almanac.client;

import java.util.List;

/** Keys to look up in one table, at {@code minVersion} or later. */
public record Query(TableName table, List<String> keys, long minVersion) {
    public Query {
        keys = List.copyOf(keys);
    }

    public Query(TableName table, List<String> keys) {
        this(table, keys, 0);
    }
}
