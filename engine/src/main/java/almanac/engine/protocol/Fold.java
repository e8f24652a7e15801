package almanac.engine.protocol;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Horizon;
import almanac.engine.cluster.Call;
import almanac.engine.core.TableName;
import almanac.format.snapshot.Table;
import com.fasterxml.jackson.annotation.JsonTypeName;

/** Asks a builder for a fold that was due at {@code generation}. The reply is false if this is no time for it. */
@JsonTypeName("fold")
public record Fold(TableName table, long generation) implements Call<Boolean> {
    /** Whether the mirror has an open upload to which a fold of the table gives way. */
    public static boolean isRaced(Catalog catalog, TableName table) {
        return Upload.of(catalog, table).anyMatch(upload -> upload.plan() instanceof UploadPlan.Replace);
    }

    /** Whether the table's history can list another file that is written anew. */
    public static boolean hasRoom(Catalog catalog, Table table) {
        return table.base().mayBeRewritten(Horizon.of(catalog).history().expiredBefore());
    }

    @Override
    public Class<Boolean> replyType() {
        return Boolean.class;
    }
}
