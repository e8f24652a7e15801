package almanac.client;

import tools.jackson.databind.JsonNode;

/** One line of a tenant's list of tables. */
public record TableSummary(JsonNode json) implements Reply {
    public String name() {
        return json.required("name").asString();
    }

    public long version() {
        return json.required("version").asLong();
    }
}
