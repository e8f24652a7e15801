package almanac.cli.operate;

import almanac.cli.terminal.ClusterFolder;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.engine.catalog.Obstacle;
import almanac.server.config.ClusterConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives up an {@link Obstacle}. */
@Command(
        name = "give-up",
        description = {
            "Give up a damaged object that keeps erasures pending.",
            "`almanac status` names it. Without --accept-data-loss, this only says what would be lost."
        },
        footer = "  almanac cluster give-up segment/00000000000004d2 --accept-data-loss")
final class GiveUpCommand implements Callable<Integer> {
    @Parameters(paramLabel = "OBJECT", description = "The object, as the status names it.")
    String name = "";

    @Option(names = "--accept-data-loss", description = "Go ahead despite that loss.")
    boolean accepted;

    @Mixin
    ClusterFolder folder = new ClusterFolder();

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        ClusterConfig cluster = folder.running().config();
        try (OperatorMap map = new OperatorMap(cluster, PeerNetwork.forOperator(cluster))) {
            Map<String, Obstacle> obstacles = map.read().of(Obstacle.FAMILY);
            Obstacle obstacle = obstacles.get(name);
            if (obstacle == null) {
                throw new Failure(
                        Exit.USAGE,
                        "no erasure waits for that object. "
                                + (obstacles.isEmpty()
                                        ? "None waits for any damaged one"
                                        : "They wait for " + String.join(", ", obstacles.keySet())));
            }
            if (!accepted) {
                throw new Failure(Exit.USAGE, costOf(obstacle) + "\nTo go ahead, add --accept-data-loss");
            }
            output.remark(costOf(obstacle));
            map.set(Obstacle.FAMILY, name, obstacle.givenUp());
        }
        output.result(Map.of("object", name), () -> name + " is given up. The status names it until it has gone.");
        return Exit.OK.code();
    }

    private static String costOf(Obstacle obstacle) {
        String users = obstacle.users() == 0
                ? " No table's present version or undo uses it."
                : " It may be used by the present version or the undo of %s. A table that needs what is lost stays damaged until it is replaced or dropped."
                        .formatted(String.join(", ", obstacle.someUsers())
                                + (obstacle.users() > obstacle.someUsers().size()
                                        ? " and "
                                                + (obstacle.users()
                                                        - obstacle.someUsers().size()) + " more"
                                        : ""));
        return switch (obstacle.loss()) {
            case UNREADABLE_BLOCKS ->
                "The blocks that can't be read are lost for good, even if their disks come back, and so are the past versions that need them. The rest is kept."
                        + users;
            case WHOLE_OBJECTS ->
                "Nothing says whose rows this object holds, so its readable parts are lost for good too, and so are the past versions that need them."
                        + users;
            case DATA_FILES ->
                "Nothing says whose these data files are, and no table that can be read needs them. They are lost for good, even if the damage is mended."
                        + users;
            case HIDDEN_RECORDS ->
                "The objects that bad sectors hide in this log are lost for good on this store node. Any table that needs one which no other store node has stays damaged until it is replaced or dropped.";
        };
    }
}
