package almanac.client;

/** A table's full name, written {@code tenant/table}. */
public record TableName(String tenant, String table) {
    public TableName {
        if (tenant.isEmpty() || table.isEmpty() || tenant.contains("/") || table.contains("/")) {
            throw malformed(tenant + "/" + table);
        }
    }

    public static TableName parse(String name) {
        int slash = name.indexOf('/');
        if (slash < 0) {
            throw malformed(name);
        }
        return new TableName(name.substring(0, slash), name.substring(slash + 1));
    }

    private static IllegalArgumentException malformed(String name) {
        return new IllegalArgumentException("'" + name + "' is not a table's name. Write it as tenant/table.");
    }

    @Override
    public String toString() {
        return tenant + "/" + table;
    }
}
