package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.Almanac;
import almanac.client.ColumnChange;
import almanac.client.Commit;
import almanac.client.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;

/** Columns that are removed and renamed without a file. {@link EditsTest} adds them. */
class ColumnsTest extends ApiContract {
    @ParameterizedTest
    @CsvSource({"replace,true", "merge,true", "replace,false", "merge,false"})
    void fileUnderAKeyWhoseBaseIsFromBeforeItsNamesPassedOnIsRefused(String verb, boolean swaps) {
        http.post(table + "/replace", "id,a,b\nk,1,2\n").ok();
        Http keyed = http.with("Idempotency-Key", "begun");
        keyed.post(table + "/" + verb + "?same_as=" + "0".repeat(64), "").fails(412, "file_unknown");
        http.post(table + "/columns", swaps ? "{'rename':{'a':'b','b':'a'}}" : "{'remove':['b'],'add':['b']}")
                .ok();

        JsonNode refusal = keyed.post(table + "/" + verb, "id,a,b\nk,3,4\n").fails(409, "conflict");

        assertHas(refusal, swaps ? "{'ambiguous_columns':['a','b']}" : "{'ambiguous_columns':['b']}");
        assertThat(rows()).containsExactly(swaps ? "k,1,2" : "k,1,");
    }

    private static final String SECRETS = "sku,name,price\na,secret,1\nb,secret,2\nc,secret,3\nd,secret,4\n";
    private static final String KEYS = "['a','b','c','d','own','7']";

    /** The larger table has row files in shards, of which most nodes have none. */
    @ParameterizedTest
    @ValueSource(ints = {0, 170_000})
    void noRouteServesARemovedColumnUntilItsRemovalIsUndone(int moreRows) {
        replace("", SECRETS).ok();
        admin.patch(table, "{'shards':8,'copies':1}").ok();
        String more = manyRows(moreRows).substring("sku,name,price\n".length());
        replace("", SECRETS + more.replace("n".repeat(200), "secret".repeat(33)))
                .ok();
        http.patch(table + "/rows/a", "{'name':'secret patched','price':'9'}").ok();
        http.put(table + "/rows/own", "{'name':'secret put','price':'8'}").ok();
        http.post(table + "/merge", "sku,name,price\nb,secret merged,7\n").ok();

        JsonNode removal = http.post(table + "/columns", "{'remove':['name']}").ok();
        long removedAt = removal.required("version").asLong();
        http.patch(table + "/rows/c", "{'price':'6'}").ok();
        http.put(table + "/rows/own", "{'price':'5'}").ok();
        http.post(table + "/merge", "sku,price\nb,4\n").ok();
        long version = http.delete(table + "/rows/d").version();

        assertThat(everyReply(removedAt, version)).noneMatch(text -> text.contains("secret"));
        assertThat(http.get(table + "/export?contains=secret").text()).isEqualTo("sku,price\n");
        http.get(table + "/rows?where=name:secret").fails(400, "unknown_column");
        http.patch(table + "/rows/a", "{'name':'x'}").fails(400, "unknown_column");
        assertThat(rows()).contains("a,9", "b,4", "c,6", "own,5");

        http.post(table + "/uploads/" + removal.required("upload").asString() + "/undo", "")
                .ok();
        assertThat(rows()).contains("a,secret patched,9", "b,secret merged,4", "c,secret,6", "own,secret put,5");
    }

    private List<String> everyReply(long after, long version) {
        List<Http.Reply> replies = new ArrayList<>();
        List<String> texts = new ArrayList<>();
        String atLeast = "min_version=" + version;
        String name = tenantName + "/prices";
        for (String node : List.of("serve-1", "serve-2", "build-1", "pointer-1")) {
            Http via = via(node);
            replies.add(via.get(table + "/rows/a?" + atLeast));
            replies.add(via.post(table + "/lookup?" + atLeast, "{'keys':" + KEYS + "}"));
            replies.add(via.post(table + "/edits/lookup", "{'keys':" + KEYS + "}"));
            replies.add(via.post(
                    "/v1/lookup",
                    "{'lookups':[{'table':'%s','keys':%s,'min_version':%d}]}".formatted(name, KEYS, version)));
        }
        for (String node : List.of("serve-1", "serve-2")) {
            var at = cluster.config().node(node);
            try (Jedis jedis = new Jedis(at.host(), at.respPort(), 60_000)) {
                jedis.auth(http.token());
                texts.add(jedis.hgetAll(name + ":a").toString());
                texts.addAll(jedis.mget(name + ":b", name + ":own"));
            }
        }
        for (String path : List.of(
                "",
                "/rows",
                "/export",
                "/export?version=" + after,
                "/edits",
                "/changes?after=" + after,
                "/changes?rows=true&after=" + after,
                "/changes?rows=true&key=c&after=" + after)) {
            replies.add(http.get(table + path));
        }
        for (Http.Reply reply : replies) {
            assertThat(reply.status()).as(reply.text()).isEqualTo(200);
            texts.add(reply.text());
        }
        return texts;
    }

    @Test
    void oneRequestAddsRemovesAndRenamesAndRulesFollow() {
        replace("", PRICES).ok();
        http.patch(table, "{'rules':{'name':{'required':true},'price':{'type':'number'}}}")
                .ok();

        try (Almanac almanac = Almanac.connect(http.node().toString(), http.token())) {
            Table prices = almanac.table(tenantName, "prices");
            Commit change = prices.changeColumns(
                    new ColumnChange(List.of("price"), List.of("name"), Map.of("price", "net", "sku", "id")));

            assertThat(http.get(table + "/export?where=id:a").text()).isEqualTo("id,net,price\na,1,\n");
            assertHas(http.get(table).ok(), "{'rules':{'net':{'type':'number'}}}");
            assertHas(
                    http.get(table + "/history").ok().at("/commits/0"),
                    "{'kind':'columns','added_columns':['price'],'removed_columns':['name']}");

            http.post(table + "/uploads/" + change.upload().orElseThrow() + "/undo", "")
                    .ok();
        }
        assertThat(http.get(table + "/export?where=sku:a").text()).isEqualTo("sku,name,price\na,Apple,1\n");
        assertHas(http.get(table).ok(), "{'rules':{'name':{'required':true},'price':{'type':'number'}}}");
    }

    @Test
    void badChangeIsRefusedWhole() {
        replace("", PRICES).ok();
        for (String body : List.of(
                "{}",
                "{'remove':['sku']}",
                "{'remove':['name','NAME']}",
                "{'remove':['name'],'rename':{'name':'title'}}",
                "{'rename':{'name':''}}",
                "{'rename':{'name':['x']}}",
                "{'rename':['name']}")) {
            http.post(table + "/columns", body).fails(400, "invalid_request");
        }
        http.post(table + "/columns", "{'add':['x'],'remove':['y']}").fails(400, "unknown_column");
        http.post(table + "/columns", "{'rename':{'y':'x'}}").fails(400, "unknown_column");
        http.post(table + "/columns", "{'rename':{'name':'Price'}}").fails(409, "conflict");

        assertHas(http.get(table).ok(), "{'version':1,'columns':['sku','name','price']}");
    }

    @Test
    void tokenThatOnlyEditsUndoesNoChange() {
        replace("", PRICES).ok();
        String upload = http.post(table + "/columns", "{'remove':['name']}")
                .ok()
                .required("upload")
                .asString();

        http.as(token("edit")).post(table + "/uploads/" + upload + "/undo", "").fails(403, "forbidden");
    }
}
