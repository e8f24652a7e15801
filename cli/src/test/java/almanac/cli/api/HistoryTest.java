package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class HistoryTest extends ApiContract {
    @BeforeEach
    void makeThreeVersions() {
        replace("", PRICES).ok();
        http.patch(table + "/rows/a", "{'name':'=1+1','price':-1.5}").ok();
        http.delete(table + "/rows/b").ok();
    }

    @Test
    void commitsAreListedNewestFirst() {
        List<JsonNode> commits = http.all(table + "/history?limit=2", "commits");
        assertThat(column(commits, "kind")).containsExactly("edit", "edit", "replace");
        String token = http.get("/v1/whoami").ok().required("token").asString();
        assertHas(commits.getFirst(), "{'version':3,'inserts':0,'deletes':1,'upload':null,'token':'" + token + "'}");
        assertThat(Instant.parse(commits.getLast().required("time").asString())).isAfter(Instant.EPOCH);
        http.get(table + "/history?cursor=nonsense").fails(400, "invalid_request");
    }

    @Test
    void changesComeInOrderAndCanBeAwaited() throws IOException {
        List<JsonNode> changes = http.all(table + "/changes?after=0&limit=1", "changes");
        assertThat(column(changes, "op")).containsExactly("replace", "put", "delete");
        assertHas(changes.get(1), "{'version':2,'key':'a','row':{'sku':'a','name':'=1+1','price':'-1.5'}}");
        try (Wire poll = Wire.request(http, "GET " + table + "/changes?after=3&wait_ms=30000")) {
            http.delete(table + "/rows/c").ok();
            assertHas(
                    withoutAuthors(poll.reply().ok()),
                    "{'changes':[{'version':4,'op':'delete','key':'c','row':null}],'version':4}");
        }
    }

    @Test
    void clearIsListedBeforeThePatchOfItsCommitOnceTheRowsHaveExpired() {
        http.post(table + "/edits", "{'edits':[{'op':'clear','key':'a'},{'op':'patch','key':'a','row':{'price':'7'}}]}")
                .ok();
        http.patch(table + "/rows/a", "{'price':'8'}").ok();
        for (int upload = 0; upload < 4; upload++) {
            replace("", PRICES + "z,New," + upload + "\n").ok();
        }

        assertHas(
                withoutAuthors(http.get(table + "/changes?after=3&limit=1").ok()),
                "{'changes':[{'version':4,'op':'clear','key':'a','row':null},{'version':4,'op':'patch','key':'a','row':{'price':'7'}}]}");
        assertThat(column(http.get(table + "/changes?after=4&limit=1").ok().required("changes"), "op"))
                .containsExactly("patch");
    }

    @Test
    void addressFindsTheLongestRangeOfAnEarlierVersion() {
        table += "-ranges";
        replace("match=cidr", "net,site\n10.0.0.0/8,wide\n10.1.0.0/16,narrow\n10.1.2.4,host\n::/0,six\n")
                .ok();
        http.post(table + "/edits", "{'edits':[{'op':'delete','key':'10.1.0.0/16'}]}")
                .ok();
        String keys =
                "'keys':['10.1.2.3','10.1.2.4','10.1.0.0/16','10.1.2.0/24','11.0.0.1','::ffff:10.1.2.3','::ffff:11.0.0.1','2001:db8::1','x']";
        JsonNode served =
                http.post(table + "/lookup", "{'min_version':2," + keys + "}").ok();

        assertThat(http.post(table + "/history/lookup", "{'version':1," + keys + "}")
                        .ok()
                        .required("rows")
                        .valueStream()
                        .map(row -> row.path("site").asString("-")))
                .containsExactly("narrow", "host", "narrow", "-", "-", "narrow", "six", "six", "-");
        assertThat(http.post(table + "/history/lookup", "{'version':2," + keys + "}")
                        .ok()
                        .required("rows"))
                .isEqualTo(served.required("rows"));
    }

    @Test
    void allPagesOfRowsAreOfOneVersion() {
        JsonNode first = http.get(table + "/rows?limit=1").ok();
        assertHas(first, "{'version':3,'key':'sku','columns':['sku','name','price']}");
        replace("overwrite_edits=true", "sku,name,price\nz,Zest,9\n").ok();
        JsonNode second = http.get(
                        table + "/rows?cursor=" + first.required("next_cursor").asString())
                .ok();
        assertHas(second, "{'version':3,'next_cursor':null}");
        assertThat(column(List.of(first.at("/rows/0"), second.at("/rows/0")), "sku"))
                .containsExactlyInAnyOrder("a", "c");
    }

    @Test
    void exportNamesItsVersionAndCanMakeFormulasInert() {
        Http.Reply old = http.get(table + "/export?version=1");
        assertThat(old.header("Almanac-Version")).isEqualTo("1");
        assertThat(old.header("Content-Disposition")).contains("\"prices.v1.csv\"");
        assertThat(old.text().lines())
                .containsExactlyInAnyOrderElementsOf(PRICES.lines().toList());
        assertThat(rows()).contains("a,=1+1,-1.5");
        assertThat(http.get(table + "/export?spreadsheet=true").text()).contains("a,'=1+1,-1.5");
        http.get(table + "/export?version=9").fails(404, "version_not_found");
    }

    @Test
    void exportIsRefusedOverAProtocolInWhichHalfOfItLooksWhole() throws IOException {
        for (Http node : List.of(http, via("build-1"))) {
            try (Wire wire = new Wire(node.node().getHost(), node.node().getPort())) {
                wire.send("GET " + table + "/export HTTP/1.0\r\nAuthorization: Bearer " + node.token() + "\r\n\r\n");
                Http.Reply reply = wire.reply();
                assertThat(reply.status()).as(reply.headers().toString()).isEqualTo(400);
                reply.fails(400, "invalid_request");
            }
        }
    }

    @Test
    void restoreBringsBackAVersionEvenOfADroppedTable() {
        http.post(table + "/restore?base=2", "{'version':1}").fails(409, "conflict");
        http.post(table + "/restore", "{'version':1,'base':2,'on_conflict':'rebase'}")
                .ok();
        assertThat(rows()).containsExactly("a,Apple,1", "c,Corn,3");
        http.delete(table).ok();
        assertThat(http.post(table + "/restore", "{'version':1}").version()).isEqualTo(6);
        assertThat(rows()).containsExactly("a,Apple,1", "b,Bean,2", "c,Corn,3");
    }

    @Test
    void rowsAreReadAsTheyWereAtAVersion() {
        table += "-caseless";
        replace("match=ignore_case", PRICES).ok();
        http.patch(table + "/rows/a", "{'price':'9'}").ok();
        http.delete(table + "/rows/b").ok();
        String lookup = table + "/history/lookup";

        assertThat(column(
                        http.post(lookup, "{'version':1,'keys':['A','b','a']}")
                                .ok()
                                .required("rows"),
                        "price"))
                .containsExactly("1", "2", "1");
        assertHas(
                http.post(lookup, "{'version':3,'keys':['A','b','']}").ok(),
                "{'rows':[{'sku':'a','name':'Apple','price':'9'},null,null]}");
        assertThat(column(http.get(table + "/rows?version=2").ok().required("rows"), "price"))
                .containsExactlyInAnyOrder("9", "2", "3");
        assertThat(column(
                        http.post(table + "/edits/lookup", "{'keys':['A']}")
                                .ok()
                                .required("edits"),
                        "key"))
                .containsExactly("A");
        assertThat(http.post(lookup, "{'keys':['a']}").status()).isEqualTo(400);
        assertThat(http.post(lookup, "{'version':4,'keys':['a']}").text()).contains("version_not_found");
    }

    private static JsonNode withoutAuthors(JsonNode page) {
        page.required("changes")
                .forEach(change -> ((ObjectNode) change).remove(List.of("time", "token_name", "actor")));
        return page;
    }
}
