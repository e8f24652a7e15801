package almanac.cli.api;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class QuotasTest extends ApiContract {
    @Test
    void onlyTheAdminChangesLimitsAndEveryNodeShowsThem() {
        http.patch(tenant, "{'tables':5}").fails(403, "forbidden");
        admin.patch(tenant, "{'tabels':5}").fails(400, "unknown_option");
        admin.patch(tenant, "{'tables':5,'edits_per_second':0}").fails(400, "invalid_request");
        admin.patch("/v1/tenants/absent", "{'tables':5}").fails(404, "tenant_not_found");
        http.get("/v1/tenants/absent").fails(403, "forbidden");
        assertHas(http.get(tenant).ok(), "{'tables':" + SharedCluster.TABLES + ",'overridden':[]}");

        admin.patch(tenant, "{'tables':5,'keys_per_second':7}").ok();
        admin.put(tenant, "").ok();
        admin.patch(tenant, "{'tables':'default'}").ok();
        assertHas(
                via("build-1").get(tenant).ok(),
                "{'tables':" + SharedCluster.TABLES + ",'keys_per_second':7,'overridden':['keys_per_second'],"
                        + "'used':{'storage_bytes':0,'history_bytes':0,'tables':0}}");
    }

    @Test
    @KnownBug("admins-retry-in-the-next-tenant")
    void changeOfLimitsThatFoundNoTenantIsRefusedAgainWhenItIsRetried() {
        String later = tenant + "-later";
        Http keyed = admin.with("Idempotency-Key", "limits");
        keyed.patch(later, "{'tables':5}").fails(404, "tenant_not_found");
        admin.put(later, "").ok();

        assertThat(keyed.patch(later, "{'tables':5}").status())
                .as("the retry's status")
                .isEqualTo(404);
    }

    /** At one a second, each batch leaves a debt that outlasts the test. */
    @Test
    void pastARateARequestIsToldWhenToComeBack() throws IOException {
        replace("", PRICES).ok();
        admin.patch(tenant, "{'edits_per_second':1,'keys_per_second':1}").ok();
        String edit = "{'op':'delete','key':'a'}";
        http.post(table + "/edits", "{'edits':[" + String.join(",", nCopies(1000, edit)) + "]}")
                .ok();
        Http.Reply refused = http.delete(table + "/rows/b");
        assertHas(refused.fails(429, "too_many_requests"), "{'limit':'edits_per_second'}");
        assertThat(Integer.parseInt(refused.header("Retry-After"))).isBetween(800, 1000);
        assertThat(rows()).containsExactly("b,Bean,2", "c,Corn,3");

        // One node holds a copy, and the other forwards.
        for (Http node : List.of(http, via("commit-1"))) {
            node.get(tenant).ok();
            node.post(table + "/lookup", "{'min_version':2,'keys':[" + String.join(",", nCopies(2000, "'b'")) + "]}")
                    .ok();
            assertHas(node.get(table + "/rows/b").fails(429, "too_many_requests"), "{'limit':'keys_per_second'}");
        }
        NodeConfig serving = cluster.config().node("serve-1");
        try (Wire wire = new Wire(serving.host(), serving.respPort())) {
            wire.send("AUTH " + http.token() + "\r\n" + ("LOOKUP " + tenantName + "/prices 0 b\r\n").repeat(2));
            assertThat(wire.line()).isEqualTo("+OK");
            assertThat(wire.line()).startsWith("-TOO_MANY_REQUESTS ");
            assertThat(wire.line()).startsWith("-TOO_MANY_REQUESTS ");
        }
        admin.patch(tenant, "{'edits_per_second':'default','keys_per_second':'default'}")
                .ok();
        http.delete(table + "/rows/b").ok();
        http.get(table + "/rows/c").ok();
    }

    @Test
    void pastTheStorageQuotaOnlyUploadsStop() {
        replace("", PRICES).ok();
        JsonNode large = replace("", manyRows(1000)).ok();
        long used = admin.get(tenant).ok().at("/used/storage_bytes").asLong();
        admin.patch(tenant, "{'storage_bytes':" + used + "}").ok();

        assertHas(replace("", manyRows(2000)).fails(507, "storage_full"), "{'limit':'storage_bytes'}");
        http.post(table + "2/replace", PRICES).fails(507, "storage_full");
        http.post(table + "2/uploads", "").fails(507, "storage_full");
        String upload = table + "/uploads/"
                + http.post(table + "/uploads", "").ok().required("upload").asString();
        http.put(upload + "/parts/1", manyRows(2000)).fails(507, "storage_full");
        http.put(upload + "/parts/1", manyRows(1001)).ok();
        http.post(upload + "/commit", "{'parts':1}").fails(507, "storage_full");
        assertThat(rows()).hasSize(1000);

        admin.patch(tenant, "{'storage_bytes':0}").ok();
        long version = http.put(table + "/rows/z", "{'price':'9'}").version();
        http.get(table + "/rows/z?min_version=" + version).ok();
        http.post(table + "/uploads/" + large.required("upload").asString() + "/undo", "")
                .ok();
        assertThat(rows()).hasSize(4);

        admin.patch(tenant, "{'storage_bytes':" + used + "}").ok();
        replace("", manyRows(500)).ok();
    }

    @Test
    void quotaDoesNotKeepAFileFromItsRefusal() {
        admin.patch(tenant, "{'tables':1}").ok();
        replace("", PRICES).ok();
        String fixBase = table + "2/replace?same_as=" + "0".repeat(64);
        Http keyed = http.with("Idempotency-Key", "misspelt");

        keyed.post(fixBase + "&create=false", "").fails(412, "file_unknown");
        keyed.post(table + "2/replace?create=false", PRICES).fails(404, "table_not_found");
        http.post(fixBase, "").fails(507, "storage_full");
    }

    @Test
    void pastTheQuotaOfTablesOnlyNewOnesAreRefused() {
        String shape = "{'key':'sku','columns':['sku','name','price']}";
        admin.patch(tenant, "{'tables':1}").ok();
        http.put(table, shape).ok();
        assertHas(http.put(table + "2", shape).fails(507, "storage_full"), "{'limit':'tables'}");
        http.post(table + "2/replace", PRICES).fails(507, "storage_full");
        http.put(table, shape).ok();
        replace("", PRICES).ok();
        http.delete(table).ok();
        http.put(table + "2", shape).ok();
    }
}
