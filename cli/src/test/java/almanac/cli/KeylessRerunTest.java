package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.terminal.Exit;
import almanac.client.Csv;
import almanac.client.Table;
import almanac.reference.KnownBug;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A command's reply is lost, and it runs again in a fresh container. */
@Order(SharedCluster.LAST)
@ExtendWith(SharedCluster.Resolver.class)
class KeylessRerunTest {
    @Test
    @KnownBug("rerun-without-its-state-folder")
    void rerunOfAMergeKeepsALaterMerge(SharedCluster cluster, @TempDir Path first, @TempDir Path second)
            throws Exception {
        Installation almanac = cluster.almanac();
        almanac.write("keyless.csv", "sku,note\nk1,earlier\n");
        String command = "upload acme/keyless keyless.csv --merge";
        URI node = cluster.nodes().config().node("build-1").url();
        try (CutLink link = new CutLink(node, "POST \\S+/merge(?!\\S*same_as)", CutLink.Point.BEFORE_REPLY)) {
            almanac.start(
                            Map.of("XDG_STATE_HOME", first.toString()),
                            command + " --token-file data/admin.token --url " + link.url())
                    .finish()
                    .expect(Exit.OUTCOME_UNKNOWN);
        }
        Table table = cluster.client().table("acme/keyless");
        table.merge(Csv.of("sku,note\nk1,later\n"));

        almanac.start(Map.of("XDG_STATE_HOME", second.toString()), command).finish();

        assertThat(table.get("k1", table.info().version()).row()).contains(Map.of("sku", "k1", "note", "later"));
    }
}
