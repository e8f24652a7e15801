package almanac.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.LocalCluster;
import almanac.cli.cluster.MemberChanges;
import almanac.cli.terminal.Exit;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Placement;
import almanac.engine.members.Requests;
import almanac.engine.tenant.Token;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import almanac.server.config.Secrets;
import almanac.server.net.PeerNetwork;
import almanac.server.node.ClusterCalls;
import almanac.server.node.OperatorMap;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServingChangesTest {
    private Installation almanac;
    private LocalCluster cluster;
    private OperatorMap map;

    @BeforeEach
    void start(@TempDir Path home) throws Exception {
        almanac = Installation.in(home);
        cluster = ServingNodes.format(almanac, 2);
        map = new OperatorMap(cluster.config(), PeerNetwork.forOperator(cluster.config()));
        ServingNodes.startWithATable(almanac, cluster);
    }

    @AfterEach
    void stop() throws Exception {
        map.close();
        LocalCluster.open(cluster.config().folder()).killAll();
    }

    @Test
    void tableWithOneCopyGetsASecondAndHoldsUpNoRestart() throws Exception {
        map.set(Placement.FAMILY, "acme/t", Placement.of(1).heldBy(holders()));
        Installation.await("one copy is left", () -> holders().size() == 1);
        List<List<String>> othersAtEachStop = new ArrayList<>();
        Consumer<String> log = line -> {
            if (line.startsWith("Stopping serve")) {
                othersAtEachStop.add(
                        holders().stream().filter(id -> !line.endsWith(id)).toList());
            }
        };

        try (MemberChanges changes = new MemberChanges(cluster, log, false)) {
            assertThat(changes.restart(false)).hasSize(3);
        }

        assertThat(othersAtEachStop).hasSize(2).noneMatch(List::isEmpty);
        Installation.await("one copy is left again", () -> holders().size() == 1);
    }

    @Test
    void newSettingRestartsNoNodeWhileNoOtherCanTakeAnOnlyCopy() throws Exception {
        almanac.ok("cluster drain --dir data serve-2");
        changeASetting();
        ProcessHandle first = cluster.process("node-1").orElseThrow();

        assertThat(almanac.run("cluster restart --changed --dir data").err()).contains("acme/t has only one copy");
        assertThat(cluster.process("node-1")).contains(first);

        almanac.ok("cluster restart --changed --force --dir data");
        assertThat(first.isAlive()).isFalse();
    }

    @Test
    void newSettingDoesNotRestartTheOnlyServingNode() throws Exception {
        almanac.ok("cluster remove --dir data serve-2");
        ProcessHandle only = cluster.process("serve-1").orElseThrow();
        changeASetting();

        almanac.run("cluster restart --changed --dir data");

        assertThat(only.isAlive()).as("the only serving node runs on").isTrue();
    }

    @Test
    void newNodeGetsCopiesThoughAnInterruptedRemovalLeftItsIdDraining() throws Exception {
        map.set(Draining.FAMILY, "serve-3", new Draining(1));

        almanac.ok("cluster add serve --dir data");

        assertThat(map.read().of(Draining.FAMILY)).isEmpty();
        Installation.await("it has a copy", () -> holders().contains("serve-3"));
    }

    @Test
    void nodeThatMissedARotationGivesNoNewcomerItsAdminToken() throws Exception {
        Token replaced = Token.ofReplacedAdmin(cluster.config().adminToken());
        map.set(Token.FAMILY, replaced.grant().credential(), replaced);
        String join = "join --roles serve --dir other --no-start --secret-file data/cluster.secret --url "
                + cluster.config().node("serve-1").url();

        assertThat(almanac.run(join).err()).contains("missed a rotation");
        assertThat(almanac.home().resolve("other/admin.token")).doesNotExist();

        cluster.config().adminTokenFile().set("f".repeat(64));
        almanac.ok(join);
        assertThat(almanac.home().resolve("other/admin.token")).content().startsWith("f".repeat(64));
    }

    @Test
    void joinWaitsForARotationAndItsRerunStartsTheMemberThatItLeftUnstarted() throws Exception {
        String join = "join --roles serve --dir other --secret-file data/cluster.secret --url "
                + cluster.config().nodes().getFirst().url();
        cluster.config().secretFile().offerNew();
        awaitSecretsRead();
        assertThat(almanac.run(join + " --no-start").err()).contains("is being rotated");
        cluster.config().secretFile().retireOld();
        awaitSecretsRead();

        assertThat(almanac.ok(join + " --no-start").out()).contains("Joined as serve-3");
        try {
            assertThat(almanac.ok(join).out()).contains("Joined as serve-3");
        } finally {
            almanac.run("down --dir other");
        }
    }

    private void awaitSecretsRead() throws Exception {
        try (ClusterCalls calls = new ClusterCalls(cluster.config(), PeerNetwork.forOperator(cluster.config()))) {
            Installation.await(
                    "the leader has read the secrets", () -> !calls.hasOtherSecretsThan(Secrets.of(cluster.config())));
        }
    }

    @Test
    void drainWaitsForAnUploadThatTheNodePassesOn() throws Exception {
        ClusterConfig config = cluster.config();
        try (ClusterCalls calls = new ClusterCalls(config, PeerNetwork.forOperator(config))) {
            try (Socket _ = beginUploadAt(config.node("serve-2"))) {
                calls.request(new Requests.Drain("serve-2", false));
                Installation.await("its copy has gone", () -> !holders().contains("serve-2"));

                assertThat(calls.outlook().waits())
                        .anyMatch(wait -> wait.text().equals("serve-2 has yet to finish its uploads."));
            }
            almanac.ok("cluster drain --dir data serve-2");
        }
    }

    private Socket beginUploadAt(NodeConfig node) throws Exception {
        Socket upload = new Socket(node.host(), node.url().getPort());
        upload.getOutputStream()
                .write(("POST /v1/tenants/acme/tables/u/replace HTTP/1.1\r\nHost: almanac\r\nAuthorization: Bearer "
                                + cluster.config().adminToken() + "\r\nContent-Length: 100000000\r\n\r\nk,v\n")
                        .getBytes(UTF_8));
        Installation.await(
                "the upload runs",
                () -> almanac.run("status --json --dir data").json().findValues("running_uploads").stream()
                        .anyMatch(count -> count.asInt() > 0));
        return upload;
    }

    @Test
    void nodeJoinsWithTheSecretAloneAndOutlivesAChangeFromAFolderThatLacksIt() throws Exception {
        String join = "join --roles serve --dir other --url "
                + cluster.config().nodes().getFirst().url();
        almanac.write("wrong.secret", "wrong");
        assertThat(almanac.run(join).err()).contains("--secret-file");
        assertThat(almanac.run(join + " --secret-file wrong.secret").err()).contains("another cluster.secret");
        int taken = cluster.config().node("serve-2").url().getPort();
        assertThat(almanac.run(join + " --secret-file data/cluster.secret --port " + taken)
                        .err())
                .contains("serve-2 is a member with those ports");
        ProcessHandle first = cluster.process("node-1").orElseThrow();
        try {
            assertThat(almanac.ok(join + " --secret-file data/cluster.secret").out())
                    .contains("serve-3");
            assertThat(LocalCluster.open(cluster.config().folder()).config()).isEqualTo(cluster.config());

            almanac.ok("cluster remove --dir data serve-1");

            assertThat(LocalCluster.open(cluster.config().folder()).config().named(List.of("serve-3")))
                    .as("a seed in the place of the removed one")
                    .singleElement()
                    .matches(NodeConfig::runsElsewhere);
            assertThat(holders()).containsOnly("serve-2", "serve-3");
            assertThat(almanac.ok("get --dir other acme/t a").out()).contains("one");
            assertThat(cluster.process("node-1")).contains(first);
        } finally {
            assertThat(almanac.run("down --dir other").out()).contains("Stopped 1 node");
        }
    }

    @Test
    void removalKeepsAChangeOfTheFileThatCameDuringItsDrain() throws Exception {
        almanac.ok("cluster add build --dir data");
        ClusterConfig config = LocalCluster.open(cluster.config().folder()).config();
        NodeConfig builder = config.node("build-1");
        Installation.Running removal;
        try (Socket _ = beginUploadAt(builder)) {
            removal = almanac.start("cluster remove --dir data build-1");
            Installation.await("it drains", () -> map.read().of(Draining.FAMILY).containsKey("build-1"));
            changeASetting();
        }

        removal.finish().expect(Exit.OK);
        assertThat(LocalCluster.open(config.folder()).config().settings()).containsEntry("history_uploads", "4");
    }

    @Test
    void removedNodeThatRunsOnAnswersNoRowsAndSendsClientsElsewhere() throws Exception {
        ClusterConfig config = cluster.config();
        NodeConfig removed = config.node("serve-2");
        try (ClusterCalls calls = new ClusterCalls(config, PeerNetwork.forOperator(config))) {
            calls.request(new Requests.Remove(removed.id(), false, false));
        }

        Installation.await("it refuses", () -> {
            try (Socket resp = new Socket(removed.host(), removed.respPort())) {
                resp.getOutputStream()
                        .write(("AUTH " + config.adminToken() + "\r\nLOOKUP acme/t 0 a\r\nQUIT\r\n").getBytes(UTF_8));
                return new String(resp.getInputStream().readAllBytes(), UTF_8)
                        .contains("-UNAVAILABLE " + Roster.RETIRED);
            }
        });
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest lookup = HttpRequest.newBuilder(removed.url().resolve("/v1/tenants/acme/tables/t/rows/a"))
                    .header("Authorization", "Bearer " + config.adminToken())
                    .build();
            assertThat(http.send(lookup, BodyHandlers.ofString()).body()).contains(Roster.RETIRED, "\"stopping\":true");
        }
    }

    private void changeASetting() throws IOException {
        ClusterConfig config = ClusterFiles.read(cluster.config().folder().resolve(ClusterConfig.FILE));
        Map<String, String> settings = new HashMap<>(config.settings());
        settings.put("history_uploads", "4");
        new ClusterConfig(config.folder(), config.nodes(), settings).write();
    }

    private List<String> holders() {
        return Objects.requireNonNull(map.read().of(Placement.FAMILY).get("acme/t"))
                .holders();
    }
}
