package almanac.cli;

import static almanac.cli.LocalReads.LOCAL;
import static almanac.cli.LocalReads.ask;
import static almanac.cli.LocalReads.await;
import static almanac.cli.LocalReads.awaitLocal;
import static almanac.cli.LocalReads.codeOf;
import static almanac.cli.LocalReads.holds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Enriched;
import almanac.client.Enricher;
import almanac.client.EnrichmentPlan;
import almanac.client.LookupOptions;
import almanac.client.Lookups;
import almanac.client.Query;
import almanac.client.RefusedException;
import almanac.client.Rows;
import almanac.client.Table;
import almanac.client.TableName;
import almanac.client.Token;
import almanac.client.TokenOptions;
import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Enrichment from the Java client's local tables, while nodes die. */
@Timeout(600)
class OutageTest {
    private static final TableName HOSTS = new TableName("acme", "hosts");
    private static final TableName ELSEWHERE = new TableName("other", "hosts");

    private final List<Almanac> clients = new ArrayList<>();

    @TempDir
    Path home;

    private Installation almanac;
    private LocalCluster cluster;
    private Almanac admin;
    private Table hosts;

    @BeforeEach
    void start() throws Exception {
        almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=pointer,store,commit,build"
                + " 127.0.0.1=serve".repeat(2));
        cluster = LocalCluster.open(almanac.home().resolve("data"));
        formatAndStart();
        admin = client(cluster.config().adminToken());
        for (TableName name : List.of(HOSTS, ELSEWHERE)) {
            admin.createTenant(name.tenant());
            admin.table(name).replace(Csv.of("host,team\ndb,red\nweb,blue\n"));
        }
        hosts = admin.table(HOSTS);
    }

    @AfterEach
    void stop() throws Exception {
        clients.forEach(Almanac::close);
        cluster.killAll();
    }

    @Test
    void keptTablesAnswerWithAllNodesDeadAlsoInAProcessThatStartsMeanwhile() throws Exception {
        String token = admin.createReadAllToken().secret();
        Lookups ofRemade = client(token).openLookups(LOCAL);
        ofRemade.keepLocal("other").join();
        dropAndMakeAgain(ofRemade);
        Installation.await(
                "the new table is local", () -> !ofRemade.localStats().tables().isEmpty());
        Path folder = home.resolve("local");
        Lookups running = client(token).openLookups(LOCAL.withLocalFolder(folder));
        Lookups withoutFolder = client(token).openLookups(LOCAL.withLocalFolder(folder));
        running.keepLocal("acme").join();
        hosts.put("mail", Map.of("team", "green"));
        Installation.await("the folder has the edit", () -> holds(folder, "green"));

        Enricher<String> enricher = client(token)
                .openLookups(LOCAL.withLocalFolder(almanac.home().resolve("enriched")))
                .enricher(EnrichmentPlan.<String>byTenant(_ -> "acme")
                        .lookUp("hosts", host -> host)
                        .lookUp("none", host -> host));
        Installation.await("the enricher needs no node", () -> {
            Enriched<String> event = enricher.enrich("mail");
            return event.answer("hosts").local()
                    && event.answer("none").local()
                    && event.version("hosts") == 2
                    && holds(almanac.home().resolve("enriched"), "green");
        });

        ofRemade.keepLocal("other").join();

        cluster.killAll();

        assertThat(ask(ofRemade, ELSEWHERE, "db").value(0, "team")).isEqualTo("gold");
        assertEnrichesStale(enricher, token);
        assertAnswersStale(running);
        assertThat(running.localStats().staleTables()).isOne();
        assertThat(withoutFolder.localStats().tables()).isEmpty();
        withoutFolder.close();
        running.close();
        Path saved = copy(folder, "saved");
        try (Lookups started = client(token).openLookups(LOCAL.withLocalFolder(folder))) {
            started.keepLocal("acme").join();
            assertAnswersStale(started);
        }
        assertUnusable(client(token), LOCAL.withLocalLease(Duration.ofSeconds(1)), copy(saved, "old"));
        assertUnusable(client(cluster.config().adminToken()), LOCAL, copy(saved, "foreign"));
        assertUnusable(client(token), LOCAL, damaged(copy(saved, "damaged")));

        Lookups waiting = client(token).openLookups(LOCAL.withLocalFolder(folder));
        cluster.up();
        long version = hosts.delete("db").version();
        assertThat(awaitLocal(waiting, HOSTS, version, "db").found(0)).isFalse();
    }

    @Test
    void tableThatWasMadeAgainAnswersThoughItsFirstLookupFindsOnlyStaleCopies() throws Exception {
        String token = cluster.config().adminToken();
        TableName later = new TableName("other", "later");
        Lookups told = client(token).openLookups();
        Almanac overHttp = Almanac.connect(
                cluster.config().with(Role.SERVE).getFirst().url().toString(), token);
        clients.add(overHttp);
        await(told, new Query(later, List.of("db")), rows -> codeOf(rows).equals("table_not_found") && !rows.stale());
        assertThatThrownBy(() -> overHttp.table(later).info()).isInstanceOf(RefusedException.class);
        admin.table(later).replace(Csv.of("host,team\ndb,gold\n"));
        long version = dropAndMakeAgain(told);
        cluster.kill("serve-2");
        Lookups other = admin.openLookups();
        Query query = new Query(ELSEWHERE, List.of("db"), version);
        await(other, query, rows -> rows.failure().isEmpty());
        await(other, new Query(later, List.of("db"), 1), rows -> rows.failure().isEmpty());

        cluster.kill(cluster.config().with(Role.POINTER).getFirst().id());
        await(other, query, rows -> rows.failure().isEmpty() && rows.stale());

        assertThat(ask(told, ELSEWHERE, "db").value(0, "team")).isEqualTo("gold");
        assertThat(ask(told, later, "db").value(0, "team")).isEqualTo("gold");
        assertThat(overHttp.table(later).get("db").stale()).isTrue();
    }

    @Test
    void tableIsFollowedAtAnotherNodeWhenOneFreezesDiesOrLacksIt() throws Exception {
        Lookups lookups = client(admin.createReadAllToken().secret()).openLookups(LOCAL);
        lookups.keepLocal("acme").join();

        for (String node : List.of("serve-1", "serve-2")) {
            ProcessHandle process = cluster.process(node).orElseThrow();
            Installation.signal("-STOP", process);
            awaitLocal(lookups, HOSTS, hosts.put(node, Map.of()).version(), "db");
            cluster.kill(node);
            cluster.start(node);
        }
        hosts.setCopies(1);
        Installation.await(
                "one copy is left",
                () -> admin.placement(HOSTS).tables().get(HOSTS).size() == 1);

        long version = hosts.patch("db", Map.of("team", "gold")).version();
        assertThat(awaitLocal(lookups, HOSTS, version, "db").value(0, "team")).isEqualTo("gold");
    }

    @Test
    void noAnswerIsGivenPastTheLeaseOrTheTokensExpiry() throws Exception {
        Lookups leased =
                client(admin.createReadAllToken().secret()).openLookups(LOCAL.withLocalLease(Duration.ofSeconds(8)));
        leased.keepLocal("acme").join();
        Token token =
                admin.createToken("acme", TokenOptions.of(Token.Access.READ).withLifetime(Duration.ofSeconds(20)));
        Lookups expiring = client(token.secret()).openLookups(LOCAL.withLocalFolder(home.resolve("local")));
        expiring.keepLocal("acme").join();

        cluster.killAll();

        for (Lookups lookups : List.of(leased, expiring)) {
            await(lookups, new Query(HOSTS, List.of("db")), rows -> codeOf(rows).equals("unavailable"));
            assertThat(ask(lookups, HOSTS, "db").local()).isFalse();
        }
        Installation.await("the rows have left the folder", () -> !holds(home.resolve("local"), "blue"));
    }

    @Test
    void folderOfAnotherClusterIsEmptiedThoughItsTokenAndVersionsAreAlike() throws Exception {
        LookupOptions options = LOCAL.withLocalFolder(home.resolve("local"));
        try (Lookups first = admin.openLookups(options)) {
            first.keepLocal("acme").join();
        }
        cluster.killAll();
        Lookups second = client(cluster.config().adminToken()).openLookups(options);
        assertThat(ask(second, HOSTS, "db").value(0, "team")).isEqualTo("red");

        for (NodeConfig node : cluster.config().nodes()) {
            FileUtils.deleteFully(cluster.config().folderOf(node));
        }
        formatAndStart();
        Almanac anew = client(cluster.config().adminToken());
        anew.createTenant("acme");
        anew.table(HOSTS).replace(Csv.of("host,team\ndb,gold\n"));

        assertThat(awaitLocal(second, HOSTS, 1, "db").value(0, "team")).isEqualTo("gold");
        Installation.await("the old rows have left the folder", () -> !holds(home.resolve("local"), "blue"));
    }

    /** Those lookups hear of the drop in between. Returns the new table's version. */
    private long dropAndMakeAgain(Lookups told) throws Exception {
        Query query = new Query(ELSEWHERE, List.of("db"));
        await(told, query, rows -> rows.failure().isEmpty());
        admin.table(ELSEWHERE).drop();
        await(told, query, rows -> codeOf(rows).equals("table_not_found") && !rows.stale());
        Installation.await("it isn't local", () -> told.localStats().tables().isEmpty());
        return admin.table(ELSEWHERE).replace(Csv.of("host,team\ndb,gold\n")).version();
    }

    private void formatAndStart() throws IOException, InterruptedException {
        cluster.config().with(Role.POINTER).forEach(node -> PointerService.format(cluster.config(), node));
        cluster.up();
    }

    private static void assertAnswersStale(Lookups lookups) throws Exception {
        Rows rows = await(lookups, new Query(HOSTS, List.of("web", "mail", "none")), answer -> {
            assertThat(answer.failure()).isEmpty();
            return answer.stale();
        });
        assertThat(rows.local()).isTrue();
        assertThat(List.of(rows.value(0, "team"), rows.value(1, "team"))).containsExactly("blue", "green");
        assertThat(rows.found(2)).isFalse();
        assertThat(codeOf(ask(lookups, new TableName("acme", "none"), "db"))).isEqualTo("table_not_found");
        assertThat(codeOf(ask(lookups, ELSEWHERE, "db"))).isEqualTo("unavailable");
        assertThat(codeOf(lookups.getAll(List.of(new Query(HOSTS, List.of("db"), 3)))
                        .getFirst()))
                .isEqualTo("unavailable");
    }

    /** Also as a command that starts from its folder. */
    private void assertEnrichesStale(Enricher<String> enricher, String token) throws Exception {
        Installation.await("the enricher's answers are stale", () -> {
            Enriched<String> event = enricher.enrich("web");
            assertThat(event.failure()).isEmpty();
            assertThat(event.value("hosts", "team")).isEqualTo("blue");
            return event.answer("hosts").stale();
        });
        enricher.lookups().close();
        almanac.write("events", "{\"host\":\"mail\"}\n");
        String command =
                "enrich hosts=host none=host other:other/hosts=host --tenant acme --wait 1 --local-dir enriched --url "
                        + cluster.config().nodes().getFirst().url() + " < events";
        assertThat(almanac.ok(Map.of("ALMANAC_TOKEN", token), command).out()).matches("""
                \\{"host":"mail","hosts_version":2,"hosts_stale":true,"hosts_row":\\{"host":"mail","team":"green"},\
                "none_error":"table_not_found","other_error":"(unavailable|no_reply)"}
                """);
    }

    private static void assertUnusable(Almanac client, LookupOptions options, Path folder) throws IOException {
        try (Lookups lookups = client.openLookups(options.withLocalFolder(folder))) {
            assertThat(codeOf(ask(lookups, HOSTS, "db"))).isEqualTo("unavailable");
            assertThat(holds(folder, "blue")).isFalse();
        }
    }

    private Path copy(Path folder, String name) throws IOException {
        Path copy = Files.createDirectory(home.resolve(name));
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        return copy;
    }

    private static Path damaged(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            Path table = files.filter(file -> file.toString().endsWith("-table"))
                    .findAny()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(table);
            bytes[bytes.length - 5] ^= 1;
            Files.write(table, bytes);
        }
        return folder;
    }

    private Almanac client(String token) {
        List<URI> urls = List.of(cluster.config().nodes().getFirst().url());
        clients.add(Almanac.connect(urls, token));
        return clients.getLast();
    }
}
