package almanac.engine.copy;

import almanac.engine.cluster.Call;
import almanac.engine.core.TableName;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.StripeSet;
import almanac.format.view.TableView;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;

/** Says which shards of a table a node answers for, and at which version. Tasks only. */
public record Holdings(Copies copies) {
    /** Answered once the copy has reached {@code version}, or {@code waitMillis} are up. It is about a file of {@code count} shards. */
    @JsonTypeName("holding")
    public record Ask(TableName table, int count, long version, long waitMillis) implements Call<Holding> {
        @Override
        public Class<Holding> replyType() {
            return Holding.class;
        }
    }

    /** @param generation of the pointer that the copy is at */
    public record Holding(long version, long generation, List<Integer> shards) {
        /** 0 while it is still loading any of these. */
        public long versionOf(List<Integer> wanted) {
            return shards.containsAll(wanted) ? version : 0;
        }
    }

    Holding answer(Ask ask) {
        Copy copy = copies.await(ask.table(), ask.version(), ask.waitMillis());
        TableView view = copy == null ? null : copy.view();
        if (copy == null || view == null) {
            return new Holding(0, 0, List.of());
        }
        IndexedRows rows = view.rows();
        return new Holding(
                view.version(), copy.generation(), (rows == null ? StripeSet.ALL : rows.stripes()).shards(ask.count()));
    }
}
