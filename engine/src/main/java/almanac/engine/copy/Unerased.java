package almanac.engine.copy;

import almanac.engine.catalog.Catalog;
import almanac.engine.cluster.Call;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables of which a node still has a copy from before their last purge. */
public record Unerased(List<String> tables) {
    /** Nodes ask this from that level on. */
    public static final int LEVEL = 7;

    /** It is refused unless the node knows of all purges up to that revision, and has deleted what its last run left. */
    @JsonTypeName("unerased")
    public record Ask(long revision) implements Call<Unerased> {
        @Override
        public Class<Unerased> replyType() {
            return Unerased.class;
        }
    }

    /** {@code copies} is null unless the node serves. Tasks only. */
    public static Unerased answer(Ask ask, Catalog catalog, @Nullable Copies copies) {
        catalog.awaitRevision(ask.revision());
        return new Unerased(copies == null ? List.of() : copies.unerased());
    }
}
