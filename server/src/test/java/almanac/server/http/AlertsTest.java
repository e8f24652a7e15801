package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class AlertsTest {
    /** Listing the routes calls none of their handlers, so they need no node behind them. */
    @Test
    void alertsOnEditsWatchEveryRouteThatEditsAndNoOther() throws IOException {
        List<String> edits =
                new EditRoutes(null, null).routes().stream().map(Routes::nameOf).toList();
        List<Pattern> selectors = Pattern.compile("route=~\"([^\"]*)\"")
                .matcher(Files.readString(Path.of("../deploy/alerts.yml")))
                .results()
                .map(found -> Pattern.compile(found.group(1)))
                .toList();

        assertThat(selectors)
                .isNotEmpty()
                .allSatisfy(selector -> assertThat(HttpApi.routes(null, null, null))
                        .map(Routes::nameOf)
                        .filteredOn(selector.asMatchPredicate())
                        .containsExactlyInAnyOrderElementsOf(edits));
    }

    @Test
    void alertsAndTheDashboardNameOnlyMetricsThatExist() throws IOException {
        String reference = Files.readString(Path.of("../docs/reference/metrics.md"));
        for (String file : List.of("alerts.yml", "dashboard.json")) {
            assertThat(Pattern.compile("almanac_\\w+")
                            .matcher(Files.readString(Path.of("../deploy", file)))
                            .results())
                    .map(found -> "`" + found.group().replaceFirst("_(bucket|count)$", "") + "`")
                    .isNotEmpty()
                    .allMatch(reference::contains);
        }
    }
}
