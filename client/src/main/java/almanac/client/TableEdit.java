package almanac.client;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An edit that is a write of its own, for {@link Almanac#edit}. It has its idempotency key from the start, so sending this
 * object again is a retry. So may be the first sending of one whose key is the caller's own. Thread-safe.
 */
public final class TableEdit {
    private static final String KEY = "idempotency_key";
    private static final String TENANT_ID = "tenant_id";

    private final TableName table;
    private final String idempotencyKey;
    private final String json;
    private final boolean namesTenantId;
    private volatile boolean mayBeSaved;
    private volatile @Nullable String sentTenantId;

    private TableEdit(
            TableName table, String idempotencyKey, String json, boolean namesTenantId, boolean hasCallersKey) {
        this.table = table;
        this.idempotencyKey = idempotencyKey;
        this.json = json;
        this.namesTenantId = namesTenantId;
        this.mayBeSaved = hasCallersKey;
    }

    /** @param table as {@code tenant/table} */
    public static TableEdit of(String table, Edit edit) {
        return of(TableName.parse(table), edit, WriteOptions.DEFAULT);
    }

    public static TableEdit of(TableName table, Edit edit, WriteOptions options) {
        return of(table, edit, options, null);
    }

    static TableEdit of(TableName table, Edit edit, WriteOptions options, @Nullable String tenantId) {
        Map<String, Object> fields = new TreeMap<>(edit.fields());
        fields.putAll(options.asFields());
        String key =
                (String) fields.computeIfAbsent(KEY, unused -> UUID.randomUUID().toString());
        fields.put("tenant", table.tenant());
        fields.put("table", table.table());
        fields.computeIfAbsent(TENANT_ID, unused -> tenantId);
        return new TableEdit(
                table, key, new String(Json.bytes(fields), StandardCharsets.UTF_8), tenantId != null, options.hasKey());
    }

    /**
     * One edit as {@code POST /v1/edits} takes it. It is sent as it is, so a number keeps the text that it was written in.
     *
     * @throws IllegalArgumentException unless it is a JSON object with a tenant, a table and an idempotency key
     */
    public static TableEdit parse(String json) {
        JsonTree fields = JsonTree.parse(json);
        return new TableEdit(
                new TableName(textOf(fields, "tenant"), textOf(fields, "table")),
                textOf(fields, KEY),
                json,
                fields.has(TENANT_ID),
                /* hasCallersKey= */ true);
    }

    private static String textOf(JsonTree fields, String name) {
        return fields.path(name)
                .stringValueOpt()
                .orElseThrow(() -> new IllegalArgumentException("An edit needs " + name + ", as a string."));
    }

    public TableName table() {
        return table;
    }

    public String idempotencyKey() {
        return idempotencyKey;
    }

    /** Whether an earlier call, perhaps of another process, may have saved it. */
    boolean mayBeSaved() {
        return mayBeSaved;
    }

    boolean namesTenantId() {
        return namesTenantId;
    }

    /** The id of the tenant in which this object may have been saved, if it was sent with one. */
    @Nullable
    String sentTenantId() {
        return sentTenantId;
    }

    void noteMayBeSavedIn(@Nullable String tenantId) {
        if (tenantId != null) {
            sentTenantId = tenantId;
        }
        mayBeSaved = true;
    }

    byte[] json() {
        return ExactText.utf8(json);
    }

    /** With a tenant's id, which it must not name already. */
    byte[] json(String tenantId) {
        String field = new String(Json.bytes(Map.of(TENANT_ID, tenantId)), StandardCharsets.UTF_8);
        return ExactText.utf8(field.substring(0, field.length() - 1) + "," + json.substring(json.indexOf('{') + 1));
    }
}
