package almanac.cli.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Connections that send far more than they read. */
class BacklogTest extends ApiContract {
    private static final int HEADERS = 1;
    private static final int SETTINGS = 4;
    private static final int END_STREAM = 1;
    private static final int END_HEADERS = 4;

    @Test
    void http2ConnectionWithoutATokenThatReadsNoReplyIsClosed() throws IOException {
        assertClosedAfterStreams("/openapi.json", END_STREAM | END_HEADERS);
    }

    @Test
    void http2ConnectionWithoutATokenThatEndsNoRequestIsClosed() throws IOException {
        assertClosedAfterStreams("/internal/call", END_HEADERS);
    }

    @Test
    void requestsThatWaitInAPipelineAreChargedWhileTheOneBeforeThemOutlivesTheConnection() throws Exception {
        replace("", PRICES).ok();
        ProcessHandle builder = cluster.nodes.process("build-1").orElseThrow();
        // A write waits a minute for the only builder.
        Installation.signal("-STOP", builder);
        try (Wire wire = Wire.request(http, "POST " + table + "/replace", "Content-Length: " + PRICES.length())) {
            wire.send(PRICES).send(("GET /v1/whoami HTTP/1.1\r\n" + "a:\r\n".repeat(7000) + "\r\n").repeat(4));
            Installation.await("the pipeline is charged", () -> usedBytes() >= (1 << 20));
            assertThat(usedBytes("serve-1")).isGreaterThanOrEqualTo(1 << 20);
            wire.reset();

            for (int look = 0; look < 2; look++) {
                Thread.sleep(300);
                assertThat(usedBytes("serve-1")).isGreaterThanOrEqualTo(1 << 20);
            }
        } finally {
            Installation.signal("-CONT", builder);
        }
        Installation.await("the builder is back", () -> replace("", PRICES).status() == 200);
    }

    @Test
    void longPollEndsOnEveryNodeWithItsClientWhileAnOlderOneGoesOn() throws Exception {
        replace("", PRICES).ok();
        String stayer = tenantName + "-stays";
        admin.put("/v1/tenants/" + stayer, "").ok();
        admin.post("/v1/tenants/" + stayer + "/tables/prices/replace", PRICES).ok();
        String poll = "GET /v1/tenants/%s/tables/prices/changes?after=1&wait_ms=30000";
        try (Wire _ = Wire.request(admin, poll.formatted(stayer))) {
            Installation.await("the older poll waits", () -> nodesCharging(stayer) == 2);
            try (Wire _ = Wire.request(admin, poll.formatted(tenantName))) {
                Installation.await("the newer poll waits", () -> nodesCharging(tenantName) == 2);
            }

            Installation.await("the newer poll has ended", () -> nodesCharging(tenantName) == 0);
            assertThat(nodesCharging(stayer)).isEqualTo(2);
        }
    }

    private long nodesCharging(String payer) {
        return admin.get("/v1/status")
                .ok()
                .required("nodes")
                .valueStream()
                .filter(node -> node.at("/budget/largest_shares").has(payer))
                .count();
    }

    @Test
    void compressedExportThatIsNotReadIsChargedForItsCompressor() throws IOException {
        replace("", PRICES).ok();
        byte[] head = (literal(":method", "GET")
                        + literal(":scheme", "http")
                        + literal(":path", table + "/export")
                        + literal(":authority", "almanac")
                        + literal("authorization", "Bearer " + http.token())
                        + literal("accept-encoding", "zstd"))
                .getBytes(US_ASCII);
        byte[] noWindow = {0, 4, 0, 0, 0, 0};
        URI builder = via("build-1").node();
        try (Wire wire = new Wire(builder.getHost(), builder.getPort())) {
            wire.send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").send(frame(SETTINGS, 0, 0, noWindow));
            // A few of them suffice, so others may fail. Without their compressors, all have under 2 MiB.
            for (int stream = 1; usedBytes("build-1") < 4 << 20; stream += 2) {
                if (stream < 100) {
                    wire.send(frame(HEADERS, END_STREAM | END_HEADERS, stream, head));
                }
                via("build-1").get(table + "/export");
            }
        }
    }

    @Test
    void deepPipelineThatIsReadGetsEveryReply() throws IOException {
        int depth = 20_000;
        String request = "GET /v1/whoami HTTP/1.1\r\nAuthorization: Bearer " + http.token() + "\r\n\r\n";
        try (Wire wire = connect()) {
            CompletableFuture<Void> sent = CompletableFuture.runAsync(() -> {
                try {
                    wire.send(request.repeat(depth));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            for (int reply = 0; reply < depth; reply++) {
                wire.reply().ok();
            }
            sent.join();
        }
    }

    private void assertClosedAfterStreams(String path, int flags) throws IOException {
        byte[] head = (literal(":method", "GET")
                        + literal(":scheme", "http")
                        + literal(":path", path)
                        + literal(":authority", "almanac")
                        + literal("padding", "x".repeat(100)).repeat(40))
                .getBytes(US_ASCII);
        ByteArrayOutputStream streams = new ByteArrayOutputStream();
        for (int stream = 1; stream < 18_000; stream += 2) {
            streams.writeBytes(frame(HEADERS, flags, stream, head));
        }
        try (Wire wire = connect()) {
            wire.send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").send(frame(SETTINGS, 0, 0, new byte[0]));
            wire.send(frame(SETTINGS, /* flags: an acknowledgement */ 1, 0, new byte[0]));
            try {
                wire.send(streams.toByteArray());
            } catch (SocketException _) {
                // It may be closed before all is sent.
            }
            wire.skipRest();
        }
        http.as("").get("/openapi.json").ok();
    }

    private long usedBytes() {
        return admin.get("/metrics")
                .text()
                .lines()
                .filter(line -> line.matches("almanac_\\w*budget_used_bytes\\b.*"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .findFirst()
                .orElseThrow();
    }

    private Wire connect() throws IOException {
        return new Wire(http.node().getHost(), http.node().getPort());
    }

    private static String literal(String name, String value) {
        return "\0" + (char) name.length() + name + (char) value.length() + value;
    }

    private static byte[] frame(int type, int flags, int stream, byte[] payload) {
        return ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(stream)
                .put(payload)
                .array();
    }
}
