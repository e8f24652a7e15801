package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Gives each test a new tenant, its write token, and the path of a table that doesn't exist yet. */
@ExtendWith(SharedCluster.Resolver.class)
@Timeout(value = 3, unit = TimeUnit.MINUTES)
abstract class ApiContract {
    static final String PRICES = "sku,name,price\na,Apple,1\nb,Bean,2\nc,Corn,3\n";

    private static final AtomicInteger TENANTS = new AtomicInteger();

    SharedCluster cluster;
    String tenantName;
    String tenant;
    String table;
    Http admin;
    Http http;

    @BeforeEach
    void makeTenant(SharedCluster shared) {
        cluster = shared;
        tenantName = "tenant" + TENANTS.incrementAndGet();
        tenant = "/v1/tenants/" + tenantName;
        table = tenant + "/tables/prices";
        admin = new Http(
                cluster.config().node("serve-1").url(), cluster.config().adminToken(), Map.of());
        admin.put(tenant, "").ok();
        http = admin.as(token("write"));
    }

    String token(String access) {
        return admin.post(tenant + "/tokens", "{'access':'" + access + "'}")
                .ok()
                .required("token")
                .asString();
    }

    Http via(String node) {
        return new Http(cluster.config().node(node).url(), http.token(), Map.of());
    }

    Http.Reply replace(String options, String csv) {
        return http.post(table + "/replace?" + options, csv);
    }

    /** The latest version's rows, as sorted lines of CSV. */
    List<String> rows() {
        Http.Reply export = http.get(table + "/export");
        assertThat(export.status()).as(export.text()).isEqualTo(200);
        return export.text().lines().skip(1).sorted().toList();
    }

    /** Of a node's budget. From the status, since the metric is sampled. */
    long usedBytes(String node) {
        return via(node)
                .as(admin.token())
                .get("/v1/status")
                .ok()
                .required("nodes")
                .valueStream()
                .filter(each -> each.required("id").asString().equals(node))
                .mapToLong(each -> each.at("/budget/used_bytes").asLong(0))
                .sum();
    }

    /** Checks some of an object's fields. */
    static void assertHas(JsonNode actual, String fields) {
        Http.json(fields)
                .forEachEntry((name, value) -> assertThat(actual.get(name))
                        .as("%s of %s", name, actual)
                        .isEqualTo(value));
    }

    static List<String> column(Iterable<JsonNode> items, String field) {
        List<String> values = new ArrayList<>();
        items.forEach(item -> values.add(item.required(field).asString()));
        return values;
    }

    /** Merges some rows, and waits until a file that contradicts them would have the last word. */
    void awaitLapseOf(String merged, String file) throws Exception {
        http.patch(table, "{'merge_hours':0.0001}").ok();
        http.post(table + "/merge", merged).ok();
        Installation.await(
                "the merge's hours have passed",
                () -> replace("dry_run=true", file)
                                .ok()
                                .required("kept_merged_rows")
                                .asLong()
                        == 0);
    }

    static byte[] gzip(byte[] bytes, int times) throws IOException {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(zipped)) {
            for (int time = 0; time < times; time++) {
                out.write(bytes);
            }
        }
        return zipped.toByteArray();
    }

    static String manyRows(int count) {
        StringBuilder csv = new StringBuilder("sku,name,price\n");
        for (int row = 0; row < count; row++) {
            csv.append(row)
                    .append(',')
                    .append("n".repeat(200))
                    .append(',')
                    .append(row)
                    .append('\n');
        }
        return csv.toString();
    }

    /** The balancer takes the spare copies away. */
    void awaitOneCopy(String path) throws Exception {
        Installation.await(
                "one copy is left", () -> http.get(path).ok().required("copies").size() == 1);
    }
}
