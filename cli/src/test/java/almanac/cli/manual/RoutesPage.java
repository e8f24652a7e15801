package almanac.cli.manual;

import static almanac.cli.manual.Page.code;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The reference of routes, from openapi.json. */
final class RoutesPage {
    private static final String TABLE = "/v1/tenants/{tenant}/tables/{table}";

    private final JsonNode api;
    private final Page page = new Page("Routes", "openapi.json");

    /** The options of all routes, in the order of their names. */
    private final Map<String, JsonNode> options = new TreeMap<>();

    private RoutesPage(JsonNode api) {
        this.api = api;
    }

    static Page write() throws IOException {
        try (InputStream file = requireNonNull(RoutesPage.class.getResourceAsStream("/openapi.json"))) {
            return new RoutesPage(JsonMapper.shared().readTree(file)).page();
        }
    }

    private Page page() {
        page.block("""
                `T` stands for `%s`. The [options](#options) and [shapes](#shapes) follow the routes.
                [The HTTP API](../use/http.md) is the guide, and every node serves this as `/openapi.json`.
                """.formatted(TABLE));
        page.block("## Requests");
        api.path("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, route) -> {
                    if (route.isObject()) {
                        page.block("### " + method.toUpperCase(Locale.ROOT) + " " + path.replace(TABLE, "T"));
                        route(route, methods.path("parameters"));
                    }
                }));
        page.block("## Options");
        page.table("Name", "In", "Takes", "Meaning");
        for (JsonNode option : options.values()) {
            JsonNode schema = option.path("schema");
            String byDefault = schema.has("default") ? " Default: " + code(text(schema, "default")) + "." : "";
            page.row(
                    code(text(option, "name")),
                    text(option, "in"),
                    type(schema),
                    text(option, "description") + byDefault);
        }
        page.block("## Shapes");
        api.at("/components/schemas").forEachEntry((name, schema) -> {
            page.block("### " + name);
            page.block(item("", name, schema));
        });
        return page;
    }

    private void route(JsonNode route, JsonNode ofItsPath) {
        page.block(text(route, "summary") + ". " + text(route, "description"));
        StringBuilder list = new StringBuilder("- Token: ");
        list.append(
                        route.path("security").isEmpty()
                                ? "none"
                                : route.at("/security/0/token/0").asString("any"))
                .append('\n');
        String names = Stream.concat(
                        ofItsPath.valueStream(), route.path("parameters").valueStream())
                .filter(option -> !text(resolve(option), "in").equals("path"))
                .map(this::remember)
                .collect(Collectors.joining(", "));
        if (!names.isEmpty()) {
            list.append("- Options: ").append(names).append('\n');
        }
        list.append(content("Body", route.path("requestBody")));
        route.path("responses").forEachEntry((status, reply) -> list.append(content("Reply " + status, reply)));
        page.block(list.toString());
    }

    private String remember(JsonNode reference) {
        String name = text(resolve(reference), "name");
        options.put(name + " " + reference, resolve(reference));
        return code(name);
    }

    private String content(String label, JsonNode message) {
        JsonNode types = message.path("content");
        if (types.has("application/json")) {
            return item("", label, types.path("application/json").path("schema"));
        }
        return types.isEmpty() ? "" : "- " + label + ": " + String.join(" or ", types.propertyNames()) + "\n";
    }

    /** A line of a list, with the schema's fields nested below it. */
    private static String item(String indent, String label, JsonNode schema) {
        String line = indent + "- " + label + ": " + type(schema) + ". " + text(schema, "description");
        JsonNode fields = (schema.has("items") ? schema.path("items") : schema).path("properties");
        return fields.propertyStream()
                .map(field -> item(indent + "  ", code(field.getKey()), field.getValue()))
                .collect(Collectors.joining("", line.stripTrailing() + "\n", ""));
    }

    private static String type(JsonNode schema) {
        if (schema.has("$ref")) {
            String name = text(schema, "$ref").replaceAll(".*/", "");
            return "[%s](#%s)".formatted(name, name.toLowerCase(Locale.ROOT));
        }
        if (schema.has("items")) {
            return "list of " + type(schema.path("items"));
        }
        Stream<String> choices = Stream.of("oneOf", "anyOf")
                .flatMap(kind -> schema.path(kind).valueStream())
                .map(RoutesPage::type);
        if (schema.has("enum")) {
            choices = schema.path("enum").valueStream().map(value -> code(value.asString()));
        } else if (schema.has("const")) {
            choices = Stream.of(code(text(schema, "const")));
        } else if (schema.has("type")) {
            JsonNode types = schema.path("type");
            choices = (types.isArray() ? types.valueStream() : Stream.of(types)).map(JsonNode::asString);
        }
        return choices.reduce((first, second) -> first + " or " + second).orElse("any");
    }

    private JsonNode resolve(JsonNode node) {
        return node.has("$ref") ? api.requiredAt(text(node, "$ref").substring(1)) : node;
    }

    private static String text(JsonNode node, String field) {
        return node.path(field).asString("");
    }
}
