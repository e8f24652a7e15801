package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.util.SafeEncoder;
import tools.jackson.databind.JsonNode;

class RespTest extends ApiContract {
    private String prices;

    @BeforeEach
    void makeTable() {
        replace("", PRICES).ok();
        prices = tenantName + "/prices";
    }

    @Test
    void stockClientConnectsAndLooksUpInBothProtocols() {
        NodeConfig node = cluster.config().node("serve-1");
        for (RedisProtocol protocol : RedisProtocol.values()) {
            DefaultJedisClientConfig config = DefaultJedisClientConfig.builder()
                    .protocol(protocol)
                    .password(http.token())
                    .clientName("test")
                    .timeoutMillis(60_000)
                    .build();
            try (Jedis jedis = new Jedis(new HostAndPort(node.host(), node.respPort()), config)) {
                assertThat(jedis.ping()).isEqualTo("PONG");
                Object reply = jedis.sendCommand(() -> "lookup".getBytes(UTF_8), prices, "1", "b", "z");
                assertThat(SafeEncoder.encodeObject(reply).toString())
                        .matches("\\[1, [01], \\[sku, name, price], \\[b, Bean, 2], null]");
            }
        }
    }

    @Test
    void repliesKeepTheirOrderBehindACommandThatWaits() throws IOException {
        try (Wire wire = connect("serve-1")) {
            StringBuilder commands = new StringBuilder("WAITMS 20\r\n");
            for (int round = 0; round < 600; round++) {
                commands.append("LOOKUP %s 9 a\r\nECHO %d\r\n".formatted(prices, round));
            }
            wire.send("AUTH " + http.token() + "\r\n" + commands + "QUIT\r\nPING\r\n");
            assertThat(List.of(wire.line(), wire.line())).containsOnly("+OK");
            for (int round = 0; round < 600; round++) {
                assertThat(wire.line()).startsWith("-VERSION_NOT_REACHED ");
                assertThat(wire.line()).startsWith("$");
                assertThat(wire.line()).isEqualTo(Integer.toString(round));
            }
            assertThat(wire.rest()).isEqualTo("+OK\r\n");
        }
    }

    @Test
    void pipelinedLookupsGetTheRepliesThatEachWouldAlone() throws IOException {
        http.post(table + "2/replace", "id\na\n").ok();
        List<String> lookups = Stream.of(
                        " 1 a",
                        " 0 c z b",
                        " 0 z",
                        "2 1 a b",
                        " 9 a",
                        " x a",
                        " 0" + " b".repeat(20),
                        " 0" + " c".repeat(70),
                        " 0 " + "k".repeat(1500))
                .map(rest -> "LOOKUP " + prices + rest + "\r\n")
                .toList();
        http.get(table + "/rows/a?min_version=1").ok();
        http.get(table + "2/rows/a?min_version=1").ok();
        Map<String, String> alone = new HashMap<>();
        for (String lookup : lookups) {
            alone.put(lookup, repliesTo(lookup));
        }
        List<String> pipeline = new Random(1)
                .ints(300, 0, lookups.size())
                .mapToObj(lookups::get)
                .toList();
        assertThat(repliesTo(String.join("", pipeline)))
                .isEqualTo(pipeline.stream().map(alone::get).collect(Collectors.joining()));
    }

    @Test
    void connectionsThatAskAtOnceEachGetTheirOwnReplies() throws IOException {
        List<String> commands = Stream.of(" 1 a", " 1 b", " 1 c z", " 1 z", " x a")
                .map(rest -> "LOOKUP " + prices + rest + "\r\n")
                .collect(Collectors.toCollection(ArrayList::new));
        commands.add("ECHO me\r\n");
        http.get(table + "/rows/a?min_version=1").ok();
        Map<String, String> alone = new HashMap<>();
        for (String command : commands) {
            alone.put(command, repliesTo(command));
        }
        Map<Wire, StringBuilder> expected = new LinkedHashMap<>();
        for (int number = 0; number < 24; number++) {
            expected.put(connect("serve-1").send("AUTH " + http.token() + "\r\n"), new StringBuilder());
        }
        Random random = new Random(2);
        for (int round = 0; round < 200; round++) {
            for (Map.Entry<Wire, StringBuilder> connection : expected.entrySet()) {
                String command = commands.get(random.nextInt(commands.size()));
                connection.getKey().send(command);
                connection.getValue().append(alone.get(command));
            }
        }
        for (Map.Entry<Wire, StringBuilder> connection : expected.entrySet()) {
            try (Wire wire = connection.getKey()) {
                assertThat(lookupReplies(wire.endOutput()))
                        .isEqualTo(connection.getValue().toString());
            }
        }
    }

    @Test
    void inAnyOrderACommandThatWaitsHoldsUpNoOther() throws IOException {
        try (Wire wire = connect("serve-1")) {
            wire.send("AUTH %s\r\nANYORDER\r\nLOOKUP %s 2 a\r\nPING\r\nMULTI\r\n".formatted(http.token(), prices));
            assertThat(List.of(wire.line(), wire.line(), wire.line(), wire.line()))
                    .containsExactly("+OK", "+OK", "+LATER", "+PONG");
            assertThat(wire.line()).startsWith("-INVALID_REQUEST ");
            wire.endOutput();
            http.patch(table + "/rows/a", "{'price':'late'}").ok();
            assertThat(wire.rest()).startsWith(":1\r\n*4\r\n:2\r\n").endsWith("late\r\n");
        }
    }

    @Test
    void clientThatClosesItsSideStillGetsItsReplies() throws IOException {
        try (Wire wire = connect("serve-1")) {
            wire.send("AUTH %s\r\nWAITMS 20\r\nLOOKUP %s 9 a\r\nPING\r\nPI".formatted(http.token(), prices));
            assertThat(wire.endOutput().rest())
                    .contains("-VERSION_NOT_REACHED ")
                    .endsWith("\r\n+PONG\r\n");
        }
    }

    @Test
    void nodeWithoutACopyForwards() throws Exception {
        admin.patch(table, "{'copies':1}").ok();
        awaitOneCopy(table);
        for (String node : List.of("serve-1", "serve-2")) {
            try (Wire wire = connect(node)) {
                wire.send("AUTH default %s\r\nLOOKUP %s 1 c\r\nQUIT\r\n".formatted(http.token(), prices));
                assertThat(wire.rest()).endsWith("*3\r\n$1\r\nc\r\n$4\r\nCorn\r\n$1\r\n3\r\n+OK\r\n");
            }
        }
    }

    @Test
    void authThatFailsInAnyWayLeavesNoToken() throws IOException {
        String lookup = "\r\nLOOKUP " + prices + " 0 a\r\n";
        for (String failing :
                List.of("AUTH", "AUTH a b c", "HELLO 3 AUTH a", "HELLO 4 AUTH a b", "MULTI\r\nAUTH a\r\nDISCARD")) {
            assertThat(repliesTo(failing + lookup)).as(failing).contains("-UNAUTHORIZED ");
        }
        assertThat(repliesTo("HELLO 2 SETNAME auth" + lookup)).doesNotContain("-UNAUTHORIZED ");
    }

    @Test
    void errorsHaveTheirCodesAndRevokingEndsAnOpenConnectionsRights() throws IOException {
        JsonNode issued = admin.post(tenant + "/tokens", "{'access':'read'}").ok();
        String lookup = "LOOKUP " + prices + " 0 a\r\n";
        try (Wire wire = connect("serve-1")) {
            assertThat(wire.send(lookup).line()).startsWith("-UNAUTHORIZED ");
            assertThat(wire.send("AUTH wrong\r\n").line()).startsWith("-UNAUTHORIZED ");
            assertThat(wire.send("AUTH " + issued.required("token").asString() + "\r\n")
                            .line())
                    .isEqualTo("+OK");
            assertThat(wire.send("LOOKUP another/prices 0 a\r\n").line()).startsWith("-FORBIDDEN ");
            assertThat(wire.send("LOOKUP " + prices + "x 0 a\r\n").line()).startsWith("-TABLE_NOT_FOUND ");
            assertThat(wire.send("LOOKUP " + prices + " -1 a\r\n").line()).startsWith("-INVALID_REQUEST ");
            assertThat(wire.send("LOOKUP " + prices + " 0" + " k".repeat(10_001) + "\r\n")
                            .line())
                    .startsWith("-TOO_LARGE ");
            assertThat(wire.send("*1\r\n$6\r\nA\r\n+OK\r\n").line()).contains("A  +OK");
            admin.delete(tenant + "/tokens/" + issued.required("id").asString()).ok();
            assertThat(wire.send(lookup).line()).startsWith("-UNAUTHORIZED ");
        }
    }

    @Test
    void readThatFailsLateAbortsNoTransactionThatWasOpenedAfterIt() throws IOException {
        JsonNode issued = admin.post(tenant + "/tokens", "{'access':'read'}").ok();
        try (Wire wire = connect("serve-1")) {
            wire.send("AUTH " + http.token() + "\r\nAUTH "
                    + issued.required("token").asString() + "\r\n");
            assertThat(List.of(wire.line(), wire.line())).containsOnly("+OK");
            wire.send("LOOKUP " + prices + " 999 a\r\nAUTH " + http.token() + "\r\nMULTI\r\nPING\r\n");
            admin.delete(tenant + "/tokens/" + issued.required("id").asString()).ok();

            assertThat(wire.line()).startsWith("-");
            assertThat(wire.send("EXEC\r\nQUIT\r\n").rest().lines())
                    .containsExactly("+OK", "+OK", "+QUEUED", "*1", "+PONG", "+OK");
        }
    }

    @Test
    void hugeLengthOrEndlessLineEndsTheConnectionWithAnError() throws IOException {
        for (String start : List.of("*2147483647\r\n", "*1\r\n$99999999999999999999", "x".repeat(1 << 20))) {
            try (Wire wire = connect("serve-1")) {
                assertThat(wire.send(start).rest()).startsWith("-TOO_LARGE ").hasLineCount(1);
            }
        }
    }

    @Test
    void clientThatReadsLateStillGetsEveryReply() throws IOException {
        String value = "v".repeat(500_000);
        long version = http.put(table + "/rows/big", "{'name':'" + value + "'}").version();
        try (Wire wire = connect("serve-1")) {
            String lookups = "LOOKUP %s %d big\r\n".formatted(prices, version).repeat(60);
            wire.send("AUTH " + http.token() + "\r\n" + lookups + "QUIT\r\n");
            http.get(table + "/rows/a").ok();
            assertThat(wire.rest().lines().filter(value::equals).count()).isEqualTo(60);
        }
    }

    private String repliesTo(String commands) throws IOException {
        try (Wire wire = connect("serve-1")) {
            wire.send("AUTH " + http.token() + "\r\nWAITMS 0\r\n" + commands + "QUIT\r\n");
            return lookupReplies(wire);
        }
    }

    /** Without the stale labels, which depend on the machine's pace. */
    private static String lookupReplies(Wire wire) throws IOException {
        return wire.rest().replace("+OK\r\n", "").replace(":1\r\n:1\r\n", ":1\r\n:0\r\n");
    }

    @Test
    void clientsThatDoNotReadCannotFillTheNode() throws IOException {
        String value = "v".repeat(50_000);
        replace("", "sku,name,price\nwide,1," + value + "\n").ok();
        List<Wire> stuck = new ArrayList<>();
        try {
            // Each reply has 16 MB, of which the kernel takes a few.
            String head = "*323";
            while (head.equals("*323") && stuck.size() < 20) {
                stuck.add(connect("serve-1"));
                stuck.getLast()
                        .send("AUTH %s\r\nLOOKUP %s 2%s\r\n".formatted(http.token(), prices, " wide".repeat(320)));
                assertThat(stuck.getLast().line()).isEqualTo("+OK");
                head = stuck.getLast().line();
            }
            assertThat(head).startsWith("-TOO_MANY_REQUESTS ");
            assertThat(stuck.getLast().send("LOOKUP " + prices + " 2 wide\r\n").line())
                    .isEqualTo("*4");
            assertThat(stuck.getFirst().send("QUIT\r\n").skipRest()).isGreaterThan(320L * value.length());
        } finally {
            for (Wire wire : stuck) {
                wire.close();
            }
        }
    }

    private Wire connect(String id) throws IOException {
        NodeConfig node = cluster.config().node(id);
        return new Wire(node.host(), node.respPort());
    }
}
