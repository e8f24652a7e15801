package almanac.cli.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Enriched;
import almanac.client.Enricher;
import almanac.client.EnrichmentPlan;
import almanac.client.Match;
import almanac.client.Table;
import almanac.client.UploadOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** The Java client's enricher with its local tables, and the command that is built on it. */
class EnrichmentTest extends ApiContract {
    private static final List<String> LOOKUPS = List.of("hosts", "nets", "teams", "absent");

    private record Event(String tenant, String host, String address) {}

    private Almanac almanac;
    private Table hosts;
    private Enricher<Event> enricher;

    @BeforeEach
    void makeTables() {
        almanac = Almanac.connect(List.of(admin.node()), http.token());
        hosts = almanac.table(tenantName, "hosts");
        hosts.replace(Csv.of("host,team\nweb,red\ndb,blue\nold,gone\n"));
        almanac.table(tenantName, "teams").replace(Csv.of("team,oncall\nred,Ada\nblue,Bo\n"));
        almanac.table(tenantName, "nets")
                .replace(
                        Csv.of("net,site\n10.0.0.0/8,wide\n10.1.0.0/16,narrow\n"),
                        UploadOptions.DEFAULT.match(Match.CIDR));
        enricher = almanac.enricher(EnrichmentPlan.byTenant(Event::tenant)
                .lookUp("hosts", Event::host)
                .thenLookUp("teams", event -> event.value("hosts", "team"))
                .lookUp("nets", Event::address)
                .lookUp("absent", Event::host));
    }

    @AfterEach
    void closeClient() {
        almanac.close();
    }

    @Test
    void tablesThatAPlanUsesBecomeLocalAndAnswerAsTheNodesDid() throws Exception {
        almanac.table(tenantName, "unused").replace(Csv.of(PRICES));
        List<Event> events = IntStream.range(0, 300)
                .mapToObj(number -> new Event(
                        tenantName,
                        List.of("web", "db", "old", "none").get(number % 4),
                        List.of("10.1.2.3", "10.2.0.1", "no address").get(number % 3)))
                .toList();

        Installation.await("no lookup needs a node", () -> {
            long before = enricher.lookups().localStats().remoteKeys();
            List<Enriched<Event>> all = enricher.enrichAll(events);
            for (int number = 0; number < all.size(); number++) {
                Enriched<Event> event = all.get(number);
                if (event.failure().isEmpty()) {
                    assertThat(event.value("teams", "oncall") + " " + event.value("nets", "site"))
                            .isEqualTo(List.of("Ada", "Bo", "null", "null").get(number % 4) + " "
                                    + List.of("narrow", "wide", "null").get(number % 3));
                    assertThat(event.row("absent")).isEmpty();
                }
            }
            return enricher.lookups().localStats().remoteKeys() == before;
        });

        assertThat(enricher.lookups().localStats().tables())
                .extracting(name -> name.table())
                .containsExactlyInAnyOrder("hosts", "teams", "nets");
    }

    @Test
    void enricherReadsItsClientsWritesAndFollowsColumnsAndDrops() throws Exception {
        awaitLocal();
        for (String team : List.of("blue", "red", "blue")) {
            long version = hosts.put("web", Map.of("team", team)).version();
            Enriched<Event> event = answered();
            assertThat(event.version("hosts")).isEqualTo(version);
            assertThat(event.value("teams", "team")).isEqualTo(team);
        }

        almanac.table(tenantName, "teams")
                .replace(Csv.of("team,pager\nred,1\nblue,2\n"), UploadOptions.DEFAULT.allowSchemaChange(true));
        almanac.table(tenantName, "absent").replace(Csv.of("host,note\nweb,new\n"));
        almanac.table(tenantName, "nets").drop();
        assertThat(answered().value("absent", "note")).isEqualTo("new");

        Enriched<Event> event = await(List.of("teams", "absent"));
        assertThat(event.value("teams", "oncall")).isNull();
        assertThat(event.row("teams")).contains(Map.of("team", "blue", "pager", "2"));
        assertThat(event.version("nets")).isZero();
    }

    @Test
    void commandChainsLookupsAndReadsNestedFieldsAndKeysOfSeveralCells(@TempDir Path home) throws Exception {
        almanac.table(tenantName, "ports")
                .replace(
                        Csv.of("team,port,use\nred,80,shop\n"),
                        UploadOptions.DEFAULT.keyColumns(List.of("team", "port")));
        Installation installed = Installation.in(home);
        Files.writeString(installed.home().resolve("events"), """
                {"host":"web","from":{"ip":"10.1.0.1"},"port":80}
                { }\s
                {"host":"web"} and more
                """);
        String command =
                "enrich hosts=host ports=hosts_row.team,port from:%s/nets=from.ip --tenant %1$s --wait 60 --url %s < events"
                        .formatted(tenantName, admin.node());

        assertThat(installed.ok(Map.of("ALMANAC_TOKEN", http.token()), command).out())
                .isEqualTo("""
                {"host":"web","from":{"ip":"10.1.0.1"},"port":80,"hosts_version":1,"hosts_row":{"host":"web","team":"red"},\
                "ports_version":1,"ports_row":{"team":"red","port":"80","use":"shop"},\
                "from_version":1,"from_row":{"net":"10.1.0.0/16","site":"narrow"}}
                { "hosts_version":1,"hosts_row":null,"ports_row":null,"from_version":1,"from_row":null}
                {"host":"web"} and more
                """);
        Installation.Result refused =
                installed.start(Map.of("ALMANAC_TOKEN", "wrong"), command).finish();
        assertThat(refused.exit()).isEqualTo(Exit.DENIED.code());
        assertThat(refused.out()).isEmpty();
    }

    @Test
    void commandReadsPastAByteOrderMarkMissesDamagedKeysAndCountsWhatIsNoEvent(@TempDir Path home) throws Exception {
        almanac.table(tenantName, "cafes").replace(Csv.of("host,team\nweb,red\ncaf\uFFFD,red\n"));
        Installation installed = Installation.in(home);
        // Each letter is one byte: a byte order mark, a key in Latin-1, and the UTF-8 of the replacement character.
        String events = """
                \u00EF\u00BB\u00BF{"host":"web"}

                {"host":"caf\u00E9"}
                {"host":"web","load"}
                {"host":"caf\u00EF\u00BF\u00BD"}
                text
                """;
        Files.writeString(installed.home().resolve("events"), events, StandardCharsets.ISO_8859_1);

        Installation.Result result = installed.ok(
                Map.of("ALMANAC_TOKEN", http.token()),
                "enrich h:cafes=host --tenant %s --wait 60 --url %s < events > enriched"
                        .formatted(tenantName, admin.node()));

        assertThat(Files.readString(installed.home().resolve("enriched"), StandardCharsets.ISO_8859_1))
                .isEqualTo("""
                \u00EF\u00BB\u00BF{"host":"web","h_version":1,"h_row":{"host":"web","team":"red"}}

                {"host":"caf\u00E9","h_version":1,"h_row":null}
                {"host":"web","load"}
                {"host":"caf\u00EF\u00BF\u00BD","h_version":1,"h_row":{"host":"caf\u00EF\u00BF\u00BD","team":"red"}}
                text
                """);
        assertThat(result.err()).contains("2 lines passed unchanged", "The first is line 4");
    }

    @Test
    void columnsAreFoundInAnyLetterCase() throws Exception {
        almanac.table(tenantName, "absent").replace(Csv.of("Host,Note\nweb,new\n"));

        assertThat(answered().value("absent", "note")).isEqualTo("new");
        Enriched<Event> local = awaitLocal();
        assertThat(local.value("absent", "NOTE")).isEqualTo("new");
        assertThat(local.answer("absent").value(0, "note")).isEqualTo("new");
    }

    @Test
    void nothingElseInAnEventKeepsItFromItsRow(@TempDir Path home) throws Exception {
        List<String> events = Stream.of(
                        "\"mean\":NaN,\"most\":-Infinity",
                        "\"query\":{\"a\\ud83d\":1},\"\\udce9\":2",
                        "\"deep\":" + "[{\"a\":".repeat(100_000) + "\"}]\\\\\"" + "}]".repeat(100_000),
                        "\"number\":" + "1".repeat(5000) + ",\"" + "n".repeat(100_000) + "\":0",
                        "\"agent\":\"\\x22\t\",\"\\x22\":1")
                .map(odd -> "{" + odd + ",\"h\\u006fst\":\"w\\u0065b\"")
                .toList();

        assertThat(enrich(
                                home,
                                "h:hosts=host",
                                events.stream().map(event -> event + "}\n").collect(joining()))
                        .lines())
                .containsExactlyElementsOf(events.stream()
                        .map(event -> event + ",\"h_version\":1,\"h_row\":{\"host\":\"web\",\"team\":\"red\"}}")
                        .toList());
    }

    @Test
    void keyFindsItsOwnRowOrGetsAnError(@TempDir Path home) throws Exception {
        almanac.table(tenantName, "ports")
                .replace(
                        Csv.of("proto,port,team\ntcp,,none\ntcp,80,red\ntcp,10.10,x\ntcp,2,x\ntcp,2.0,blue\n"),
                        UploadOptions.DEFAULT.keyColumns(List.of("proto", "port")));
        Map<String, String> onCall = new LinkedHashMap<>();
        Stream.of("80", "80.0", "8e+01").forEach(port -> onCall.put("{\"port\":" + port + "}", "Ada"));
        onCall.put("{\"port\":2.0}", "Bo");
        Stream.of("\"80.0\"", "80.5", "1e-999", '"' + "8".repeat(100_000) + '"')
                .forEach(port -> onCall.put("{\"port\":" + port + "}", "no row"));
        Stream.of(
                        "{\"port\":[80]}",
                        "{\"port\":{\"tcp\":80}}",
                        "[{\"port\":80}]",
                        "{\"port\":1e21}",
                        "{\"port\":\"\\x38\"}")
                .forEach(to -> onCall.put(to, "invalid_request invalid_request"));
        String events = onCall.keySet().stream()
                .map(to -> "{\"proto\":\"tcp\",\"to\":" + to + "}\n")
                .collect(joining());

        assertThat(enrich(home, "p:ports=proto,to.port t:teams=p_row.team", events)
                        .lines())
                .map(line -> JsonMapper.shared().readTree(line.replace("\\x", "")))
                .map(event -> event.has("p_error")
                        ? event.path("p_error").asString() + " "
                                + event.path("t_error").asString()
                        : event.path("t_row").path("oncall").asString("no row"))
                .containsExactlyElementsOf(onCall.values());
    }

    @Test
    void fieldsOfAnEarlierRunAreReplaced(@TempDir Path home) throws Exception {
        assertThat(enrich(home, "h:hosts=host", """
                {"h_error":"unavailable", "host":"db", "h_stale":true, "in":{"h_row":1}, "h_row":{"team":"old"} }
                {"h_version":7,"h\\u005frow":{"team":"forged"}}
                """)).isEqualTo("""
                { "host":"db", "in":{"h_row":1},"h_version":1,"h_row":{"host":"db","team":"blue"}}
                {"h_version":1,"h_row":null}
                """);
    }

    private String enrich(Path home, String lookups, String events) throws Exception {
        Installation installed = Installation.in(home);
        Files.writeString(installed.home().resolve("events"), events);
        return installed
                .ok(
                        Map.of("ALMANAC_TOKEN", http.token()),
                        "enrich %s --tenant %s --wait 60 --url %s < events"
                                .formatted(lookups, tenantName, admin.node()))
                .out();
    }

    private Enriched<Event> answered() throws Exception {
        return await(List.of());
    }

    private Enriched<Event> awaitLocal() throws Exception {
        return await(LOOKUPS);
    }

    /** On a busy machine any one lookup may find the nodes silent. */
    private Enriched<Event> await(List<String> local) throws Exception {
        AtomicReference<Enriched<Event>> last = new AtomicReference<>();
        Installation.await("an event is answered, locally for " + local, () -> {
            last.set(enricher.enrich(new Event(tenantName, "web", "10.1.0.1")));
            return last.get().failure().isEmpty()
                    && local.stream()
                            .allMatch(lookup -> last.get().answer(lookup).local());
        });
        return last.get();
    }
}
