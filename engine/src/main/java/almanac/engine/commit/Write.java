package almanac.engine.commit;

import almanac.engine.TableName;
import almanac.engine.cluster.Call;
import com.fasterxml.jackson.annotation.JsonTypeName;

/** Asks a committer for an operation. {@code revision} is what the sender's mirror had when it first asked. */
@JsonTypeName("write")
public record Write(TableName table, long revision, Operation operation) implements Call<Outcome> {
    @Override
    public Class<Outcome> replyType() {
        return Outcome.class;
    }
}
