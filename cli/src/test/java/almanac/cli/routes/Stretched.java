package almanac.cli.routes;

import static almanac.cli.routes.Case.Outcome.ANSWERED;
import static almanac.cli.routes.Case.Outcome.REFUSED;

import almanac.cli.routes.Case.Outcome;
import almanac.engine.core.Limits;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** What follows from openapi.json alone: a sound request, with one parameter or field at a time at its limit and past it. */
final class Stretched {
    /** For the rest of a request, with its longest names and key. */
    private static final int SPARE_BYTES = 3000;

    /** Of any array whose schema gives no limit. */
    private static final int MOST_ITEMS = 10_000;

    record Variant(String name, Outcome outcome, Supplier<Request> request) {}

    private final List<Variant> variants = new ArrayList<>();

    private Stretched() {}

    static List<Variant> from(Request sound) {
        Stretched all = new Stretched();
        sound.operation().parameters().forEach(parameter -> all.parameter(sound, parameter));
        JsonNode schema = sound.operation().bodySchema();
        if (!schema.isMissingNode()) {
            JsonNode body = JsonMapper.shared().readTree(sound.body());
            all.add(
                    "a body of a byte too many",
                    REFUSED,
                    () -> sound.text(body + " ".repeat(Limits.JSON_BYTES + 1 - sound.body().length)));
            all.add("a body nested without end", REFUSED, () -> sound.text("[".repeat(100_000)));
            all.value("body", schema, body, sound::json);
        }
        return all.variants;
    }

    private void parameter(Request sound, Operation.Parameter parameter) {
        String name = parameter.name();
        int limit = parameter.place().equals("header") ? Largest.HEADER_BYTES : Largest.URL_BYTES;
        add(name + " of the most letters", ANSWERED, () -> sound.with(name, "x".repeat(limit - SPARE_BYTES)));
        add(name + " of the most digits", ANSWERED, () -> sound.with(name, "9".repeat(limit - SPARE_BYTES)));
        add(name + " of too many letters", REFUSED, () -> sound.with(name, "x".repeat(limit + 1)));
        if (parameter.schema().has("items")) {
            int count = (limit - SPARE_BYTES) / (name.length() + "&=a999%3Ab999".length());
            add(
                    name + " many times",
                    ANSWERED,
                    () -> sound.withAll(name, Largest.list(count, at -> "a" + at + ":b" + at)));
        }
        bounds(name, parameter.schema(), value -> sound.with(name, value));
    }

    /** @param put gives the request that has its argument in this value's place */
    private void value(String name, JsonNode reference, JsonNode sound, Function<Object, Request> put) {
        JsonNode schema = Operation.resolve(reference);
        schema.path("oneOf").forEach(choice -> value(name, choice, sound, put));
        bounds(name, schema, put);
        switch (schema.path("type").asString(schema.has("enum") ? "string" : "")) {
            case "object" -> {
                schema.path("properties")
                        .forEachEntry((field, inner) -> value(
                                name + "." + field,
                                inner,
                                sound.path(field),
                                value -> put.apply(with(sound, field, value))));
                add(
                        name + " with a field name of many bytes",
                        REFUSED,
                        () -> put.apply(with(sound, "€".repeat(20_000), "")));
                add(
                        name + " with the longest field name",
                        REFUSED,
                        () -> put.apply(with(sound, "x".repeat(Largest.VALUE_BYTES), "")));
            }
            case "array" -> {
                int most = schema.path("maxItems").asInt(MOST_ITEMS);
                Object item = sound.has(0) ? sound.get(0) : "x";
                add(name + " of the most items", ANSWERED, () -> put.apply(Collections.nCopies(most, item)));
                add(name + " of an item too many", REFUSED, () -> put.apply(Collections.nCopies(most + 1, item)));
                value(name + "[0]", schema.path("items"), sound.path(0), value -> put.apply(List.of(value)));
            }
            // With one letter beyond Latin-1, Java takes two bytes for each.
            case "string" ->
                add(name + " of the most letters", ANSWERED, () -> put.apply("€" + "x".repeat(Largest.VALUE_BYTES)));
            case "integer", "number" ->
                add(
                        name + " of the most digits",
                        REFUSED,
                        () -> put.apply(new RawValue("9".repeat(Largest.VALUE_BYTES))));
            default -> {}
        }
    }

    private void bounds(String name, JsonNode schema, Function<Object, Request> put) {
        if (schema.path("type").asString("").equals("integer")) {
            BigInteger most = BigInteger.valueOf(schema.path("maximum").asLong(Long.MAX_VALUE));
            add(name + " at its maximum", ANSWERED, () -> put.apply(most));
            add(name + " past its maximum", REFUSED, () -> put.apply(most.add(BigInteger.ONE)));
        }
        if (schema.has("maxLength")) {
            int most = schema.get("maxLength").asInt();
            add(name + " at its length", ANSWERED, () -> put.apply("x".repeat(most)));
            add(name + " past its length", REFUSED, () -> put.apply("x".repeat(most + 1)));
        }
    }

    private void add(String name, Outcome outcome, Supplier<Request> request) {
        variants.add(new Variant(name, outcome, request));
    }

    private static JsonNode with(JsonNode object, String field, Object value) {
        ObjectNode copy = object instanceof ObjectNode given
                ? given.deepCopy()
                : JsonMapper.shared().createObjectNode();
        return copy.putPOJO(field, value);
    }
}
