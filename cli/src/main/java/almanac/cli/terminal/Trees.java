package almanac.cli.terminal;

import almanac.client.JsonTree;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.json.JsonFactory;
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
}
