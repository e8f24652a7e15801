package almanac.engine.protocol;

import almanac.engine.cluster.Call;
import almanac.engine.core.Cbor;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Asks for the outcome of heavy edits that a committer has decided or has in hand, so that they needn't be sent again. */
@JsonTypeName("retry")
public record Retry(TableName table, Request request) implements Call<Retry.Reply> {
    /** {@code outcome} is null if it has none such. */
    public record Reply(@Nullable Outcome outcome) {}

    /** Equal only for the same request from the same writer, so a refusal of one writer is never another's. */
    public record Identity(TableName table, ByteBuffer request) {}

    public Identity identity() {
        return new Identity(table, ByteBuffer.wrap(Cbor.encode(request)));
    }

    @Override
    public Class<Reply> replyType() {
        return Reply.class;
    }
}
