package almanac.engine.members;

import almanac.engine.cluster.Call;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node that follows the map tells the {@link Survey}. One whose disk has failed tells nothing, and so counts as away.
 *
 * @param store null unless it has that role
 */
public record Checkup(int runningUploads, @Nullable Store store) {
    /**
     * @param hasRoom for uploads
     * @param backlog how many objects it knows that it lacks
     * @param waitingFor the peers that it has yet to reconcile with since its start
     * @param cutOffFrom the peers that it can't copy from now
     */
    public record Store(
            boolean hasRoom,
            long freeBytes,
            long usedBytes,
            long backlog,
            List<String> waitingFor,
            List<String> cutOffFrom) {}

    @JsonTypeName("checkup")
    record Ask() implements Call<Checkup> {
        @Override
        public Class<Checkup> replyType() {
            return Checkup.class;
        }
    }
}
