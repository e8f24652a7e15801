package almanac.engine.lookup;

import almanac.engine.admit.Charge;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Weighed;
import almanac.engine.core.TableName;
import almanac.format.cells.Keys;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeName;
import org.jspecify.annotations.Nullable;

/**
 * A lookup that is sent to a copy, by a node that has room for {@code mostBytes} of rows.
 *
 * @param tenantGeneration that of the tenant's record on the asking node, which checked the token
 * @param minRevision the copy must have all that was committed up to it
 * @param knownColumns see {@link KnownColumns}
 */
@JsonTypeName("lookup")
public record Relayed(
        TableName table,
        long tenantGeneration,
        Keys keys,
        long minVersion,
        long minRevision,
        long waitMillis,
        int mostBytes,
        long knownColumns)
        implements Call<Relayed.Reply>, Weighed {
    /**
     * @param answer null if the rows are more than the asking node has room for
     * @param neededBytes their size then, if the lookup was asked as a heavy one
     * @param parcel unless null, the answer lacks its rows' bytes, which are to be fetched from {@link Parcels}
     * @param revision the answer's version was committed by then
     * @param charge holds the answer on the copy's node
     */
    public record Reply(
            @Nullable Answer answer,
            long neededBytes,
            @Nullable Long parcel,
            long revision,
            @JsonIgnore @Nullable Charge charge)
            implements Weighed {
        @Override
        public long bytes() {
            return answer == null ? 0 : answer.rows().bytes().length;
        }

        @Override
        public void sent() {
            if (charge != null) {
                charge.close();
            }
        }
    }

    @Override
    public Class<Reply> replyType() {
        return Reply.class;
    }

    @Override
    public long bytes() {
        return keys.bytes().length;
    }
}
