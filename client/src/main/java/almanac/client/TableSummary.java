package almanac.client;

/** One line of a tenant's list of tables. */
public record TableSummary(JsonTree json) implements TableActivity {
    public String name() {
        return json.required("name").asString();
    }

    public long version() {
        return json.required("version").asLong();
    }
}
