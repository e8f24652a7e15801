package almanac.cli;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.server.pointer.PointerService;

/** A cluster in the folder {@code data}, with one node for all other roles, and the table {@code acme/t}. */
final class ServingNodes {
    private ServingNodes() {}

    static LocalCluster format(Installation almanac, int count) throws Exception {
        almanac.ok("cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=pointer,store,commit,build"
                + " 127.0.0.1=serve".repeat(count));
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        PointerService.format(cluster.config(), cluster.config().nodes().getFirst());
        return cluster;
    }

    static void startWithATable(Installation almanac, LocalCluster cluster) throws Exception {
        cluster.up();
        almanac.ok("tenant create --dir data acme");
        almanac.write("t.csv", "k,v\na,one\n");
        almanac.ok("upload --dir data acme/t t.csv");
    }
}
