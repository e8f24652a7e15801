package almanac.cli.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BadInputTest extends ApiContract {
    @BeforeEach
    void makeTable() {
        replace("", PRICES).ok();
    }

    @AfterEach
    void nothingWasWritten() {
        assertThat(http.get(table).version()).isEqualTo(1);
    }

    @Test
    void jsonIsReadStrictly() {
        for (String body : List.of(
                "",
                "[]",
                "{'name':",
                "{'name':'a','name':'b'}",
                "{'name':'a'} x",
                "{}{}",
                "{'name':'\\ud800'}",
                "{'name':'\\udc00\\ud800'}",
                "{'name':007}",
                "{'name':['a']}",
                "[".repeat(1_000_000))) {
            http.put(table + "/rows/a", body).fails(400, "invalid_request");
        }
        http.send("PUT", table + "/rows/a", "{\"name\":\"é\"}".getBytes(ISO_8859_1))
                .fails(400, "invalid_request");
        http.post(table + "/lookup", "{'keys':['a'],'minVersion':2}").fails(400, "unknown_option");
        http.post(table + "/lookup", "{'keys':['a'],'min_version':1.5}").fails(400, "invalid_request");
    }

    @Test
    void eachLimitIsNamed() {
        assertThat(http.post(table + "/lookup", "{'keys':[" + "'a',".repeat(9_999) + "'a']}")
                        .ok()
                        .required("rows"))
                .hasSize(10_000);
        assertNames("10000", http.post(table + "/lookup", "{'keys':[" + "'a',".repeat(10_000) + "'a']}"));
        String delete = "{'op':'delete','key':'a'}";
        assertNames("10000", http.post(table + "/edits", "{'edits':[" + (delete + ",").repeat(10_000) + delete + "]}"));
        assertNames("2048", http.put(table + "/rows/" + "k".repeat(2049), "{}"));
        assertNames("1048576", http.put(table + "/rows/a", "{'name':'" + "v".repeat(1 << 20) + "'}"));
        String columns =
                IntStream.range(0, 501).mapToObj(column -> "'c" + column + "'").collect(Collectors.joining(","));
        assertNames("500", http.put(table + "2", "{'key':'c0','columns':[" + columns + "]}"));
        byte[] spaces = " ".repeat((16 << 20) + 1).getBytes(UTF_8);
        assertNames("16 MiB", http.send("POST", table + "/edits", spaces));
        assertNames(
                "16 MiB",
                http.send(
                        "POST",
                        table + "/edits",
                        HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(spaces))));
    }

    @Test
    void endlessLineAndGzipBombAreRefused() throws IOException {
        byte[] megabyte = "x".repeat(1 << 20).getBytes(UTF_8);
        Http zipped = http.with("Content-Encoding", "gzip");
        for (Http.Reply reply : List.of(
                replace("", "sku,name,price\na,'" + "x".repeat(20 << 20)),
                zipped.send("POST", table + "/replace", gzip(megabyte, 200)),
                zipped.post(table + "/replace", PRICES),
                zipped.send("POST", table + "/edits", gzip(megabyte, 20)))) {
            assertThat(reply.status()).as(reply.text()).isIn(400, 413);
        }
        try (Wire wire = Wire.request(http, "POST " + table + "/replace", "Content-Length: " + (1L << 40))) {
            assertNames("100 GiB", wire.reply());
        }
    }

    @Test
    void overlongUrlIsRefusedThoughALargeBodyFollows() throws IOException {
        byte[] body = new byte[20 << 20];
        try (Wire wire = Wire.request(http, "POST /" + "a".repeat(17_000), "Content-Length: " + body.length)) {
            wire.send(body).reply().fails(413, "too_large");
            assertThat(wire.skipRest()).isZero();
        }
    }

    @Test
    void evenBrokenHttpGetsAnErrorInTheUsualShape() throws IOException {
        try (Wire longLine = Wire.request(http, "GET /" + "a".repeat(17_000));
                Wire badHeader = Wire.request(http, "GET /health", "Content-Length: many");
                Wire badEscape = Wire.request(http, "GET " + table + "/rows/100%")) {
            longLine.reply().fails(413, "too_large");
            badHeader.reply().fails(400, "invalid_request");
            badEscape.reply().fails(400, "invalid_request");
        }
        Http.Reply wrongMethod = http.put(table + "/export", "");
        wrongMethod.fails(405, "method_not_allowed");
        assertThat(wrongMethod.header("Allow")).isEqualTo("GET, HEAD");
    }

    @Test
    void offerToUpgradeIsDeclined() throws IOException {
        String[] offer = {"Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c", "HTTP2-Settings: AAMAAABk"};
        try (Wire wire = Wire.request(http, "GET " + table + "/rows/a", offer)) {
            wire.reply().ok();
        }
    }

    @Test
    void stalledClientsTimeOutAndHoldNobodyUp() throws IOException {
        try (Wire head = new Wire(http.node().getHost(), http.node().getPort()).send("GET /hea");
                Wire json = Wire.request(http, "PUT " + table + "/rows/a", "Content-Length: 99")
                        .send("{");
                Wire csv = Wire.request(http, "POST " + table + "/replace", "Content-Length: 99")
                        .send(PRICES)) {
            http.get(table + "/rows/a").ok();
            json.reply().fails(408, "request_timeout");
            csv.reply().fails(408, "request_timeout");
            assertThat(json.rest() + csv.rest() + head.rest()).isEmpty();
        }
    }

    private static void assertNames(String limit, Http.Reply reply) {
        assertThat(reply.fails(413, "too_large").required("message").asString()).contains(limit);
    }
}
