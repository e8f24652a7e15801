package almanac.engine.protocol;

import almanac.engine.cluster.Call;
import almanac.engine.core.TableName;
import almanac.format.keyed.Run;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;

/** Asks a builder to merge adjacent runs of a table. The table had them at {@code generation}. */
@JsonTypeName("merge")
public record MergeRuns(TableName table, long generation, List<Run> inputs) implements Call<Boolean> {
    @Override
    public Class<Boolean> replyType() {
        return Boolean.class;
    }
}
