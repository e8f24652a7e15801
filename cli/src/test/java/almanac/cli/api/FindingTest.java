package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.Installation;
import almanac.client.Almanac;
import almanac.client.Paging;
import almanac.client.Selection;
import com.github.luben.zstd.ZstdInputStream;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Filters, and what a tool needs to follow a table by its export. */
class FindingTest extends ApiContract {
    private static final String HOSTS = "host,\"a,b\",t:x,team\nw1,Straße,1:2,red\nw2,,3,red\nw3,STRASSE 9,1:2,Red\n";

    @Test
    void listingsAndExportsTakeTheSameFilters() {
        for (String key : List.of("key=host", "key=host&key=team&match=ignore_case")) {
            replace(key, HOSTS).ok();
            assertFinds("where=team:red", "w1", "w2");
            assertFinds("where=TEAM:red&where=t:x:1:2", "w1");
            assertFinds("where=a,b:", "w2");
            assertFinds("contains=strasse", "w1", "w3");
            assertFinds("contains=" + URLEncoder.encode("ßE 9", UTF_8), "w3");
            assertFinds("contains=W2&where=host:w2", "w2");
            assertFinds("contains=1:2red");
            for (String path : List.of("/rows?where=owner:x", "/export?where=team", "/export?columns=host,owner")) {
                http.get(table + path).fails(400, "unknown_column");
            }
            http.delete(table).ok();
        }
    }

    @Test
    void columnWhoseNameStartsWithAnothersCanBeSearched() {
        replace("", "host,name,name:en\nw1,Wien,Vienna\nw2,en:Vienna,x\n").ok();
        assertFinds("where=name:en:Vienna", "w1");
        assertFinds("where=%22name%22:en:Vienna", "w2");
        try (Almanac almanac = Almanac.connect(http.node().toString(), http.token())) {
            Function<Selection, List<String>> hosts = selection -> almanac.table(tenantName, "prices")
                    .rows(selection, Paging.first(9))
                    .all()
                    .map(row -> row.get("host"))
                    .toList();
            assertThat(hosts.apply(Selection.ALL.where("name:en", "Vienna"))).containsExactly("w1");
            assertThat(hosts.apply(Selection.ALL.where("name", "en:Vienna"))).containsExactly("w2");
            assertThatThrownBy(() -> hosts.apply(Selection.ALL.where("name:de", "Wien")))
                    .hasMessageContaining("name:de");
        }
    }

    @Test
    void cursorBelongsToItsFilter() {
        replace("", HOSTS).ok();
        String cursor = http.get(table + "/rows?where=team:red&limit=1")
                .ok()
                .required("next_cursor")
                .asString();
        http.get(table + "/rows?where=team:Red&cursor=" + cursor).fails(400, "invalid_request");
    }

    @Test
    void exportHasTheChosenColumnsAndIsNotNamedLikeAWholeOne() {
        replace("", HOSTS).ok();
        Http.Reply some = http.get(table + "/export?columns=team,host&where=host:w1");
        assertThat(some.text()).isEqualTo("team,host\nred,w1\n");
        assertThat(some.header("Content-Disposition")).contains("prices.selection.v1.csv");
        assertThat(http.get(table + "/export?columns=a,b&where=host:w2").text()).endsWith("\n\"\"\n");
        http.get(table + "/export?columns=team&columns=TEAM").fails(400, "invalid_request");

        try (Almanac almanac = Almanac.connect(http.node().toString(), http.token())) {
            assertThat(almanac.table(tenantName, "prices")
                            .rows(Selection.ALL.where("team", "red").containing("W"), Paging.first(1))
                            .all()
                            .map(row -> row.get("host")))
                    .containsExactlyInAnyOrder("w1", "w2");
        }
    }

    @Test
    void exportIsSentAgainOnlyOnceItHasChanged() {
        replace("", PRICES).ok();
        String export = table + "/export";
        for (String node : List.of("serve-1", "build-1")) {
            Http.Reply whole = via(node).get(export);
            Http.Reply head = via(node).send("HEAD", export, HttpRequest.BodyPublishers.noBody());
            assertThat(List.of(head.status(), head.text(), head.header("ETag")))
                    .containsExactly(200, "", whole.header("ETag"));

            Http holder = via(node).with("If-None-Match", "\"other\", " + whole.header("ETag"));
            Http.Reply again = holder.get(export);
            assertThat(List.of(again.status(), again.text(), again.header("ETag")))
                    .containsExactly(304, "", whole.header("ETag"));
            assertThat(holder.get(export + "?columns=sku").status()).isEqualTo(200);
            http.put(table + "/rows/" + node, "{'name':'n','price':'1'}").ok();
            assertThat(holder.get(export).text()).contains(node);
            holder.with("If-None-Match", "*")
                    .get(tenant + "/tables/other/export")
                    .fails(404, "table_not_found");
        }
    }

    @Test
    void exportIsCompressedAsTheClientAccepts() throws Exception {
        replace("", manyRows(30_000)).ok();
        String plain = http.get(table + "/export").text();
        Map<String, String> codings =
                Map.of("gzip, deflate", "gzip", "br, ZSTD;q=0.5, gzip", "zstd", "gzip;q=0, br", "");
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (Map.Entry<String, String> coding : codings.entrySet()) {
                HttpResponse<InputStream> reply = client.send(
                        HttpRequest.newBuilder(URI.create(http.node() + table + "/export"))
                                .headers("Authorization", "Bearer " + http.token(), "Accept-Encoding", coding.getKey())
                                .build(),
                        HttpResponse.BodyHandlers.ofInputStream());
                assertThat(reply.headers().firstValue("Content-Encoding").orElse(""))
                        .isEqualTo(coding.getValue());
                try (InputStream body = switch (coding.getValue()) {
                    case "gzip" -> new GZIPInputStream(reply.body());
                    case "zstd" -> new ZstdInputStream(reply.body());
                    default -> reply.body();
                }) {
                    assertThat(new String(body.readAllBytes(), UTF_8).equals(plain))
                            .isTrue();
                }
            }
        }
    }

    @Test
    void followedFileKeepsUpThroughADrop(@TempDir Path home) throws Exception {
        replace("", PRICES).ok();
        Path file = home.resolve("red.csv");
        Installation.Running follower = Installation.in(home)
                .start(
                        Map.of("ALMANAC_URL", http.node().toString(), "ALMANAC_TOKEN", http.token()),
                        "export " + tenantName
                                + "/prices --follow --every 1 --where price:1 --columns name -o red.csv");
        try {
            awaitContent(file, "name\nApple\n");
            http.patch(table + "/rows/a", "{'name':'Apricot'}").ok();
            awaitContent(file, "name\nApricot\n");
            http.delete(table).ok();
            Installation.await(
                    "the drop is noticed",
                    () -> Files.readString(follower.err()).contains("stays at version 2"));
            assertThat(file).hasContent("name\nApricot\n");
            replace("", PRICES.replace("Apple", "Avocado")).ok();
            awaitContent(file, "name\nAvocado\n");
        } finally {
            follower.process().destroy();
        }
    }

    private static void awaitContent(Path file, String content) throws Exception {
        Installation.await(
                content, () -> Files.exists(file) && Files.readString(file).equals(content));
    }

    private void assertFinds(String filter, String... hosts) {
        assertThat(column(http.all(table + "/rows?limit=1&" + filter, "rows"), "host"))
                .as(filter)
                .containsExactlyInAnyOrder(hosts);
        assertThat(http.get(table + "/export?" + filter).text().lines().skip(1).map(line -> line.split(",")[0]))
                .as(filter)
                .containsExactlyInAnyOrder(hosts);
    }
}
