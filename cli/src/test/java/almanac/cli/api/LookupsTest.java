package almanac.cli.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

class LookupsTest extends ApiContract {
    @BeforeEach
    void makeTable() {
        replace("", PRICES).ok();
    }

    @Test
    void replyIsLabelledWhetherOrNotThereIsARow() {
        JsonNode found = http.get(table + "/rows/a?min_version=1").ok();
        assertHas(found, "{'version':1,'copy':'serve-1','row':{'sku':'a','name':'Apple','price':'1'}}");
        Http.Reply missing = http.get(table + "/rows/z");
        missing.fails(404, "row_not_found");
        assertHas(missing.json(), "{'version':1,'copy':'serve-1'}");
        assertThat(List.of(found, missing.json()))
                .allMatch(reply -> reply.required("stale").isBoolean());
        http.get(table + "x/rows/a").fails(404, "table_not_found");
    }

    @Test
    void everyNodeAnswersInTheOrderOfTheKeys() {
        for (NodeConfig node : cluster.config().nodes()) {
            JsonNode reply = via(node.id())
                    .post(table + "/lookup", "{'keys':['c','z','','a'],'min_version':1}")
                    .ok();
            assertHas(
                    reply,
                    "{'rows':[{'sku':'c','name':'Corn','price':'3'},null,null,{'sku':'a','name':'Apple','price':'1'}]}");
        }
    }

    @Test
    void copyShortOfTheVersionSaysWhereItIs() {
        Http.Reply reply = http.get(table + "/rows/a?min_version=9&wait_ms=0");
        assertHas(reply.fails(503, "version_not_reached"), "{'version':1}");
        assertHas(reply.json(), "{'version':1}");
        assertThat(reply.header("Retry-After")).isEqualTo("1");
    }

    @Test
    @Timeout(120)
    void copyWhoseFileIsCutShortIsStoodInForUntilItHasItAgain() throws IOException {
        assertSurvives(file -> Files.write(file, new byte[0]));
    }

    @Test
    @Timeout(120)
    void valueThatChangesUnderACopyIsNeverServed() throws IOException {
        assertSurvives(file -> {
            FileTime modified = Files.getLastModifiedTime(file);
            int value = Files.readString(file, ISO_8859_1).indexOf("name of row 7\1");
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.write(ISO_8859_1.encode("g"), value);
            }
            Files.setLastModifiedTime(file, modified);
        });
    }

    private interface Damage {
        void applyTo(Path file) throws IOException;
    }

    /** Every lookup is answered rightly, and the file comes back as it was. */
    private void assertSurvives(Damage damage) throws IOException {
        File copies = cluster.config()
                .folderOf(cluster.config().node("serve-1"))
                .resolve("copies")
                .toFile();
        List<File> others = List.of(copies.listFiles());
        String rows = IntStream.range(0, 100_000)
                .mapToObj(row -> "key-" + row + ",name of row " + row + ",1\n")
                .collect(Collectors.joining("", "sku,name,price\n", ""));
        String lookup = table + "/rows/key-7?min_version=" + replace("", rows).version();
        via("serve-2").get(lookup).ok();
        Http first = via("serve-1");
        BooleanSupplier answersItself = () -> {
            JsonNode reply = first.get(lookup).ok();
            assertHas(reply, "{'row':{'sku':'key-7','name':'name of row 7','price':'1'}}");
            return reply.required("copy").asString().equals("serve-1");
        };
        while (!answersItself.getAsBoolean()) {
            Thread.onSpinWait();
        }

        List<File> own = Stream.of(copies.listFiles())
                .filter(file -> file.getName().startsWith("base") && !others.contains(file))
                .toList();
        assertThat(own).hasSize(1);
        byte[] sound = Files.readAllBytes(own.getFirst().toPath());
        damage.applyTo(own.getFirst().toPath());
        while (!answersItself.getAsBoolean()) {
            Thread.onSpinWait();
        }
        assertThat(own.getFirst()).hasBinaryContent(sound);
    }

    @Test
    void eachLookupOfABatchHasItsOwnOutcome() {
        String lookup = "{'tenant':'%s','table':'%s','keys':['b'],'min_version':%d,'wait_ms':0}";
        String lookups = String.join(
                ",",
                lookup.formatted(tenantName, "absent", 0),
                lookup.formatted(tenantName, "prices", 0),
                lookup.formatted("another", "prices", 0),
                lookup.formatted(tenantName, "prices", 9));
        http.get(table + "/rows/b?min_version=1").ok();
        JsonNode results =
                http.post("/v1/lookup", "{'lookups':[" + lookups + "]}").ok().required("results");
        assertThat(results.valueStream().map(result -> result.at("/error/code").asString("")))
                .containsExactly("table_not_found", "", "forbidden", "version_not_reached");
        assertHas(results.get(1), "{'version':1,'rows':[{'sku':'b','name':'Bean','price':'2'}]}");
    }

    @Test
    void aMalformedLookupOfABatchFailsAlone() {
        String good = "{'tenant':'%s','table':'prices','keys':['b'],'min_version':1}".formatted(tenantName);
        for (String bad : List.of(
                good.replace("'" + tenantName + "'", "null"),
                good.replace("'table':'prices',", ""),
                good.replace("'prices'", "['prices']"),
                good.replace("['b']", "null"),
                good.replace("['b']", "'b'"),
                good.replace("['b']", "[{'id':'b'}]"),
                good.replace("min_version", "typo"),
                "null")) {
            JsonNode results = http.post("/v1/lookup", "{'lookups':[" + String.join(",", good, bad, good) + "]}")
                    .ok()
                    .required("results");
            assertThat(results.valueStream()
                            .map(result -> result.at("/error/code").asString("")))
                    .as(bad)
                    .containsExactly("", bad.contains("typo") ? "unknown_option" : "invalid_request", "");
            assertHas(results.get(2), "{'rows':[{'sku':'b','name':'Bean','price':'2'}]}");
        }
    }

    @Test
    void placementShowsOnlyWhatTheTokenMayRead() {
        admin.put(tenant + "x", "").ok();
        admin.post(tenant + "x/tables/other/replace", PRICES).ok();
        JsonNode placement = http.get("/v1/placement").ok();
        assertThat(placement.required("tables").propertyNames()).containsExactly(tenantName + "/prices");
        assertThat(placement.at("/nodes/0/resp_port").asInt())
                .isEqualTo(cluster.config().node("serve-1").respPort());
        assertThat(admin.get("/v1/placement?table=" + tenantName + "/prices")
                        .ok()
                        .required("tables"))
                .hasSize(1);
        JsonNode all = http.get("/v1/placement?since=0").ok();
        assertThat(all.required("tables")).isEqualTo(placement.required("tables"));
        JsonNode changes =
                http.get("/v1/placement?since=" + all.required("revision")).ok();
        assertThat(changes.required("tables").propertyNames()).isEmpty();
        assertThat(changes.required("table_count").asInt()).isOne();
        http.get("/v1/placement?table=" + tenantName + "x/other").fails(403, "forbidden");
    }
}
