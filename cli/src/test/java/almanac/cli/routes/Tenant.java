package almanac.cli.routes;

import almanac.engine.core.Limits;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** A tenant with the longest name, and the table that its requests go to. */
record Tenant(SmallCluster cluster, String name, String token, String table) {
    /** More than a page holds. */
    static final int WIDE_ROWS = 10;

    private static final AtomicInteger NAMES = new AtomicInteger();

    /** Its first table has the most columns, with the longest names and the largest rows. Half of them are edited. */
    static Tenant withWideTable(SmallCluster cluster) {
        Tenant tenant = empty(cluster);
        cluster.ok(tenant.request("replace").text(Largest.csv(WIDE_ROWS, Limits.ROW_BYTES)));
        for (int row = 0; row < WIDE_ROWS / 2; row++) {
            cluster.ok(tenant.request("putRow")
                    .with("key", Largest.key(row))
                    .json(Largest.row(WIDE_ROWS + row, Limits.ROW_BYTES)));
        }
        return tenant;
    }

    static Tenant empty(SmallCluster cluster) {
        Tenant tenant = new Tenant(cluster, newName(), "", newName());
        cluster.ok(tenant.request("createTenant"));
        Request issue = tenant.request("createToken").json(Map.of("access", "write"));
        return new Tenant(
                cluster, tenant.name, cluster.ok(issue).required("token").asString(), tenant.table);
    }

    /** With what the operation requires, as far as it is known here, and the largest page. */
    Request request(String id) {
        Operation operation = Operation.named(id);
        Request request =
                operation.needsAdmin() ? cluster.asAdmin(id) : new Request(operation, token, Map.of(), new byte[0]);
        Map<String, String> known = Map.of("tenant", name, "table", table, "key", Largest.key(0));
        for (Operation.Parameter parameter : operation.parameters()) {
            if (parameter.required() && known.containsKey(parameter.name())) {
                request = request.with(parameter.name(), known.get(parameter.name()));
            } else if (parameter.name().equals("limit")) {
                request = request.with("limit", parameter.schema().required("maximum"));
            }
        }
        return request;
    }

    /** Turns to a table that doesn't exist yet. */
    Tenant unmade() {
        return new Tenant(cluster, name, token, newName());
    }

    /** Turns to a new table, made from this file. */
    Tenant loaded(String csv) {
        Tenant other = unmade();
        cluster.ok(other.request("replace").text(csv));
        return other;
    }

    Tenant narrow() {
        return loaded("k,v\n" + Largest.key(0) + ",1\n");
    }

    /** Returns the id of an open upload with these parts. */
    String upload(String... parts) {
        String id = cluster.ok(request("openUpload")).required("upload").asString();
        for (int part = 0; part < parts.length; part++) {
            cluster.ok(
                    request("putPart").with("upload", id).with("part", part + 1).text(parts[part]));
        }
        return id;
    }

    /** Returns the id of a committed upload. */
    String replace(String csv) {
        return cluster.ok(request("replace").text(csv)).required("upload").asString();
    }

    private static String newName() {
        return Largest.text(NAMES.incrementAndGet(), Largest.NAME_CHARS);
    }
}
