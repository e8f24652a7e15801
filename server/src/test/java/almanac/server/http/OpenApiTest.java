package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.snapshot.Commit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class OpenApiTest {
    private final JsonNode file = new JsonMapper().readTree(getClass().getResourceAsStream("/openapi.json"));

    @Test
    void fileHasExactlyTheServersRoutesWithTheirOptionsAndRights() {
        List<String> described = new ArrayList<>();
        file.required("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (!method.equals("parameters")) {
                        described.add(
                                summary(method.toUpperCase(Locale.ROOT), path, guard(operation), options(operation)));
                    }
                }));
        // Listing the routes calls none of their handlers, so they need no node behind them.
        assertThat(HttpApi.routes(null, null, null))
                .map(route -> summary(
                        route.method().name(), route.path(), route.guard().name(), route.options()))
                .containsExactlyInAnyOrderElementsOf(described);
    }

    @Test
    void everyReferenceResolves() {
        assertThat(file.findValues("$ref"))
                .isNotEmpty()
                .allMatch(reference -> resolve(reference).isObject());
    }

    /** No test provokes every error, so the fields are taken from the source, where it names them in place. */
    @Test
    void problemHasTheFieldsThatErrorsAreGiven() throws IOException {
        Pattern field = Pattern.compile("\\.with\\(\\s*\"([a-z_]+)\",");
        List<String> given = new ArrayList<>();
        for (String module : List.of("engine", "server")) {
            try (Stream<Path> all = Files.walk(Path.of("..", module, "src/main/java"))) {
                for (Path source : all.filter(Files::isRegularFile).toList()) {
                    field.matcher(Files.readString(source)).results().forEach(found -> given.add(found.group(1)));
                }
            }
        }
        assertThat(given)
                .contains("line")
                .isSubsetOf(file.at("/components/schemas/Problem/properties").propertyNames());
    }

    /** A generated client refuses a reply with a value that the file doesn't list. */
    @Test
    void changesListEveryKindOfCommitThatShowsAsOneChange() {
        JsonNode changes = file.required("paths").required("/v1/tenants/{tenant}/tables/{table}/changes");
        assertThat(changes.findValue("op").required("enum").valueStream().map(JsonNode::asString))
                .containsAll(Stream.of(Commit.Kind.values())
                        .filter(kind -> !kind.isOfEdits())
                        .map(kind -> kind.name().toLowerCase(Locale.ROOT))
                        .toList());
    }

    private static String summary(String method, String path, String guard, List<String> options) {
        return method + " " + path + " " + guard + " " + new TreeSet<>(options);
    }

    private static String guard(JsonNode operation) {
        JsonNode security = operation.required("security");
        return security.isEmpty()
                ? "NONE"
                : security.at("/0/token/0").asString("any_token").toUpperCase(Locale.ROOT);
    }

    private List<String> options(JsonNode operation) {
        return operation
                .path("parameters")
                .valueStream()
                .map(parameter -> resolve(parameter.required("$ref")))
                .filter(parameter -> parameter.required("in").asString().equals("query"))
                .map(parameter -> parameter.required("name").asString())
                .toList();
    }

    private JsonNode resolve(JsonNode reference) {
        return file.at(reference.asString().substring(1));
    }
}
