package almanac.engine.protocol;

import almanac.engine.catalog.Catalog;
import almanac.engine.cluster.Call;
import almanac.engine.core.TableName;
import com.fasterxml.jackson.annotation.JsonTypeName;

/** Asks a builder for a fold that was due at {@code generation}. The reply is false if this is no time for it. */
@JsonTypeName("fold")
public record Fold(TableName table, long generation) implements Call<Boolean> {
    /** Whether the mirror has an open upload to which a fold of the table gives way. */
    public static boolean isRaced(Catalog catalog, TableName table) {
        return Upload.of(catalog, table).anyMatch(upload -> upload.plan() instanceof UploadPlan.Replace);
    }

    @Override
    public Class<Boolean> replyType() {
        return Boolean.class;
    }
}
