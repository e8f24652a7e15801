package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EditsTest extends ApiContract {
    @Test
    void columnIsAddedOnceUnderItsKeyAndCanThenBeEdited() {
        String other = tenant + "/tables/other";
        http.post(other + "/columns", "{'add':['owner']}").fails(404, "table_not_found");
        http.post(other + "/replace", PRICES).ok();
        Http keyed = http.with("Idempotency-Key", "owner");

        assertThat(keyed.post(other + "/columns", "{'add':['owner']}").version())
                .isEqualTo(2);
        assertThat(keyed.post(other + "/columns", "{'add':['owner']}").version())
                .isEqualTo(2);

        long version = http.patch(other + "/rows/a", "{'owner':'ann'}").version();
        assertHas(
                http.post(other + "/lookup", "{'keys':['a','b'],'min_version':" + version + "}")
                        .ok(),
                "{'rows':[{'sku':'a','name':'Apple','price':'1','owner':'ann'},{'sku':'b','name':'Bean','price':'2','owner':''}]}");
        assertThat(column(http.get(other + "/history").ok().required("commits"), "kind"))
                .containsExactly("edit", "columns", "replace");
        http.post(other + "/columns", "{'add':['Owner']}").fails(409, "conflict");
        for (String bad : List.of("[]", "['']", "[' x']", "['x','X']")) {
            http.post(other + "/columns", "{'add':" + bad + "}").fails(400, "invalid_request");
        }
    }

    @BeforeEach
    void makeTable() {
        replace("", PRICES).ok();
    }

    @Test
    void putPatchAndDeleteEachCommitAVersion() {
        assertThat(http.put(table + "/rows/a", "{'price':'9'}").version()).isEqualTo(2);
        assertThat(via("pointer-1").patch(table + "/rows/b", "{'price':'8'}").version())
                .isEqualTo(3);
        assertThat(http.delete(table + "/rows/c").version()).isEqualTo(4);
        assertThat(http.delete(table + "/rows/never").version()).isEqualTo(5);
        http.patch(table + "/rows/c", "{'price':'7'}").fails(404, "row_not_found");
        http.put(table + "/rows/a", "{'prize':'7'}").fails(400, "unknown_column");
        assertThat(rows()).containsExactly("a,,9", "b,Bean,8");
    }

    @Test
    void batchNamesTheKeysThatWereEditedSinceAVersionEvenWithTheSameValue() {
        http.patch(table + "/rows/a", "{'price':'9'}").ok();
        http.patch(table + "/rows/b", "{'price':'8'}").ok();
        http.patch(table + "/rows/b", "{'price':'8'}").ok();
        http.delete(table + "/rows/c").ok();
        String a = "{'op':'clear','key':'a','unchanged_since':3}";
        String b = "{'op':'clear','key':'b','unchanged_since':3}";
        String c = "{'op':'put','key':'c','row':{},'unchanged_since':3}";

        Http.Reply refused = http.post(table + "/edits", "{'edits':[" + a + "," + b + "," + c + "]}");

        refused.fails(412, "row_changed");
        assertHas(refused.json().path("error"), "{'outdated':[1,2]}");
        assertThat(rows()).containsExactly("a,Apple,9", "b,Bean,8");
        http.post(table + "/edits", "{'edits':[" + a + "," + a + "]}").ok();
        assertThat(rows()).containsExactly("a,Apple,1", "b,Bean,8");
    }

    @Test
    void purgeHidesNoEditFromABatchThatGivesAnEarlierVersion() {
        http.delete(table + "/rows/a").ok();
        http.post(table + "/purge", "").ok();
        http.post(table + "/edits", "{'edits':[{'op':'clear','key':'a'}]}").ok();
        http.post(table + "/purge", "").ok();
        String put = "{'edits':[{'op':'put','key':'a','row':{},'unchanged_since':%d}]}";

        http.post(table + "/edits", put.formatted(1)).fails(410, "version_expired");
        http.post(table + "/purge", "").ok();
        Http.Reply refused = http.post(table + "/edits", put.formatted(2));

        refused.fails(410, "version_expired");
        assertHas(refused.json().path("error"), "{'outdated':[0]}");
        assertThat(rows()).containsExactly("b,Bean,2", "c,Corn,3");
        http.post(table + "/edits", put.formatted(3)).ok();
    }

    @Test
    void purgeMakesNoKeyCountAsEdited() {
        http.post(table + "/edits", "{'edits':[{'op':'clear','key':'a'}]}").ok();
        http.delete(table + "/rows/c").ok();
        http.post(table + "/purge", "").ok();
        String a = "{'op':'patch','key':'a','row':{'price':'9'},'unchanged_since':2}";
        String b = "{'op':'clear','key':'b','unchanged_since':2}";
        String c = "{'op':'clear','key':'c','unchanged_since':2}";

        Http.Reply refused = http.post(table + "/edits", "{'edits':[" + a + "," + b + "," + c + "]}");

        refused.fails(412, "row_changed");
        assertHas(refused.json().path("error"), "{'outdated':[2]}");
        http.post(table + "/edits", "{'edits':[" + a + "," + b + "]}").ok();
        assertThat(rows()).containsExactly("a,Apple,9", "b,Bean,2");
    }

    @Test
    void uploadSinceAVersionRefusesAnEditThatGivesIt() {
        http.patch(table + "/rows/a", "{'price':'9'}").ok();
        replace("", "sku,name,price\nb,Bean,2\n").ok();
        String clear = "{'edits':[{'op':'clear','key':'a','unchanged_since':%d}]}";

        http.post(table + "/edits", clear.formatted(2)).fails(409, "conflict");
        http.post(table + "/edits", clear.formatted(4)).fails(400, "invalid_request");

        assertThat(rows()).containsExactly("a,Apple,9", "b,Bean,2");
        http.post(table + "/edits", clear.formatted(3)).ok();
        assertThat(rows()).containsExactly("b,Bean,2");
    }

    @Test
    void batchWithTheTagsOfItsRowAndColumnsPassesAMergeButNoSwap() {
        String etag = http.get(table + "/rows/a").header("ETag").replace("\"", "");
        long tag = http.get(table).json().path("columns_tag").asLong(-1);
        String batch =
                "{'if_columns':%s,'edits':[{'op':'patch','key':'a','row':{'price':'9'},'if_match':'" + etag + "'}]}";
        http.post(table + "/merge", "sku,name,price\nd,Date,4\n").ok();

        http.post(table + "/edits", batch.formatted("null")).fails(400, "invalid_request");
        http.post(table + "/edits", batch.formatted(tag)).ok();
        http.post(table + "/edits", batch.formatted(tag)).fails(412, "row_changed");
        http.post(table + "/columns", "{'rename':{'name':'price','price':'name'}}")
                .ok();
        http.post(table + "/edits", batch.formatted(tag)).fails(409, "conflict");
    }

    @Test
    void replyNamesACommitterThatTakesTheNextEdit() {
        URI named = URI.create(via("pointer-1").delete(table + "/rows/a").header("Almanac-Committer"));
        assertThat(admin.get("/v1/status")
                        .ok()
                        .path("nodes")
                        .valueStream()
                        .filter(node -> node.path("url").asString().equals(named.toString())))
                .singleElement()
                .satisfies(node -> assertThat(node.path("roles").toString()).contains("commit"));
        assertThat(new Http(named, http.token(), Map.of())
                        .delete(table + "/rows/b")
                        .version())
                .isEqualTo(3);
    }

    @Test
    void batchIsAllOrNothingAndInOrder() {
        String put = "{'op':'put','key':7,'row':{'name':'Seven'}}";
        http.post(table + "/edits", "{'edits':[%s,{'op':'patch','key':'z','row':{}}]}".formatted(put))
                .fails(404, "row_not_found");
        http.post(table + "/edits", "{'edits':[{'op':'delete','key':'a','if':1}]}")
                .fails(400, "unknown_option");
        http.post(table + "/edits", "{'edits':[{'op':'put','key':'a'}]}").fails(400, "invalid_request");
        String batch = "{'edits':[" + put + ",{'op':'patch','key':'7','row':{'price':7}},{'op':'delete','key':'a'}]}";
        assertThat(http.post(table + "/edits", batch).version()).isEqualTo(2);
        assertThat(rows()).containsExactly("7,Seven,7", "b,Bean,2", "c,Corn,3");
    }

    @Test
    void valuesKeepTheTextThatTheyWereWrittenIn() {
        for (String number : List.of("9.50", "-0", "1E+400", "123456789012345678901234567890", "true")) {
            long version = http.put(table + "/rows/007", "{'name':null,'price':" + number + "}")
                    .version();
            assertHas(
                    http.get(table + "/rows/007?min_version=" + version).ok(),
                    "{'row':{'sku':'007','name':'','price':'" + number + "'}}");
        }
    }

    @Test
    void keyMayHoldAnyCharacter() {
        for (String key : List.of(
                "..", ".", "a/b", "a+b", "a b", "100%", "%2F", "?#&;", "\"\\\n\0", "é😀\uFFFD", "é".repeat(1024))) {
            String path = table + "/rows/"
                    + URLEncoder.encode(key, UTF_8).replace("+", "%20").replace("%2B", "+");
            long version = http.put(path, "{}").version();
            assertThat(http.get(path + "?min_version=" + version)
                            .ok()
                            .at("/row/sku")
                            .asString())
                    .isEqualTo(key);
        }
        http.put(table + "/rows/%FF", "{}").fails(400, "invalid_request");
        http.put(table + "/rows/", "{}").fails(400, "invalid_request");
        http.put(table + "/rows/a/b", "{}").fails(404, "not_found");
    }

    @Test
    void etagThatAProxyWeakenedGuardsAsWell() {
        String row = table + "/rows/a";
        String weak = "W/" + http.get(row).header("ETag");
        http.with("If-Match", weak).patch(row, "{'price':5}").ok();
        http.with("If-Match", weak).patch(row, "{'price':6}").fails(412, "row_changed");
    }

    @Test
    void conditionGuardsAnEdit() {
        String row = table + "/rows/a";
        String etag = http.get(row).header("ETag");
        long version = http.put(table + "/rows/b", "{}").version();
        assertThat(http.get(row + "?min_version=" + version).header("ETag")).isEqualTo(etag);
        http.with("If-Match", "\"other\", " + etag).patch(row, "{'price':5}").ok();
        http.with("If-Match", etag).delete(row).fails(412, "row_changed");
        http.with("If-None-Match", "*").put(row, "{}").fails(412, "row_changed");
        http.with("If-None-Match", "*").put(table + "/rows/new", "{}").ok();
        http.with("If-Match", etag).post(table + "/replace", PRICES).fails(400, "unknown_option");
    }

    @Test
    void retryGetsTheSameOutcomeFromAnyNodeEvenAfterADrop() {
        String row = table + "/rows/a";
        long version = http.with("Idempotency-Key", "one")
                .put(row, "{'name':'A','price':5}")
                .version();
        http.with("Idempotency-Key", "two").patch(row + "x", "{}").fails(404, "row_not_found");
        http.put(row + "x", "{}").ok();
        http.with("Idempotency-Key", "two").patch(row + "x", "{}").fails(404, "row_not_found");
        http.delete(table).ok();
        Http retry = via("serve-2").with("Idempotency-Key", "one");
        assertThat(retry.put(row, "{'price':'5', 'name':'A'}").version()).isEqualTo(version);
        retry.put(row, "{'price':6}").fails(422, "idempotency_key_reused");
        http.with("Idempotency-Key", "k".repeat(256)).put(row, "{}").fails(400, "invalid_request");
    }
}
