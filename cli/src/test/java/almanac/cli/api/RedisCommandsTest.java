package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.server.config.NodeConfig;
import io.lettuce.core.KeyValue;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisReadOnlyException;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.sync.RedisCommands;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.Response;
import redis.clients.jedis.Transaction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RedisCommandsTest extends ApiContract {
    private static final JsonMapper JSON = new JsonMapper();

    private String prices;

    @BeforeEach
    void makeTable() {
        replace("", PRICES + "\"x:y/\"\"\",\"tab\tand \\\",é\n").ok();
        prices = tenantName + "/prices:";
        awaitCopies(table);
    }

    @Test
    void jedisReadsRowsInBothProtocols() {
        for (RedisProtocol protocol : RedisProtocol.values()) {
            try (Jedis jedis = jedis("serve-1", protocol)) {
                assertThat(jedis.hgetAll(prices + "b"))
                        .hasSize(5)
                        .containsAllEntriesOf(Map.of("sku", "b", "name", "Bean", "price", "2", "@version", "1"))
                        .containsKey("@stale");
                assertThat(jedis.hget(prices + "x:y/\"", "price")).isEqualTo("é");
                assertThat(jedis.hmget(prices + "a", "price", "nothing", "sku", "@version"))
                        .containsExactly("1", null, "a", "1");
                JsonNode row = JSON.readTree(jedis.get(prices + "x:y/\""));
                assertThat(row.required("sku").asString()).isEqualTo("x:y/\"");
                assertThat(row.required("name").asString()).isEqualTo("tab\tand \\");
                assertThat(row.required("@version").intValue()).isEqualTo(1);
                assertThat(row.required("@stale").isBoolean()).isTrue();
                assertThat(jedis.exists(prices + "a", prices + "z", prices + "a"))
                        .isEqualTo(2);

                for (String absent : List.of(prices + "z", prices, tenantName + "/none:a", tenantName + "/-:a")) {
                    assertThat(jedis.hgetAll(absent)).isEmpty();
                    assertThat(jedis.get(absent)).isNull();
                    assertThat(jedis.hmget(absent, "sku", "@version")).containsExactly(null, null);
                    assertThat(jedis.exists(absent)).isFalse();
                }
                assertThatThrownBy(() -> jedis.get("a")).hasMessageContaining("tenant/table:key");
                assertThatThrownBy(() -> jedis.mget(prices + "a", "other/prices:a"))
                        .hasMessageStartingWith("FORBIDDEN");
                assertThatThrownBy(() -> jedis.set(prices + "a", "v")).hasMessageStartingWith("READONLY");
            }
        }
    }

    @Test
    void clientsWithDefaultSettingsReadAndUseTransactions() {
        NodeConfig node = cluster.config().node("serve-1");
        String url = "redis://default:" + http.token() + "@" + node.host() + ":" + node.respPort();
        try (Jedis jedis = new Jedis(URI.create(url));
                Transaction transaction = jedis.multi()) {
            Response<String> name = transaction.hget(prices + "c", "name");
            Response<Boolean> exists = transaction.exists(prices + "z");
            assertThat(transaction.exec()).hasSize(2);
            assertThat(List.of(name.get(), exists.get())).containsExactly("Corn", false);
        }
        try (RedisClient client = RedisClient.create(url);
                StatefulRedisConnection<String, String> connection = client.connect()) {
            RedisCommands<String, String> redis = connection.sync();
            assertThat(redis.info()).contains("loading:0");
            assertThat(redis.hgetall(prices + "a")).containsEntry("name", "Apple");
            assertThat(redis.mget(prices + "z", prices + "b"))
                    .map(KeyValue::hasValue)
                    .containsExactly(false, true);
            redis.multi();
            redis.hget(prices + "b", "price");
            redis.ping();
            assertThat(redis.exec()).containsExactly("2", "PONG");
            assertThatThrownBy(() -> redis.hset(prices + "a", "price", "0")).isInstanceOf(RedisReadOnlyException.class);
        }
    }

    @Test
    void fieldsAreFoundInAnyLetterCase() throws IOException {
        try (Wire wire = connect()) {
            wire.send("HMGET " + prices + "a PRICE Name absent\r\nQUIT\r\n");
            assertThat(wire.rest().lines()).containsExactly("*3", "$1", "1", "$5", "Apple", "$-1", "+OK");
        }
    }

    @Test
    void transactionWithAWriteRunsNothingAndTheConnectionGoesOn() throws IOException {
        String read = "HGET " + prices + "a price\r\n";
        try (Wire wire = connect()) {
            wire.send("MULTI\r\n" + read + "DEL x\r\nEXEC\r\nMULTI\r\n" + read + "DISCARD\r\nEXEC\r\n");
            wire.send("MULTI\r\n" + read + "GET\r\n" + read + "EXEC\r\nMULTI\r\nEXEC\r\nQUIT\r\n");
            assertThat(wire.rest().lines().map(line -> line.split(" ")[0]).collect(Collectors.joining(" ")))
                    .isEqualTo("+OK +QUEUED -READONLY -EXECABORT +OK +QUEUED +OK -INVALID_REQUEST"
                            + " +OK +QUEUED +QUEUED +QUEUED *3 $1 1 -INVALID_REQUEST $1 1 +OK *0 +OK");
        }
    }

    @Test
    void oneCommandReadsManyTablesWhereverTheyAreAndWhateverElseItNames() throws Exception {
        List<String> keys = new ArrayList<>(List.of(tenantName + "/none:a", prices + "k".repeat(2049), prices));
        for (int number = 0; number < 6; number++) {
            http.post(table + number + "/replace", "id,value\na," + "v".repeat(1 << 2 * number) + "\n")
                    .ok();
            admin.patch(table + number, "{'copies':1}").ok();
            awaitCopies(table + number);
            keys.add(tenantName + "/prices" + number + ":a");
        }
        for (int number = 0; number < 6; number++) {
            awaitOneCopy(table + number);
        }
        Random random = new Random(3);
        for (String node : List.of("serve-1", "serve-2")) {
            try (Jedis jedis = jedis(node, RedisProtocol.RESP2)) {
                for (int count : List.of(2, 40, 300, 3000)) {
                    int[] picks = random.ints(count, 0, keys.size()).toArray();
                    List<String> rows =
                            jedis.mget(IntStream.of(picks).mapToObj(keys::get).toArray(String[]::new));
                    for (int index = 0; index < count; index++) {
                        String row = rows.get(index);
                        assertThat(
                                        row == null
                                                ? 0
                                                : JSON.readTree(row)
                                                        .required("value")
                                                        .asString()
                                                        .length())
                                .isEqualTo(picks[index] < 3 ? 0 : 1 << 2 * (picks[index] - 3));
                    }
                }
            }
        }
    }

    @Test
    void keyThatCannotExistIsAMissAmongTheOthers() {
        String tooLong = "k".repeat(100_000);
        JsonNode rows = http.post(table + "/lookup", "{'keys':['a','" + tooLong + "','','b']}")
                .ok()
                .required("rows");
        assertThat(rows).map(JsonNode::isNull).containsExactly(false, true, true, false);
        for (String key : List.of("", "k".repeat(3000))) {
            assertThat(http.get(table + "/rows/" + key).text()).contains("row_not_found");
        }
        try (Jedis jedis = jedis("serve-1", RedisProtocol.RESP2)) {
            List<?> reply = (List<?>) jedis.sendCommand(
                    () -> "LOOKUP".getBytes(UTF_8), tenantName + "/prices", "0", "a", tooLong, "", "b");
            assertThat(reply.subList(3, 7)).map(row -> row == null).containsExactly(false, true, true, false);
        }
    }

    @Test
    void missingTableIsLabelled() throws IOException {
        for (int time = 0; time < 2; time++) {
            Http.Reply reply = http.get(table + "-none/rows/a");
            assertThat(reply.status()).isEqualTo(404);
            assertThat(reply.json().required("stale").isBoolean()).isTrue();
            try (Wire wire = connect()) {
                assertThat(wire.send("LOOKUP " + tenantName + "/none 0 a\r\n").line())
                        .matches("-TABLE_NOT_FOUND .* stale=[01]");
            }
        }
    }

    @Test
    void largestMgetHasEveryRowWhateverItsLengthAndTable() {
        List<String> values = IntStream.range(0, 300).mapToObj("v"::repeat).toList();
        StringBuilder file = new StringBuilder("id,value\na,any\n");
        values.forEach(
                value -> file.append(value.length()).append(',').append(value).append('\n'));
        http.post(table + "2/replace", file.toString()).ok();
        awaitCopies(table + "2");
        String[] keys = IntStream.range(0, 10_000)
                .mapToObj(key -> key % 2 == 0 ? prices + "b" : tenantName + "/prices2:" + key / 2 % values.size())
                .toArray(String[]::new);

        try (Jedis jedis = jedis("serve-1", RedisProtocol.RESP2)) {
            List<String> rows = jedis.mget(keys);

            for (int key = 0; key < keys.length; key++) {
                assertThat(JSON.readTree(rows.get(key))
                                .required(key % 2 == 0 ? "name" : "value")
                                .asString())
                        .isEqualTo(key % 2 == 0 ? "Bean" : values.get(key / 2 % values.size()));
            }
        }
    }

    @Test
    void columnOutranksALabelOfItsName() {
        http.post(table + "2/replace", "id,@version\na,mine\n").ok();
        awaitCopies(table + "2");
        String key = tenantName + "/prices2:a";
        try (Jedis jedis = jedis("serve-1", RedisProtocol.RESP3)) {
            assertThat(jedis.hgetAll(key)).hasSize(3).containsEntry("@version", "mine");
            assertThat(jedis.hget(key, "@version")).isEqualTo("mine");
            assertThat(jedis.get(key)).containsOnlyOnce("@version").contains("\"mine\"");
        }
    }

    @Test
    void metricsCountATenantsKeysMissesAndRefusals() throws IOException {
        try (Wire wire = connect()) {
            String lookUp = "LOOKUP " + tenantName;
            wire.send(("MGET %1$sa %1$sz %1$sb\r\n".formatted(prices) + lookUp + "/prices 0 c y\r\n").repeat(1000));
            wire.send(lookUp + "/none 0 a\r\nGET\r\nQUIT\r\n").rest();
        }
        String label = "tenant=\"" + tenantName + "\"} ";
        assertThat(admin.get("/metrics").text().lines())
                .containsAll(Stream.of(
                                "keys_total{" + label + "5000.0",
                                "misses_total{" + label + "2000.0",
                                "read_seconds_count{" + label + "2001",
                                "refusals_total{code=\"table_not_found\"," + label + "1.0",
                                "refusals_total{code=\"invalid_request\"," + label + "1.0")
                        .map(line -> "almanac_resp_tenant_" + line)
                        .toList())
                .anyMatch(line -> line.startsWith("# HELP almanac_resp_keys_total Keys"));
    }

    private void awaitCopies(String path) {
        for (String node : List.of("serve-1", "serve-2")) {
            via(node).get(path + "/rows/a?min_version=1").ok();
        }
    }

    private Jedis jedis(String id, RedisProtocol protocol) {
        NodeConfig node = cluster.config().node(id);
        return new Jedis(
                new HostAndPort(node.host(), node.respPort()),
                DefaultJedisClientConfig.builder()
                        .protocol(protocol)
                        .password(http.token())
                        .timeoutMillis(60_000)
                        .build());
    }

    private Wire connect() throws IOException {
        NodeConfig node = cluster.config().node("serve-1");
        Wire wire = new Wire(node.host(), node.respPort());
        assertThat(wire.send("AUTH " + http.token() + "\r\n").line()).isEqualTo("+OK");
        return wire;
    }
}
