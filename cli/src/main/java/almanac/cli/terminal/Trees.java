package almanac.cli.terminal;

import almanac.client.JsonTree;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Hands the client's JSON to the command line's own Jackson, to be reshaped or printed. */
public final class Trees {
    /** Jackson's table of names would fail on many column names that hash alike. */
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                    .build())
            .addModule(new SimpleModule().addSerializer(JsonTree.class, new ValueSerializer<>() {
                @Override
                public void serialize(JsonTree value, JsonGenerator out, SerializationContext context) {
                    out.writeRawValue(value.isMissingNode() ? "null" : value.toString());
                }
            }))
            .build();

    private Trees() {}

    public static JsonNode of(JsonTree value) {
        return MAPPER.readTree(value.toString());
    }

    static String text(Object value) {
        return MAPPER.writeValueAsString(value);
    }

    /** An option's JSON as maps and lists, with no digit of a number lost. */
    public static Object plain(String option, String json) {
        try {
            return MAPPER.readerFor(Map.class)
                    .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                    .readValue(json);
        } catch (JacksonException e) {
            throw new Failure(Exit.USAGE, option + " takes a JSON object: " + e.getOriginalMessage());
        }
    }
}
