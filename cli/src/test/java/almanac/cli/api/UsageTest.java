package almanac.cli.api;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import almanac.server.config.NodeConfig;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class UsageTest extends ApiContract {
    @Test
    void editsAndUploadsCountOnceWhicheverNodeIsAsked() {
        replace("", PRICES).ok();
        via("build-1").post(table + "/merge", PRICES).ok();
        http.delete(table + "/rows/a").ok();
        via("commit-1")
                .post(table + "/edits", "{'edits':[{'op':'delete','key':'b'},{'op':'delete','key':'c'}]}")
                .ok();
        String edit = "{'tenant':'%s','table':'prices','idempotency_key':'%s','op':'%s','key':'d','row':{'price':'1'}}";
        http.post(
                        "/v1/edits",
                        "{'edits':[%s,%s]}"
                                .formatted(
                                        edit.formatted(tenantName, "1", "patch"),
                                        edit.formatted(tenantName, "2", "put")))
                .ok();
        http.patch(table + "/rows/a", "{'price':'1'}").fails(404, "row_not_found");

        JsonNode line = usage(http, "by=table").required(0);

        assertHas(
                line,
                "{'tenant':'%s','table':'prices','edits':4,'upload_bytes':%d,'throttled':0}"
                        .formatted(tenantName, 2 * PRICES.length()));
        assertThat(line.required("stored_bytes"))
                .isEqualTo(http.get(tenant).ok().at("/used/storage_bytes"));
        assertThat(line.required("stored_bytes").asLong()).isPositive();
        assertHas(usage(via("build-1"), "").required(0), "{'table':null,'edits':4}");
    }

    @Test
    void keysCountOnceByEveryWayInFoundOrNot() throws Exception {
        long version = replace("", PRICES).ok().required("version").asLong();
        String keys = "'min_version':" + version + ",'keys':['a','absent']";
        http.post(table + "/lookup", "{" + keys + "}").ok();
        via("commit-1").post(table + "/lookup", "{" + keys + "}").ok();
        http.post("/v1/lookup", "{'lookups':[{'tenant':'" + tenantName + "','table':'prices'," + keys + "}]}")
                .ok();
        http.get(table + "/rows/absent").fails(404, "row_not_found");
        NodeConfig serving = cluster.config().node("serve-1");
        try (Wire wire = new Wire(serving.host(), serving.respPort())) {
            wire.send("AUTH %s\r\nEXISTS %2$s/prices:a %2$s/prices:absent %2$s/none:a\r\n"
                    .formatted(http.token(), tenantName));
            assertThat(List.of(wire.line(), wire.line())).containsExactly("+OK", ":1");
        }

        Installation.await(
                "the keys are counted", () -> usage(http, "").at("/0/keys").asLong() >= 10);

        assertHas(usage(http, "by=tenant").required(0), "{'keys':10}");
        assertThat(column(usage(http, "by=table"), "keys")).containsExactly("9");
    }

    @Test
    void lookupThatIsPastItsRateCountsOnce() {
        long version = replace("", PRICES).ok().required("version").asLong();
        admin.patch(tenant, "{'keys_per_second':1}").ok();
        Http committer = via("commit-1");
        committer.get(tenant).ok();
        String keys = String.join(",", nCopies(2000, "'b'"));
        committer
                .post(table + "/lookup", "{'min_version':" + version + ",'keys':[" + keys + "]}")
                .ok();
        committer.get(table + "/rows/b").fails(429, "too_many_requests");

        assertHas(usage(http, "by=table").required(0), "{'keys':2000,'throttled':1}");
    }

    @Test
    void keysOfLookupsInAReviewAndInTheHistoryAreCounted() {
        replace("", PRICES).ok();
        String upload = replace("review=true", PRICES + "d,Date,4\n")
                .ok()
                .required("upload")
                .asString();

        http.post(table + "/uploads/" + upload + "/lookup", "{'keys':['a','d','z']}")
                .ok();
        http.post(table + "/history/lookup", "{'version':1,'keys':['a','b']}").ok();

        assertHas(usage(http, "by=table").required(0), "{'keys':5}");
    }

    @Test
    void refusalsForARateAreCounted() {
        replace("", PRICES).ok();
        admin.patch(tenant, "{'edits_per_second':1}").ok();
        Http committer = via("commit-1");
        committer.get(tenant).ok();
        committer
                .post(
                        table + "/edits",
                        "{'edits':[" + String.join(",", nCopies(1000, "{'op':'delete','key':'a'}")) + "]}")
                .ok();
        committer.delete(table + "/rows/b").fails(429, "too_many_requests");
        committer.delete(tenant + "/tables/absent/rows/b").fails(429, "too_many_requests");

        assertThat(column(usage(http, "by=table&sort=throttled"), "throttled")).containsExactly("1");
        assertHas(usage(http, "by=tenant").required(0), "{'edits':1000,'throttled':2}");
    }

    @Test
    void pagesHaveTheLargestFirstAndATokenSeesOnlyItsOwnTables() {
        for (String name : List.of("b", "ccc", "a", "dd")) {
            http.post(tenant + "/tables/" + name + "/replace", manyRows(100 * name.length()))
                    .ok();
        }
        String query = "/v1/usage?by=table&sort=upload_bytes&limit=3";
        JsonNode first = http.get(query).ok();
        String cursor = "&cursor=" + first.required("next_cursor").asString();

        assertThat(column(first.required("usage"), "table")).containsExactly("ccc", "dd", "a");
        assertThat(column(http.get(query + cursor).ok().required("usage"), "table"))
                .containsExactly("b");
        assertThat(column(usage(http, "by=table&sort=stored_bytes&limit=2"), "table"))
                .containsExactly("ccc", "dd");
        http.get("/v1/usage?by=table" + cursor).fails(400, "invalid_request");

        Http ofOne = admin.as(admin.post(tenant + "/tokens", "{'access':'read','tables':['dd']}")
                .ok()
                .required("token")
                .asString());
        assertThat(column(usage(ofOne, "by=table"), "table")).containsExactly("dd");
        assertHas(
                usage(ofOne, "by=tenant").required(0),
                "{'upload_bytes':" + manyRows(200).length() + "}");
    }

    @Test
    void tenantThatIsMadeAgainSeesNothingOfTheOneBefore() {
        replace("", PRICES).ok();
        admin.delete(tenant).ok();
        admin.put(tenant + "?reuse_name=true", "").ok();
        Http anew = admin.as(token("read"));

        assertThat(usage(anew, "by=table")).isEmpty();
        assertHas(usage(anew, "by=tenant").required(0), "{'upload_bytes':0}");
    }

    @Test
    void badOptionsAreRefused() {
        for (String option : List.of("by=node", "minutes=0", "minutes=1441", "sort=rows", "cursor=1")) {
            http.get("/v1/usage?" + option).fails(400, "invalid_request");
        }
    }

    private static JsonNode usage(Http reader, String options) {
        JsonNode reply = reader.get("/v1/usage?" + options).ok();
        assertThat(reply.required("missing_nodes")).isEmpty();
        return reply.required("usage");
    }
}
