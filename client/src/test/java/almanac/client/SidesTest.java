package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.FakeHttpNode.Answer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SidesTest extends FakeCluster {
    /** The copy {@code c} is in a remote zone. */
    private volatile String answering = "a";

    @Override
    Answer answer(FakeHttpNode.Request request) {
        List<?> nodes = copies.stream()
                .map(copy -> Map.of(
                        "id",
                        copy.id,
                        "url",
                        "http://127.0.0.1:1",
                        "resp_port",
                        copy.port(),
                        "zone",
                        copy.id,
                        "remote",
                        copy.id.equals("c"),
                        "answered",
                        copy.id.equals(answering)))
                .toList();
        return Answer.ok(Json.tree(
                        Map.of("revision", 7, "tables", Map.of("acme/prices", List.of("a", "b", "c")), "nodes", nodes))
                .toString());
    }

    @ParameterizedTest
    @CsvSource({"c, a, c", "a, c, a b", ", a, a b", ", c, c", "elsewhere, c, c"})
    void clientIsSentOnlyToItsOwnSide(String zone, String asked, String reached) {
        answering = asked;
        try (Routes routes = new Routes(almanac, new SeenVersions(), zone)) {
            await(() -> !routes.of(PRICES).holders.isEmpty());

            for (Route route : List.of(routes.of(PRICES), routes.throughAnyNode(PRICES))) {
                assertThat(route.targets).map(Routes.Target::node).containsExactlyInAnyOrder(reached.split(" "));
            }
        }
    }
}
