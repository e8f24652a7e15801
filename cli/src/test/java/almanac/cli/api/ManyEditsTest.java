package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.Almanac;
import almanac.client.Commit;
import almanac.client.Edit;
import almanac.client.Outcome;
import almanac.client.TableEdit;
import almanac.client.TableName;
import almanac.client.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ManyEditsTest extends ApiContract {
    @BeforeEach
    void makeTables() {
        replace("", PRICES).ok();
        http.post(tenant + "/tables/other/replace", PRICES).ok();
    }

    @Test
    void faultInOneEditFailsOnlyThatOne() {
        List<String> results = send(
                http,
                edit("1", "'op':'put','key':'d','row':{'price':4}"),
                edit("2", "'op':'patch','key':'none','row':{'price':'1'}"),
                edit("3", "'op':'put','key':'a','row':{'prize':'1'}"),
                edit("4", "'op':'put','key':'a','row':{},'if_mtach':'x'"),
                edit("5", "'op':'put','key':'a','row':{},'if_absent':true"),
                edit("6", "'op':'delete','key':'" + "k".repeat(3000) + "'"),
                edit("é", "'op':'delete','key':'a'"),
                "{'tenant':'" + tenantName + "','table':'prices','op':'delete','key':'a'}",
                "7",
                edit(tenantName, "none", "8", "'op':'delete','key':'a'"),
                edit(tenantName, "other", "1", "'op':'delete','key':'a'"),
                edit("9", "'op':'patch','key':'d','row':{'name':'Date'}"));

        assertThat(results)
                .containsExactly(
                        "2",
                        "404 row_not_found",
                        "400 unknown_column",
                        "400 unknown_option",
                        "412 row_changed",
                        "413 too_large",
                        "400 invalid_request",
                        "400 invalid_request",
                        "400 invalid_request",
                        "404 table_not_found",
                        "2",
                        "2");
        assertThat(rows()).containsExactly("a,Apple,1", "b,Bean,2", "c,Corn,3", "d,Date,4");
    }

    @Test
    void conditionThatIsNullIsRefusedByEveryRoute() {
        for (String condition : List.of("if_match", "if_absent", "unchanged_since", "tenant_id")) {
            assertThat(send(http, edit(condition, "'op':'delete','key':'a','" + condition + "':null")))
                    .containsExactly("400 invalid_request");
        }
        http.post(table + "/edits", "{'edits':[{'op':'delete','key':'a','unchanged_since':null}]}")
                .fails(400, "invalid_request");
        for (String condition : List.of("'base':null", "'base':1,'on_conflict':null")) {
            http.post(table + "/restore", "{'version':1," + condition + "}").fails(400, "invalid_request");
        }

        assertThat(http.get(table).ok().path("version").asLong()).isOne();
    }

    @Test
    void keyHasOneOutcomeByBothRoutes() {
        String etag = http.get(table + "/rows/a?min_version=1").header("ETag");
        keyed("1")
                .with("If-Match", etag)
                .patch(table + "/rows/a", "{'price':'5'}")
                .ok();
        keyed("2")
                .with("If-None-Match", "*")
                .put(table + "/rows/d?expires_in=999", "{'price':4,'name':'Date'}")
                .ok();
        keyed("3").patch(table + "/rows/e", "{'price':'5'}").fails(404, "row_not_found");

        assertThat(send(
                        via("commit-1"),
                        edit("0", "'op':'put','key':'e','row':{}"),
                        edit(
                                "1",
                                "'op':'patch','key':'a','row':{'price':'5'},'if_match':'" + etag.replace("\"", "")
                                        + "'"),
                        edit(
                                "2",
                                "'op':'put','key':'d','row':{'name':'Date','price':'4'},'if_absent':true,'expires_in':999"),
                        edit("3", "'op':'patch','key':'e','row':{'price':'5'}"),
                        edit("4", "'op':'delete','key':'b'"),
                        edit("4", "'op':'delete','key':'b'"),
                        edit("4", "'op':'delete','key':'c'")))
                .containsExactly("4", "2", "3", "404 row_not_found", "4", "4", "422 idempotency_key_reused");

        assertThat(keyed("4").delete(table + "/rows/b").version()).isEqualTo(4);
        keyed("0").delete(table + "/rows/e").fails(422, "idempotency_key_reused");
        assertThat(rows()).containsExactly("a,Apple,5", "c,Corn,3", "d,Date,4", "e,,");
    }

    @Test
    void eachEditNeedsTheRightToItsTable() {
        Http narrow = http.as(admin.post(tenant + "/tokens", "{'access':'edit','tables':['other']}")
                .ok()
                .required("token")
                .asString());
        String[] edits = {
            edit("1", "'op':'delete','key':'a'"),
            edit(tenantName, "other", "1", "'op':'delete','key':'a'"),
            edit("stranger", "other", "1", "'op':'delete','key':'a'")
        };

        assertThat(send(narrow, edits)).containsExactly("403 forbidden", "2", "403 forbidden");
        assertThat(send(http.as(token("read")), edits)).containsOnly("403 forbidden");
        http.as("wrong").post("/v1/edits", body(edits)).fails(401, "unauthorized");
        assertThat(send(admin, edits[0], edits[1])).containsExactly("2", "2");
    }

    @Test
    void wholeFailsForAKeyInTheHeaderItsJsonOrItsSize() {
        String one = edit("1", "'op':'delete','key':'a'");

        keyed("1").post("/v1/edits", body(one)).fails(400, "invalid_request");
        http.post("/v1/edits", body(one + ",")).fails(400, "invalid_request");
        http.post("/v1/edits", body((one + ",").repeat(10_000) + one)).fails(413, "too_large");

        assertThat(rows()).hasSize(3);
        assertThat(send(http)).isEmpty();
        assertThat(send(http, one)).containsExactly("2");
    }

    @Test
    void heldEditsNameEachActor() {
        send(
                http.with("Almanac-Actor", "all"),
                edit("1", "'op':'delete','key':'a','actor':'Zoë'"),
                edit("2", "'op':'delete','key':'b'"));

        assertThat(http.all(table + "/edits", "edits"))
                .map(held -> held.required("key").asString() + " "
                        + held.required("actor").asString())
                .containsExactlyInAnyOrder("a Zoë", "b all");
    }

    @Test
    void editForAnotherLifeOfTheTenantIsNotSaved() {
        assertThat(send(admin, edit("1", "'op':'delete','key':'a','tenant_id':'00000000000000ab'")))
                .containsExactly("412 tenant_changed");
        assertThat(rows()).hasSize(3);
    }

    @Test
    void javaClientKeepsTheOrderThroughARateAndReadsItsOwnWrites() {
        admin.patch(tenant, "{'edits_per_second':1500}").ok();
        TableName prices = new TableName(tenantName, "prices");
        List<TableEdit> edits = new ArrayList<>(IntStream.range(0, 2500)
                .mapToObj(at -> TableEdit.of(prices.toString(), Edit.patch("a", Map.of("price", "" + at))))
                .toList());
        edits.add(TableEdit.of(
                prices, Edit.put("b", Map.of()), WriteOptions.DEFAULT.ifAbsent().actor("Zoë")));

        try (Almanac almanac =
                Almanac.connect(cluster.config().node("serve-1").url().toString(), http.token())) {
            List<Outcome<Commit>> outcomes = almanac.edit(edits);

            assertThat(almanac.table(prices).get("a").row().orElseThrow()).containsEntry("price", "2499");
            assertThat(outcomes.getLast()).isInstanceOf(Outcome.Refused.class);
            assertThat(outcomes.subList(0, 2500).stream()
                            .map(outcome -> ((Outcome.Committed<Commit>) outcome)
                                    .reply()
                                    .version())
                            .toList())
                    .isSorted();
            assertThat(almanac.edit(edits.subList(0, 1))).containsExactly(outcomes.getFirst());
        }
    }

    @Test
    void requestOfAnySizePassesARateAndIsPaidForAfterwards() {
        admin.patch(tenant, "{'edits_per_second':1}").ok();
        String[] edits = IntStream.range(0, 1000)
                .mapToObj(at -> edit("" + at, "'op':'put','key':'" + at + "','row':{}"))
                .toArray(String[]::new);

        assertThat(send(http, edits)).hasSize(1000).allMatch(result -> result.matches("\\d+"));
        assertThat(send(http, edit("next", "'op':'delete','key':'a'"))).containsExactly("429 too_many_requests");
    }

    @Test
    void undeletionGoesByItsKeysLastEditInTheSameRequest() {
        http.patch(table, "{'rules':{'price':{'type':'number','min':5}}}").ok();
        String apple = "'op':'put','key':'a','row':{'name':'Apple','price':'1'},'undelete':true";
        String bean = "'op':'put','key':'b','row':{'name':'Bean','price':'2'},'undelete':true";
        http.delete(table + "/rows/a").ok();

        List<String> results = send(
                http,
                edit("1", "'op':'put','key':'a','row':{'price':'5'}"),
                edit("2", apple),
                edit("3", "'op':'delete','key':'b'"),
                edit("4", bean));

        assertThat(results.stream().map(result -> result.replaceFirst("^[0-9]+$", "saved")))
                .containsExactly("saved", "400 rule_violation", "saved", "saved");
    }

    @Test
    void rowThatWasOverwrittenInItsDeletionsCommitDoesNotComeBackPastTheRules() {
        http.patch(table, "{'rules':{'price':{'type':'number','min':5}}}").ok();
        http.post(table + "/edits", "{'edits':[{'op':'put','key':'c','row':{'price':'5'}},{'op':'delete','key':'c'}]}")
                .ok();

        http.put(table + "/rows/c?undelete=true", "{'name':'Corn','price':'3'}").fails(400, "rule_violation");
    }

    @Test
    void rowThatWasEditedInItsDeletionsCommitComesBackAsItWasDeleted() {
        http.patch(table + "/rows/b", "{'name':'Broad bean'}").ok();
        http.patch(table, "{'rules':{'price':{'type':'number','min':5}}}").ok();
        List<String> results = send(
                http,
                edit("1", "'op':'patch','key':'a','row':{'name':'Apricot'}"),
                edit("2", "'op':'patch','key':'a','row':{'price':'4'}"),
                edit("3", "'op':'delete','key':'a'"),
                edit("4", "'op':'clear','key':'b'"),
                edit("5", "'op':'delete','key':'b'"),
                edit("6", "'op':'delete','key':'c'"),
                edit("7", "'op':'delete','key':'c'"));
        assertThat(results).containsOnly("3", "400 rule_violation");
        http.post(table + "/columns", "{'add':['note']}").ok();
        String undelete = table + "/rows/%s?undelete=true";

        http.put(undelete.formatted("a"), "{'name':'Apple','price':'1'}").fails(400, "rule_violation");
        http.put(undelete.formatted("a"), "{'name':'Apricot','price':'1','note':'new'}")
                .fails(400, "rule_violation");
        http.put(undelete.formatted("a"), "{'name':'Apricot','price':'1'}").ok();
        http.put(undelete.formatted("b"), "{'name':'Broad bean','price':'2'}").fails(400, "rule_violation");
        http.put(undelete.formatted("b"), "{'name':'Bean','price':'2'}").ok();
        http.put(undelete.formatted("c"), "{'name':'Corn','price':'3'}").fails(400, "rule_violation");
    }

    @Test
    void rowThatWasPatchedInItsDeletionsCommitComesBackOnceThatColumnIsRemoved() {
        http.patch(table, "{'rules':{'price':{'type':'number','min':5}}}").ok();
        send(http, edit("1", "'op':'patch','key':'a','row':{'name':'Apricot'}"), edit("2", "'op':'delete','key':'a'"));
        http.post(table + "/columns", "{'remove':['name']}").ok();

        http.put(table + "/rows/a?undelete=true", "{'price':'2'}").fails(400, "rule_violation");
        http.put(table + "/rows/a?undelete=true", "{'price':'1'}").ok();
    }

    @Test
    void shortLivedKeysShareACommitUnderRules() {
        http.patch(table, "{'rules':{'price':{'type':'number'}}}").ok();
        String[] edits = IntStream.range(0, 20)
                .mapToObj(at -> edit(
                        "e" + at,
                        "'key':'k" + at / 2 + (at % 2 == 0 ? "','op':'put','row':{'price':'1'}" : "','op':'delete'")))
                .toArray(String[]::new);

        assertThat(send(http, edits)).containsOnly("2");
    }

    private Http keyed(String key) {
        return http.with("Idempotency-Key", key);
    }

    private String edit(String key, String fields) {
        return edit(tenantName, "prices", key, fields);
    }

    private static String edit(String tenant, String table, String key, String fields) {
        return "{'tenant':'%s','table':'%s','idempotency_key':'%s',%s}".formatted(tenant, table, key, fields);
    }

    private static String body(String... edits) {
        return "{'edits':[" + String.join(",", edits) + "]}";
    }

    /** Each one's version, or its status and code. */
    private static List<String> send(Http sender, String... edits) {
        JsonNode results = sender.post("/v1/edits", body(edits)).ok().required("results");
        return results.valueStream()
                .map(result -> result.has("version")
                        ? result.required("version").asString()
                        : result.required("status") + " "
                                + result.at("/error/code").asString())
                .toList();
    }
}
