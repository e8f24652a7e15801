package almanac.cli.routes;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A route, as openapi.json describes it. */
record Operation(String id, String method, String path, List<Parameter> parameters, JsonNode description) {
    private static final JsonNode FILE =
            JsonMapper.shared().readTree(Operation.class.getResourceAsStream("/openapi.json"));

    static final List<Operation> ALL = read();

    record Parameter(String name, String place, boolean required, JsonNode schema) {
        static Parameter of(JsonNode json) {
            return new Parameter(
                    json.required("name").asString(),
                    json.required("in").asString(),
                    json.path("required").asBoolean(false),
                    resolve(json.required("schema")));
        }
    }

    static Operation named(String id) {
        return ALL.stream()
                .filter(operation -> operation.id.equals(id))
                .findFirst()
                .orElseThrow(() -> new AssertionError("openapi.json has no operation " + id));
    }

    static JsonNode resolve(JsonNode json) {
        return json.has("$ref") ? FILE.at(json.get("$ref").asString().substring(1)) : json;
    }

    boolean hasBody() {
        return description.has("requestBody");
    }

    /** Missing unless the body is JSON. */
    JsonNode bodySchema() {
        return resolve(description.at("/requestBody/content/application~1json/schema"));
    }

    boolean needsAdmin() {
        return !description.at("/security/0/token/0").asString("read").matches("read|edit|write");
    }

    private static List<Operation> read() {
        List<Operation> all = new ArrayList<>();
        FILE.required("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (!method.equals("parameters")) {
                        List<Parameter> parameters = Stream.of(item, operation)
                                .flatMap(each -> each.path("parameters").valueStream())
                                .map(each -> Parameter.of(resolve(each)))
                                .toList();
                        String id = operation.required("operationId").asString();
                        all.add(new Operation(id, method.toUpperCase(Locale.ROOT), path, parameters, operation));
                    }
                }));
        return all;
    }
}
