package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RespPipelinesTest extends ApiContract {
    private String prices;
    private String get;

    @BeforeEach
    void makeTable() {
        replace("", PRICES).ok();
        prices = tenantName + "/prices";
        get = "GET " + prices + ":a\r\n";
        http.get(table + "/rows/a?min_version=1").ok();
    }

    @Test
    void readBehindALookupThatWaitsIsNoOlder() throws IOException {
        String replies = "-";
        long version = 1;
        // On a slow machine the edit may come after the wait has ended.
        while (replies.startsWith("-")) {
            try (Wire wire = connect()) {
                wire.send("PING\r\nLOOKUP %s %d a\r\n%sQUIT\r\n".formatted(prices, ++version, get));
                assertThat(wire.line()).isEqualTo("+PONG");
                http.put(table + "/rows/a", "{'name':'new'}").ok();
                replies = wire.rest();
            }
        }
        assertThat(replies).contains("\"@version\":" + version);
    }

    @Test
    void clientThatWritesAllBeforeItReadsGetsEveryReply() throws IOException {
        String echo = "ECHO " + "x".repeat(1000) + "\r\n";
        try (Wire wire = connect()) {
            wire.send(echo.repeat(20_000) + "QUIT\r\n");
            assertThat(wire.rest().lines().filter("$1000"::equals).count()).isEqualTo(20_000);
        }
    }

    @Test
    void pipelineThatIsTooDeepToHoldEndsWithAnError() throws IOException {
        String echo = "ECHO " + "x".repeat(1000) + "\r\n";
        try (Wire wire = connect()) {
            wire.send(echo.repeat(100_000));
            List<String> lines = wire.rest().lines().toList();
            assertThat(lines.getLast()).startsWith("-TOO_LARGE ");
            assertThat(lines.subList(0, lines.size() - 1)).containsOnly("$1000", "x".repeat(1000));
        }
    }

    @Test
    void clientThatIsFarAheadWithItsWritesAndPausesIsOnlyHeldBack() throws Exception {
        String echo = "ECHO " + "x".repeat(1000) + "\r\n";
        try (ExecutorService writer = Executors.newSingleThreadExecutor();
                Wire wire = connect()) {
            Future<Wire> sent = writer.submit(() -> wire.send(echo.repeat(100_000) + "QUIT\r\n"));
            Thread.sleep(4000);
            assertThat(wire.rest().lines().filter("$1000"::equals).count()).isEqualTo(100_000);
            sent.get();
        }
    }

    @Test
    void clientThatClosesItsSideGetsEveryReply() throws IOException {
        for (int round = 0; round < 5; round++) {
            try (Wire wire = connect()) {
                String replies = wire.send(get.repeat(10_000)).endOutput().rest();
                assertThat(replies.lines().filter(line -> line.startsWith("{")).count())
                        .isEqualTo(10_000);
            }
        }
    }

    @Test
    void clientThatClosesItsSideGetsEveryReplyThoughTheyFillTheSocket() throws Exception {
        String name = "x".repeat(1000);
        http.put(table + "/rows/a", "{'name':'" + name + "'}").ok();
        http.get(table + "/rows/a?min_version=2").ok();
        for (int commands = 5000; commands <= 12_000; commands += 1000) {
            try (Wire wire = connect()) {
                wire.send(("HGET " + prices + ":a name\r\n").repeat(commands)).endOutput();
                Thread.sleep(500);
                assertThat(wire.rest().lines().filter(name::equals).count()).isEqualTo(commands);
            }
        }
    }

    private Wire connect() throws IOException {
        NodeConfig node = cluster.config().node("serve-1");
        Wire wire = new Wire(node.host(), node.respPort());
        assertThat(wire.send("AUTH " + http.token() + "\r\n").line()).isEqualTo("+OK");
        return wire;
    }
}
