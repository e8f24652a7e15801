package almanac.cli.cluster;

import almanac.client.JsonTree;
import almanac.engine.core.Levels;
import almanac.server.config.ClusterException;
import almanac.server.config.NodeConfig;
import almanac.server.net.Versions;
import java.util.List;

/** The release that runs this command, beside what a status says. */
final class OwnRelease {
    private OwnRelease() {}

    /** @param node its entry in a status */
    static boolean runsOn(JsonTree node) {
        return node.at("/config/release").asString("").equals(Versions.RELEASE)
                && levelsOf(node).equals(Levels.OWN.list());
    }

    /** Refuses unless a node of this release could work beside the one that gave the status. */
    static void requireFit(NodeConfig node, Watch.Status status) {
        if (status.says(node, "up") && levelsOf(status.of(node)).isEmpty()) {
            throw new ClusterException(new Versions(Levels.OWN).mismatch("Node " + node.id(), null));
        }
        int level = status.json().path("level").asInt(Levels.OWN.lowest());
        Levels.OWN.objectionTo("The cluster", level).ifPresent(reason -> {
            throw new ClusterException(reason);
        });
    }

    private static List<Integer> levelsOf(JsonTree node) {
        return node.path("levels").valueStream().map(level -> level.asInt(0)).toList();
    }
}
