package almanac.cli.routes;

import static almanac.cli.routes.Case.Outcome.ANSWERED;
import static almanac.cli.routes.Case.Outcome.REFUSED;
import static almanac.cli.routes.Case.Outcome.SERVED;
import static almanac.cli.routes.Case.Outcome.SERVED_IF_IT_FITS;
import static almanac.cli.routes.Largest.key;
import static almanac.cli.routes.Largest.lines;
import static almanac.cli.routes.Largest.list;
import static almanac.cli.routes.Largest.row;
import static almanac.cli.routes.Largest.text;
import static almanac.engine.core.Limits.COLUMNS;
import static almanac.engine.core.Limits.COLUMN_NAME_BYTES;
import static almanac.engine.core.Limits.EDITS_PER_BATCH;
import static almanac.engine.core.Limits.KEYS_PER_LOOKUP;
import static almanac.engine.core.Limits.KEY_BYTES;
import static almanac.engine.core.Limits.ROW_BYTES;

import almanac.cli.routes.Case.Outcome;
import almanac.engine.core.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * What openapi.json can't tell: a sound request for each operation, which comes first and is the one that is {@link Stretched},
 * and then those that cost a node the most. A GET without a case reads the tenant's wide table.
 */
final class Cases {
    private static final String SMALL_FILE = "k,v\na,1\n";
    private static final String WIDE_FILE = Largest.csv(Tenant.WIDE_ROWS, ROW_BYTES);
    private static final String WIDE_ROW = Largest.csv(1, ROW_BYTES);
    private static final Map<String, List<Case>> WRITTEN = new HashMap<>();

    static {
        rows();
        batches();
        manyEdits();
        lookups();
        files();
        uploads();
        reviews();
        history();
        tables();
        access();
    }

    private Cases() {}

    static List<Case> of(Operation operation) {
        List<Case> written = WRITTEN.getOrDefault(operation.id(), List.of());
        return written.isEmpty() && operation.method().matches("GET|HEAD")
                ? List.of(new Case("with the wide table", SERVED, tenant -> tenant.request(operation.id())))
                : written;
    }

    private static void rows() {
        String writes = "putRow patchRow putRowByOption patchRowByOption";
        add(
                writes,
                "the longest key",
                SERVED,
                (tenant, id) -> tenant.narrow().request(id).json(Map.of("v", "2")));
        add(
                writes,
                "the largest row",
                SERVED,
                (tenant, id) -> tenant.request(id).json(row(0, ROW_BYTES)));
        add(
                writes,
                "a row of a byte too many",
                REFUSED,
                (tenant, id) -> tenant.request(id).json(row(0, ROW_BYTES + 1)));
        add(
                "putRow patchRow",
                "a cell that fills the body",
                REFUSED,
                (tenant, id) ->
                        tenant.narrow().request(id).json(Map.of("v", "€" + "x".repeat(Limits.JSON_BYTES - 20))));
        add(
                "putRow",
                "the longest cell that is read",
                REFUSED,
                (tenant, id) -> tenant.narrow().request(id).json(Map.of("v", "x".repeat(Largest.VALUE_BYTES) + "€")));
        String deletes = "deleteRow deleteRowByOption";
        add(deletes, "the longest keys", SERVED, (tenant, id) -> tenant.narrow().request(id));
        add(
                deletes,
                "a key of a byte too many",
                REFUSED,
                (tenant, id) -> tenant.request(id).with("key", text(0, KEY_BYTES + 1)));
        add(
                writes,
                "a key of a byte too many",
                REFUSED,
                (tenant, id) -> tenant.narrow()
                        .request(id)
                        .with("key", text(0, KEY_BYTES + 1))
                        .json(Map.of("v", "2")));
        add(
                "deleteRow",
                "the longest idempotency key",
                SERVED,
                (tenant, id) ->
                        tenant.narrow().request(id).with("Idempotency-Key", text(0, Limits.IDEMPOTENCY_KEY_CHARS)));
        add(
                "deleteRow",
                "too long an idempotency key",
                REFUSED,
                (tenant, id) -> tenant.request(id).with("Idempotency-Key", text(0, Limits.IDEMPOTENCY_KEY_CHARS + 1)));
    }

    private static void batches() {
        add(
                "edit",
                "one put",
                SERVED,
                (tenant, _) -> batch(tenant.narrow(), 1, _ -> edit("put", "a", Map.of("v", "2"))));
        add(
                "edit",
                "the most puts, filling the body",
                SERVED,
                (tenant, _) -> batch(
                        tenant.narrow(),
                        EDITS_PER_BATCH,
                        at -> edit("put", "€" + text(at, 800), Map.of("v", "€" + text(at, 800)))));
        add(
                "edit",
                "the most deletes, filling the body",
                SERVED,
                (tenant, _) ->
                        batch(tenant.narrow(), EDITS_PER_BATCH, at -> Map.of("op", "delete", "key", text(at, 1650))));
        add(
                "edit",
                "the largest rows",
                SERVED,
                (tenant, _) -> batch(tenant, 10, at -> edit("put", key(at), row(100 + at, ROW_BYTES))));
        add(
                "edit",
                "many patches of the largest rows",
                SERVED_IF_IT_FITS,
                (tenant, _) -> batch(
                        tenant,
                        1000,
                        at -> edit("patch", key(at % Tenant.WIDE_ROWS), Map.of(Largest.COLUMNS.get(1), ""))));
        List<String> columns = list(COLUMNS, at -> "c" + at);
        String file = String.join(",", columns) + "\na" + ",1".repeat(COLUMNS - 1) + "\n";
        Map<String, String> cells = columns.stream().skip(1).collect(Collectors.toMap(name -> name, _ -> "1"));
        add(
                "edit",
                "the most puts of the most columns",
                SERVED_IF_IT_FITS,
                (tenant, _) -> batch(tenant.loaded(file), EDITS_PER_BATCH, at -> edit("put", "k" + at, Map.of())));
        add(
                "edit",
                "as many cells as fit the heap",
                SERVED,
                (tenant, _) -> batch(tenant.loaded(file), 700, at -> edit("put", "k" + at, cells)));
        add(
                "edit",
                "the most cells",
                SERVED_IF_IT_FITS,
                (tenant, _) -> batch(tenant.loaded(file), 3000, at -> edit("put", "k" + at, cells)));
    }

    private static void manyEdits() {
        add(
                "editMany",
                "one put",
                SERVED,
                (tenant, _) -> editMany(tenant.narrow(), 1, _ -> edit("put", "a", Map.of())));
        add(
                "editMany",
                "the most puts, filling the body",
                SERVED,
                (tenant, _) -> editMany(
                        tenant.narrow(),
                        EDITS_PER_BATCH,
                        at -> edit("put", "€" + text(at, 500), Map.of("v", "€" + text(at, 500)))));
        add(
                "editMany",
                "the most edits, each refused at length",
                REFUSED,
                (tenant, _) -> editMany(tenant, EDITS_PER_BATCH, at -> edit("put", "a", Map.of(text(at, 900), ""))));
        add(
                "editMany",
                "the largest rows",
                SERVED,
                (tenant, _) -> editMany(tenant, 10, at -> edit("put", key(at), row(100 + at, ROW_BYTES))));
        add(
                "editMany",
                "patches of the largest rows",
                SERVED,
                (tenant, _) -> editMany(
                        tenant,
                        100,
                        at -> edit("patch", key(at % Tenant.WIDE_ROWS), Map.of(Largest.COLUMNS.get(1), ""))));
        add(
                "editMany",
                "an edit too many",
                REFUSED,
                (tenant, _) -> editMany(tenant.narrow(), EDITS_PER_BATCH + 1, _ -> edit("put", "a", Map.of())));
    }

    private static void lookups() {
        add(
                "lookup lookUpHeldEdits",
                "one key",
                SERVED,
                (tenant, id) -> tenant.request(id).json(Map.of("keys", List.of("a"))));
        add(
                "lookup",
                "the most keys, as long as fit the heap",
                SERVED,
                (tenant, id) ->
                        tenant.request(id).json(Map.of("keys", list(KEYS_PER_LOOKUP, at -> "€" + text(at, 1500)))));
        add(
                "lookup",
                "the largest rows",
                SERVED,
                (tenant, id) -> tenant.request(id).json(Map.of("keys", hits(Tenant.WIDE_ROWS))));
        add(
                "lookup",
                "the most bytes of rows",
                SERVED_IF_IT_FITS,
                (tenant, id) -> tenant.request(id).json(Map.of("keys", hits(63))));
        add(
                "lookup",
                "too many bytes of rows",
                REFUSED,
                (tenant, id) -> tenant.request(id).json(Map.of("keys", hits(8000))));
        add(
                "lookup",
                "too many bytes of column names",
                REFUSED,
                (tenant, id) -> tenant.loaded(Largest.HEADER + "a" + ",1".repeat(COLUMNS - 1) + "\n")
                        .request(id)
                        .json(Map.of("keys", list(KEYS_PER_LOOKUP, _ -> "a"))));
        add(
                "lookUpHeldEdits",
                "the most keys of the largest rows",
                SERVED_IF_IT_FITS,
                (tenant, id) -> tenant.request(id).json(Map.of("keys", hits(100))));
        add("lookupMany", "one key", SERVED, (tenant, _) -> lookUpMany(tenant, 1, List.of("a")));
        add(
                "lookupMany",
                "the most lookups and keys",
                SERVED,
                (tenant, _) -> lookUpMany(tenant.narrow(), 10_000, list(10, at -> text(at, 60))));
        add("lookupMany", "too many keys", REFUSED, (tenant, _) -> lookUpMany(tenant, 9091, list(11, at -> "k" + at)));
        add(
                "lookupMany",
                "the most lookups of the largest row",
                SERVED_IF_IT_FITS,
                (tenant, _) -> lookUpMany(tenant, 7000, hits(1)));
    }

    private static void files() {
        add(
                "replace merge",
                "a small file",
                SERVED,
                (tenant, id) -> tenant.narrow().request(id).text(SMALL_FILE));
        add(
                "putPart",
                "the last part",
                SERVED,
                (tenant, id) -> file(tenant.narrow(), id, SMALL_FILE).with("part", Limits.UPLOAD_PARTS));
        String all = "replace merge putPart";
        add(all, "the largest rows", SERVED, (tenant, id) -> file(tenant.loaded(WIDE_ROW), id, WIDE_FILE));
        add(
                all,
                "the longest keys",
                SERVED,
                (tenant, id) -> file(tenant.narrow(), id, "k,v\n" + lines(8000, at -> key(at) + ",1")));
        add(
                all,
                "a row of a byte too many",
                REFUSED,
                (tenant, id) -> file(tenant.loaded(WIDE_ROW), id, Largest.csv(1, ROW_BYTES + 1)));
        add(
                all,
                "a key of a byte too many",
                REFUSED,
                (tenant, id) -> file(tenant.narrow(), id, "k,v\n" + text(0, KEY_BYTES + 1) + ",1\n"));
        add(
                all,
                "a column too many",
                REFUSED,
                (tenant, id) -> file(
                        tenant.narrow(),
                        id,
                        String.join(",", list(COLUMNS + 1, at -> "c" + at)) + "\na" + ",1".repeat(COLUMNS) + "\n"));
        add(
                all,
                "too long a column name",
                REFUSED,
                (tenant, id) -> file(tenant.narrow(), id, "k," + text(0, COLUMN_NAME_BYTES + 1) + "\na,1\n"));
        add(
                all,
                "a quote that never ends",
                REFUSED,
                (tenant, id) -> file(tenant.narrow(), id, "k,v\na,\"" + "x".repeat(20 << 20)));
        add(
                "replace",
                "a line of JSON that never ends",
                REFUSED,
                (tenant, id) -> file(tenant.narrow(), id, "{\"k\":\"" + "x".repeat(20 << 20))
                        .with("format", "jsonl"));
        add("replace", "the most rows as edits", SERVED, (tenant, _) -> asEdits(tenant, Limits.HAND_EDITED_ROWS));
        add("replace", "a row too many as edits", REFUSED, (tenant, _) -> asEdits(tenant, Limits.HAND_EDITED_ROWS + 1));
    }

    private static Request startOfFile(Tenant tenant, String id, String start) {
        return tenant.unmade()
                .request(id)
                .with("bytes", "100000000")
                .with("crc32c", "1")
                .text(start);
    }

    private static void uploads() {
        add(
                "openUpload",
                "of a new table",
                SERVED,
                (tenant, id) -> tenant.unmade().request(id));
        add(
                "getUpload abortUpload",
                "of the largest row",
                SERVED,
                (tenant, id) -> ofUpload(tenant.unmade(), id, WIDE_ROW));
        add(
                "commitUpload",
                "a small file",
                SERVED,
                (tenant, id) -> ofUpload(tenant.unmade(), id, SMALL_FILE).json(Map.of("parts", 1)));
        add(
                "commitUpload",
                "the largest rows",
                SERVED,
                (tenant, id) ->
                        ofUpload(tenant.unmade(), id, WIDE_FILE, WIDE_ROW).json(Map.of("parts", 2)));
        add(
                "cutFile",
                "the start of a file",
                SERVED,
                (tenant, id) -> startOfFile(tenant, id, "k,v\n" + lines(8000, at -> "k" + at + ",1")));
        add("cutFile", "a start of the largest rows", ANSWERED, (tenant, id) -> startOfFile(tenant, id, WIDE_FILE));
        add(
                "isInHand",
                "the longest key",
                SERVED,
                (tenant, id) -> tenant.request(id).with("Idempotency-Key", text(0, Limits.IDEMPOTENCY_KEY_CHARS)));
    }

    private static void reviews() {
        add(
                "lookUpInUpload",
                "one key",
                SERVED,
                (tenant, id) -> inReview(tenant.narrow(), id, SMALL_FILE).json(Map.of("keys", List.of("a"))));
        add(
                "lookUpInUpload",
                "many keys of the largest rows, with edits",
                SERVED_IF_IT_FITS,
                (tenant, id) -> inReview(edited(tenant), id, WIDE_FILE).json(Map.of("keys", hits(100))));
        add("lookUpInUpload", "the most keys, all of one largest row", REFUSED, (tenant, _) -> oneRowManyTimes(tenant));
        String others = "exportUpload describeUploadExport approveUpload";
        add(others, "a small file", SERVED, (tenant, id) -> inReview(tenant.narrow(), id, SMALL_FILE));
        add(others, "the largest rows, with edits", SERVED, (tenant, id) -> inReview(edited(tenant), id, WIDE_FILE));
    }

    static Request oneRowManyTimes(Tenant tenant) {
        return inReview(tenant.unmade(), "lookUpInUpload", WIDE_ROW)
                .json(Map.of("keys", list(Limits.KEYS_PER_LOOKUP, _ -> key(0))));
    }

    /** Each address stands for 129 ranges. */
    static Request mostAddresses(Tenant tenant) {
        Tenant ranges = tenant.unmade();
        String file = "net,v\n" + lines(2000, at -> "2001:db8:%x::/48,1".formatted(at));
        tenant.cluster().ok(ranges.request("replace").with("match", "cidr").text(file));
        return inReview(ranges, "lookUpInUpload", file.replace(",1", ",2"))
                .json(Map.of("keys", list(Limits.KEYS_PER_LOOKUP, "2001:db8:%x::1"::formatted)));
    }

    static Request rowsOfAnUpload(Tenant tenant) {
        Tenant changed = tenant.loaded(WIDE_ROW);
        changed.replace(WIDE_FILE);
        return changed.request("listChanges").with("after", 1).with("rows", true);
    }

    private static Request inReview(Tenant tenant, String id, String csv) {
        Request replace = tenant.request("replace").with("review", true).text(csv);
        return tenant.request(id)
                .with("upload", tenant.cluster().ok(replace).required("upload").asString());
    }

    private static Tenant edited(Tenant tenant) {
        Tenant edited = tenant.loaded(WIDE_ROW);
        tenant.cluster().ok(batch(edited, 10, at -> edit("put", key(at), row(100 + at, ROW_BYTES))));
        return edited;
    }

    private static void history() {
        add("listChanges", "with the wide table", SERVED, (tenant, id) -> tenant.request(id));
        add("listChanges", "the largest rows of an upload", SERVED, (tenant, _) -> rowsOfAnUpload(tenant));
        add(
                "lookUpInHistory",
                "one key",
                SERVED,
                (tenant, id) -> tenant.request(id).json(Map.of("version", 1, "keys", List.of("a"))));
        add(
                "lookUpInHistory",
                "the most keys of the largest rows",
                SERVED_IF_IT_FITS,
                (tenant, id) -> tenant.request(id).json(Map.of("version", 1, "keys", hits(100))));
        add("listUploadEdits undoUpload", "with edits of the largest rows", SERVED, (tenant, id) -> {
            Tenant edited = edited(tenant);
            return edited.request(id).with("upload", edited.replace(Largest.csv(10, ROW_BYTES)));
        });
        add(
                "restore",
                "a small table",
                SERVED,
                (tenant, id) -> tenant.narrow().request(id).json(Map.of("version", 1)));
        add(
                "restore",
                "the largest rows",
                SERVED,
                (tenant, id) -> withoutOneRow(tenant).request(id).json(Map.of("version", 2)));
        add("purge", "a small table", SERVED, (tenant, id) -> tenant.narrow().request(id));
        add(
                "purge",
                "the largest rows",
                SERVED,
                (tenant, id) -> withoutOneRow(tenant).request(id));
    }

    private static void tables() {
        add("createTable", "one column", SERVED, (tenant, _) -> create(tenant, "k", List.of("k")));
        add(
                "createTable",
                "the most and longest columns",
                SERVED,
                (tenant, _) -> create(tenant, Largest.COLUMNS.getFirst(), Largest.COLUMNS));
        add(
                "createTable",
                "all of those as the key",
                ANSWERED,
                (tenant, _) -> create(tenant, Largest.COLUMNS, Largest.COLUMNS));
        add(
                "createTable",
                "a column too many",
                REFUSED,
                (tenant, _) -> create(tenant, "c0", list(COLUMNS + 1, at -> "c" + at)));
        add(
                "createTable",
                "too long a column name",
                REFUSED,
                (tenant, _) -> create(tenant, "k", List.of("k", text(0, COLUMN_NAME_BYTES + 1))));
        add(
                "createTable",
                "too long a name",
                REFUSED,
                (tenant, _) -> create(tenant, "k", List.of("k")).with("table", text(0, Largest.NAME_CHARS + 1)));
        add("configureTable", "the most copies and shards", SERVED, (tenant, id) -> {
            Request request = tenant.narrow().request(id);
            return new Request(
                            request.operation(), tenant.cluster().asAdmin(id).token(), request.values(), request.body())
                    .json(Map.of("copies", 1000, "shards", 256));
        });
        add(
                "noteSync",
                "the longest note",
                SERVED,
                (tenant, id) -> tenant.narrow().request(id).json(Map.of("previous", "", "note", text(0, 1024))));
        add(
                "noteSync",
                "too long a note",
                REFUSED,
                (tenant, id) -> tenant.narrow().request(id).json(Map.of("previous", "", "note", text(0, 1025))));
        add(
                "changeColumns",
                "one column",
                SERVED,
                (tenant, id) -> tenant.narrow().request(id).json(Map.of("add", List.of("w"))));
        add(
                "changeColumns",
                "the most and longest columns",
                SERVED,
                (tenant, id) -> tenant.narrow().request(id).json(Map.of("add", Largest.COLUMNS.subList(2, COLUMNS))));
        add(
                "changeColumns",
                "to the largest rows",
                SERVED,
                (tenant, id) -> tenant.loaded("k,v\n" + lines(20, at -> "k" + at + "," + text(at, ROW_BYTES - 10)))
                        .request(id)
                        .json(Map.of("add", List.of("w"))));
        add(
                "changeColumns",
                "a column too many",
                REFUSED,
                (tenant, id) -> tenant.loaded(WIDE_ROW).request(id).json(Map.of("add", List.of("w"))));
        add(
                "dropTable",
                "the largest row",
                SERVED,
                (tenant, id) -> tenant.loaded(WIDE_ROW).request(id));
    }

    private static void access() {
        add(
                "createTenant deleteTenant",
                "the longest name",
                SERVED,
                (tenant, id) -> Tenant.empty(tenant.cluster()).request(id));
        add(
                "createTenant",
                "too long a name",
                REFUSED,
                (tenant, id) -> tenant.request(id).with("tenant", text(0, Largest.NAME_CHARS + 1)));
        add(
                "setTenantLimits",
                "the highest limit",
                SERVED,
                (tenant, id) -> tenant.request(id).json(Map.of("storage_bytes", Long.MAX_VALUE)));
        Map<String, String> token = Map.of("access", "read", "name", text(0, 100));
        add(
                "createToken createReadAllToken",
                "the longest name",
                SERVED,
                (tenant, id) -> tenant.request(id).json(token));
        add("revokeToken revokeReadAllToken", "the longest name", SERVED, (tenant, id) -> {
            Request issue = tenant.request(id.replace("revoke", "create")).json(token);
            return tenant.request(id)
                    .with("id", tenant.cluster().ok(issue).required("id").asString());
        });
        add("resumeTokens", "all", SERVED, (tenant, id) -> tenant.request(id).json(Map.of()));
        add(
                "getPageFile",
                "the page",
                SERVED,
                (tenant, id) -> tenant.request(id).with("file", "index.html"));
    }

    private static Request batch(Tenant tenant, int count, IntFunction<Object> edit) {
        return tenant.request("edit").json(Map.of("edits", list(count, edit)));
    }

    private static Request editMany(Tenant tenant, int count, IntFunction<Map<String, Object>> edit) {
        String keys = UUID.randomUUID().toString();
        return tenant.request("editMany").json(Map.of("edits", list(count, at -> {
            Map<String, Object> fields = new HashMap<>(edit.apply(at));
            fields.putAll(Map.of("tenant", tenant.name(), "table", tenant.table(), "idempotency_key", keys + at));
            return fields;
        })));
    }

    private static Map<String, Object> edit(String op, String key, Map<String, String> row) {
        return Map.of("op", op, "key", key, "row", row);
    }

    private static List<String> hits(int count) {
        return list(count, at -> key(at % Tenant.WIDE_ROWS));
    }

    private static Request lookUpMany(Tenant tenant, int count, List<String> keys) {
        Object lookup = Map.of("tenant", tenant.name(), "table", tenant.table(), "keys", keys);
        return tenant.request("lookupMany").json(Map.of("lookups", list(count, _ -> lookup)));
    }

    private static Request file(Tenant tenant, String id, String text) {
        return (id.equals("putPart") ? ofUpload(tenant, id).with("part", 1) : tenant.request(id)).text(text);
    }

    private static Request ofUpload(Tenant tenant, String id, String... parts) {
        return tenant.request(id).with("upload", tenant.upload(parts));
    }

    private static Request asEdits(Tenant tenant, int rows) {
        return file(
                        tenant.loaded(SMALL_FILE),
                        "replace",
                        SMALL_FILE + lines(rows, at -> "k" + at + "," + text(at, 140)))
                .with("as_edits", true)
                .with("base", 1);
    }

    private static Tenant withoutOneRow(Tenant tenant) {
        Tenant wide = tenant.loaded(WIDE_FILE);
        tenant.cluster().ok(wide.request("deleteRow"));
        return wide;
    }

    private static Request create(Tenant tenant, Object key, List<String> columns) {
        return tenant.unmade().request("createTable").json(Map.of("key", key, "columns", columns));
    }

    /** @param operations their ids, between spaces */
    private static void add(
            String operations, String name, Outcome outcome, BiFunction<Tenant, String, Request> prepare) {
        for (String id : operations.split(" ", -1)) {
            WRITTEN.computeIfAbsent(Operation.named(id).id(), _ -> new ArrayList<>())
                    .add(new Case(name, outcome, tenant -> prepare.apply(tenant, id)));
        }
    }
}
