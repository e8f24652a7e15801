package almanac.engine.members;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Level;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Call;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Levels;
import almanac.engine.node.Node;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.List;

/**
 * Each node records the levels that it speaks, and the cluster's {@link Level} rises in one swap that rests on all those records. A
 * node may have gone back to an older release and not yet have said so. That costs only the node, since its {@link Catalog} takes no
 * change from the rise onward.
 */
public final class Upgrades {
    /** Its reply is the cluster's level, which may already have been that or higher. */
    @JsonTypeName("raise-level")
    public record Raise(int level) implements Call<Level> {
        @Override
        public Class<Level> replyType() {
            return Level.class;
        }
    }

    private Upgrades() {}

    static void answerAt(Node node) {
        node.calls().answer(Raise.class, raise -> raise(node.catalog(), raise.level()));
    }

    /** Whether the mirror has this node with the levels of its process. Any thread. */
    public static boolean isEnrolled(Node node) {
        return node.catalog().levels().equals(node.catalog().get(Level.SPOKEN, node.id()));
    }

    static void enrol(Node node) {
        Catalog catalog = node.catalog();
        catalog.update(transaction -> {
            if (!isEnrolled(node)) {
                transaction
                        .require(catalog.read(Level.FAMILY, "").unchanged())
                        .replace(catalog.read(Level.SPOKEN, node.id()), catalog.levels());
            }
        });
    }

    private static Level raise(Catalog catalog, int level) {
        catalog.update(transaction -> {
            if (Level.of(catalog) >= level) {
                return;
            }
            Versioned<Membership> members = catalog.read(Membership.FAMILY, "");
            List<String> behind = new ArrayList<>();
            for (Membership.Entry member : members.get().nodes()) {
                Versioned<Levels> spoken = catalog.read(Level.SPOKEN, member.id());
                transaction.require(spoken.unchanged());
                if (spoken.value() == null || !spoken.get().has(level)) {
                    behind.add(member.id());
                }
            }
            if (!behind.isEmpty()) {
                throw ErrorCode.UPGRADE_UNFINISHED.because(
                        "These nodes don't speak level %d: %s. Run `almanac cluster upgrade` first, and remove any node that is gone for good."
                                .formatted(level, String.join(", ", behind)));
            }
            transaction.require(members.unchanged()).replace(catalog.read(Level.FAMILY, ""), new Level(level));
        });
        return new Level(Level.of(catalog));
    }
}
