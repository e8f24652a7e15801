package almanac.cli.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** {@code FOLLOW} on a bare connection, and the rows of uploads among a table's changes. */
class FollowTest extends ApiContract {
    private String prices;

    @BeforeEach
    void makeTable() {
        replace("", PRICES).ok();
        prices = tenantName + "/prices";
    }

    @Test
    void followerGetsTheTableThenItsChangesAndTheirFreshness() throws IOException {
        try (Wire wire = connect(http.token(), "LOOKUP %s 1 z\r\nFOLLOW %s 0\r\n".formatted(prices, prices))) {
            assertThat(next(wire)).matches("\\[1, [01], \\[sku, name, price], null]");
            assertThat(next(wire)).matches("\\[table, " + prices + ", \\d+, exact, \\[0], \\[sku, name, price]]");
            assertThat(next(wire)).startsWith("[rows, " + prices).contains("a.Apple.1", "b.Bean.2", "c.Corn.3");
            assertThat(next(wire)).isEqualTo("[at, " + prices + ", 1]");

            http.delete(table + "/rows/b").ok();
            assertThat(List.of(next(wire), next(wire), next(wire)))
                    .containsExactly(
                            "[from, " + prices + ", 1]", "[deleted, " + prices + ", ..b]", "[at, " + prices + ", 2]");
            assertThat(frame(wire)).matches("\\[fresh, -?\\d+, \\d+.*]");

            wire.send("UNFOLLOW " + prices + "\r\nPING\r\nQUIT\r\n");
            assertThat(List.of(next(wire), next(wire), next(wire)))
                    .containsExactly("[unfollowed, " + prices + "]", "+PONG", "+OK");
            assertThat(wire.rest()).isEmpty();
        }
    }

    /** The last lookups before {@code FOLLOW} take the node past what it lets a channel hold. */
    @Test
    void clientThatIsBehindWithItsRepliesAsItBeginsToFollowGetsThemAll() throws Exception {
        String name = "n".repeat(1000);
        int replyBytes = name.length() + "$1000\r\n\r\n".length();
        String lookup = "HGET %s:wide name\r\n".formatted(prices);
        replace("", PRICES + "wide," + name + ",4\n").ok();
        try (Wire wire = connect(http.token(), "LOOKUP %s 2 z\r\n".formatted(prices))) {
            next(wire);
            int lookups = 0;
            for (; (long) lookups * replyBytes - wire.bytesOnTheirWay() < 235_000; lookups += 15) {
                wire.send(lookup.repeat(15));
                Thread.sleep(15);
            }
            wire.send(lookup.repeat(30) + "FOLLOW " + prices + " 0\r\n");
            Thread.sleep(200);

            for (int reply = 0; reply < lookups + 30; reply++) {
                assertThat(frame(wire)).isEqualTo(name);
            }
            assertThat(next(wire)).startsWith("[table, " + prices);
        }
    }

    @Test
    void eachRefusalNamesItsTableAndEndsNoOther() throws IOException {
        String commands = "FOLLOW other/t 0\r\nFOLLOW no-slash 0\r\nFOLLOW %s/none 0\r\nFOLLOW %s 0 MAXBYTES 1\r\n"
                .formatted(tenantName, prices);
        try (Wire wire = connect(http.token(), commands)) {
            assertThat(List.of(next(wire), next(wire), next(wire), next(wire)))
                    .satisfiesExactlyInAnyOrder(
                            line -> assertThat(line).startsWith("-FORBIDDEN other/t "),
                            line -> assertThat(line).startsWith("-INVALID_REQUEST no-slash "),
                            line -> assertThat(line).startsWith("-TABLE_NOT_FOUND " + tenantName + "/none "),
                            line -> assertThat(line).startsWith("-TOO_LARGE " + prices + " bytes="));

            wire.send("FOLLOW " + tenantName + "/* 0\r\n");
            assertThat(next(wire)).isEqualTo("[tables, " + tenantName + "/*, 1, [prices]]");

            wire.send("GET " + prices + ":a\r\n");
            assertThat(next(wire)).startsWith("-INVALID_REQUEST * ");
            assertThat(wire.rest()).isEmpty();
        }
    }

    @Test
    void followingTakesATokenAndEndsWithIt() throws IOException {
        NodeConfig node = cluster.config().node("serve-1");
        try (Wire wire = new Wire(node.host(), node.respPort())) {
            assertThat(wire.send("FOLLOW " + prices + " 0\r\n").line()).startsWith("-UNAUTHORIZED ");
        }
        JsonNode token = admin.post(tenant + "/tokens", "{'access':'read'}").ok();
        try (Wire wire = connect(token.required("token").asString(), "FOLLOWINFO\r\n")) {
            assertThat(next(wire)).matches("\\[info, \\w+, \\w+, -?\\d+, -1]");

            admin.delete(tenant + "/tokens/" + token.required("id").asString()).ok();

            assertThat(next(wire)).startsWith("-UNAUTHORIZED * ");
            assertThat(wire.rest()).isEmpty();
        }
    }

    @Test
    void followerThatReadsNothingHoldsUpNeitherAnotherNorAPurge() throws IOException {
        replace("", manyRows(100_000)).ok();
        String command = "LOOKUP %s 2 z\r\nFOLLOW %s 0\r\n".formatted(prices, prices);
        try (Wire _ = connect(http.token(), command);
                Wire reading = connect(http.token(), command)) {
            while (!next(reading).equals("[at, " + prices + ", 2]")) {}

            admin.post(table + "/purge", "").ok();

            assertThat(next(reading)).isEqualTo("[forget, " + prices + "]");
        }
    }

    @Test
    void rowsOfAnUploadArePagedAndItsVersionComesWithTheLast() {
        http.patch(table + "/rows/c", "{'price':'9'}").ok();
        String upload = replace("", "sku,name,price\na,Apple,1\nc,Corn,4\nd,Date,4\ne,Egg,5\n")
                .ok()
                .required("upload")
                .asString();

        JsonNode first = http.get(table + "/changes?after=2&rows=true&limit=2").ok();
        JsonNode last = http.get(table + "/changes?rows=true&limit=2&cursor="
                        + first.required("next_cursor").asString())
                .ok();

        assertThat(List.of(first, last))
                .map(page -> page.required("version").asLong())
                .containsExactly(2L, 3L);
        assertHas(last, "{'next_cursor':null}");
        assertThat(changes("after=2&limit=2")).containsExactlyInAnyOrder("3 delete b", "3 put d", "3 put e");
        assertHas(
                http.get(table + "/changes?after=2&rows=true&key=d").ok().at("/changes/0"),
                "{'op':'put','row':{'sku':'d','name':'Date','price':'4'},'upload':'" + upload + "'}");

        http.post(table + "/uploads/" + upload + "/undo", "").ok();
        assertThat(changes("after=3")).containsExactlyInAnyOrder("4 put b", "4 delete d", "4 delete e");
    }

    @Test
    void uploadThatMakesTheTableOrChangesItsColumnsOrTooManyRowsShowsWhole() {
        replace("allow_schema_change=true", "sku,price\na,1\nb,2\n").ok();
        replace("", numbered(100_000)).ok();
        replace("", numbered(200_000)).ok();

        List<String> changes = changes("after=0&limit=1000");

        assertThat(changes).startsWith("1 replace ", "2 replace ", "3 replace ").hasSize(3 + 100_000);
        assertThat(changes).doesNotHaveDuplicates();
    }

    private static String numbered(int rows) {
        return IntStream.range(0, rows)
                .mapToObj(row -> row + ",1\n")
                .collect(Collectors.joining("", "sku,price\n", ""));
    }

    private List<String> changes(String query) {
        return http.all(table + "/changes?rows=true&" + query, "changes").stream()
                .map(change -> change.required("version").asLong() + " "
                        + change.required("op").asString() + " "
                        + change.required("key").asString(""))
                .toList();
    }

    private Wire connect(String token, String commands) throws IOException {
        NodeConfig node = cluster.config().node("serve-1");
        Wire wire = new Wire(node.host(), node.respPort()).send("AUTH " + token + "\r\n" + commands);
        assertThat(wire.line()).isEqualTo("+OK");
        return wire;
    }

    /** Passes over what says how fresh things are. */
    private static String next(Wire wire) throws IOException {
        String frame = frame(wire);
        return frame.startsWith("[fresh") ? next(wire) : frame;
    }

    private static String bulk(Wire wire, int length) throws IOException {
        return new String(wire.bytes(length + 2), 0, length, ISO_8859_1);
    }

    /** With a dot for each byte that isn't printable. */
    private static String frame(Wire wire) throws IOException {
        String line = wire.line();
        return switch (line.charAt(0)) {
            case '*' -> {
                List<String> items = new ArrayList<>();
                while (items.size() < Integer.parseInt(line.substring(1))) {
                    items.add(frame(wire));
                }
                yield items.toString();
            }
            case '$' ->
                line.equals("$-1")
                        ? "null"
                        : bulk(wire, Integer.parseInt(line.substring(1))).replaceAll("[^ -~]", ".");
            case ':' -> line.substring(1);
            default -> line;
        };
    }
}
