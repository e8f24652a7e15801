package almanac.cli.api;

import static java.net.http.HttpRequest.BodyPublishers.noBody;
import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.Almanac;
import almanac.client.ClientOptions;
import almanac.client.Table;
import almanac.client.WriteOptions;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProxyTest extends ApiContract {
    private static final String CLIMBING = "/rows/..%2F..%2Fjs";

    @BeforeEach
    void makeTables() {
        replace("", PRICES).ok();
        http.post(tenant + "/tables/js/replace", PRICES).ok();
    }

    @Test
    void shippedConfigurationPassesAnyKeyAndLargeFiles(@TempDir Path folder) throws Exception {
        try (Proxy nginx = Proxy.nginx(http.node(), folder, shipped -> shipped);
                HttpClient client =
                        HttpClient.newBuilder().sslContext(nginx.trust()).build()) {
            Http proxied = new Http(nginx.url(), http.token(), Map.of());
            for (String row : List.of(CLIMBING, "/rows/%2E%2E", "/rows/x%2F..%2Fa", "/rows/" + "%C3%A9".repeat(1024))) {
                proxied.send(client, "PUT", table + row, ofString("{\"name\":\"odd\"}"))
                        .ok();
                assertHas(
                        http.get(table + row + "?min_version=" + http.get(table).version())
                                .ok()
                                .get("row"),
                        "{'name':'odd'}");
                proxied.send(client, "DELETE", table + row, noBody()).ok();
            }
            assertNothingElseChanged();

            String large = manyRows(20_000);
            proxied.send(client, "POST", tenant + "/tables/large/replace", ofString(large))
                    .ok();
            assertThat(proxied.send(client, "GET", tenant + "/tables/large/export", noBody())
                            .text())
                    .hasSameSizeAs(large);
        }
    }

    @Test
    void shippedConfigurationRefusesAnExportOverHttp10(@TempDir Path folder) throws Exception {
        try (Proxy nginx = Proxy.nginx(http.node(), folder, shipped -> shipped)) {
            assertThat(overHttp10(nginx, table + "/export?version=1"))
                    .startsWith("HTTP/1.1 400")
                    .contains("invalid_request", "proxy_http_version");
            assertThat(overHttp10(nginx, table + "/uploads/0123456789abcdef/export"))
                    .contains("proxy_http_version");
            assertThat(overHttp10(nginx, table + "/rows/export")).contains("row_not_found");
        }
    }

    @Test
    void documentedBalancerOffersNoHttp2(@TempDir Path folder) throws Exception {
        try (Proxy haproxy = Proxy.haproxy(http.node(), folder, documented -> documented)) {
            HttpResponse<String> export = preferringHttp2(haproxy, table + "/export");

            assertThat(export.version()).isEqualTo(HttpClient.Version.HTTP_1_1);
            assertThat(export.body()).hasSameSizeAs(PRICES);
        }
    }

    @Test
    void documentedBalancerRefusesOnlyAnExportOverHttp2(@TempDir Path folder) throws Exception {
        try (Proxy haproxy = Proxy.haproxy(http.node(), folder, site -> site.replace(" alpn http/1.1", ""))) {
            HttpResponse<String> export = preferringHttp2(haproxy, table + "/export?version=1");

            assertThat(export.statusCode()).isEqualTo(400);
            assertThat(export.body()).contains("invalid_request", "HTTP/1.1");
            assertThat(preferringHttp2(haproxy, table + "/uploads/0123456789abcdef/export")
                            .body())
                    .contains("HTTP/1.1");
            assertThat(preferringHttp2(haproxy, table + "/rows/export").body()).contains("row_not_found");
        }
    }

    private HttpResponse<String> preferringHttp2(Proxy proxy, String path) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(proxy.url().resolve(path))
                .header("Authorization", "Bearer " + http.token())
                .build();
        try (HttpClient client =
                HttpClient.newBuilder().sslContext(proxy.trust()).build()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    @Test
    void goAheadComesOnceTheBaseIsRecorded(@TempDir Path folder) throws Exception {
        try (Proxy nginx = Proxy.nginx(http.node(), folder, shipped -> shipped)) {
            for (String verb : List.of("/replace", "/merge")) {
                long base = http.get(table).version();
                byte[] file = PRICES.getBytes(UTF_8);
                try (Socket socket = connect(nginx)) {
                    assertThat(announce(socket, table + verb + "?overwrite_edits=true", "", file))
                            .startsWith("HTTP/1.1 100");
                    http.put(table + "/rows/a", "{\"name\":\"mine\"}").ok();

                    assertThat(finish(socket, file)).contains("\"base\":" + base + ",", "\"rebased_edits\":1");
                }
            }
        }
    }

    @Test
    void fileIsNotPassedOnIfItsBaseCouldNotBeRecorded(@TempDir Path folder) throws Exception {
        Queue<String> queries = new ConcurrentLinkedQueue<>();
        HttpServer busy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            queries.add(String.valueOf(exchange.getRequestURI().getQuery()));
            exchange.sendResponseHeaders(429, -1);
            exchange.close();
        });
        busy.start();
        URI node = URI.create("http://127.0.0.1:" + busy.getAddress().getPort());
        try (Proxy nginx = Proxy.nginx(node, folder, shipped -> shipped);
                Socket socket = connect(nginx)) {
            byte[] file = PRICES.getBytes(UTF_8);

            assertThat(announce(socket, table + "/replace", "", file) + finish(socket, file))
                    .contains("HTTP/1.1 429", "too_many_requests");
            assertThat(queries).singleElement().asString().startsWith("same_as=");
        } finally {
            busy.stop(0);
        }
    }

    @Test
    void uploadThatWaitsForTheGoAheadGetsTheNodesOwnAnswer(@TempDir Path folder) throws Exception {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (GZIPOutputStream zip = new GZIPOutputStream(zipped)) {
            zip.write(PRICES.getBytes(UTF_8));
        }
        byte[] file = zipped.toByteArray();
        String headers = "Content-Encoding: gzip\r\nContent-Type: text/csv; charset=windows-1252\r\nContent-MD5: "
                + Base64.getEncoder()
                        .encodeToString(MessageDigest.getInstance("MD5").digest(file)) + "\r\n";
        try (Proxy nginx = Proxy.nginx(http.node(), folder, shipped -> shipped)) {
            for (List<String> step : List.of(
                    List.of(table + "/replace", "once", "\"version\":2,"),
                    List.of(table + "/replace", "once", "\"version\":2,"),
                    List.of(table + "/replace?base=1", "old", "\"conflict\""),
                    List.of(table + "/replace?base=9", "high", "\"invalid_base\""),
                    List.of(table + "/replace?no_such=1", "odd", "\"unknown_option\""),
                    List.of(tenant + "/tables/none/replace?create=false", "none", "\"table_not_found\""))) {
                try (Socket socket = connect(nginx)) {
                    announce(socket, step.get(0), headers + "Idempotency-Key: " + step.get(1) + "\r\n", file);

                    assertThat(finish(socket, file)).contains(step.get(2));
                }
            }
        }
    }

    @Test
    void refusalAfterTheGoAheadIsOfOneFile(@TempDir Path folder) throws Exception {
        try (Proxy nginx = Proxy.nginx(http.node(), folder, shipped -> shipped)) {
            for (String text : List.of(PRICES, manyRows(3), PRICES)) {
                byte[] file = text.getBytes(UTF_8);
                try (Socket socket = connect(nginx)) {
                    announce(socket, table + "/replace?base=0", "Idempotency-Key: old\r\n", file);

                    assertThat(finish(socket, file))
                            .contains(text.equals(PRICES) ? "\"conflict\"" : "\"idempotency_key_reused\"");
                }
            }
        }
    }

    /** Returns the head of the first reply. */
    private String announce(Socket socket, String path, String headers, byte[] file) throws IOException {
        String request = "POST " + path + " HTTP/1.1\r\nHost: almanac\r\nAuthorization: Bearer " + http.token()
                + "\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: " + file.length + "\r\n" + headers;
        socket.getOutputStream().write((request + "\r\n").getBytes(UTF_8));
        String head = "";
        while (!head.endsWith("\r\n\r\n")) {
            head += (char) socket.getInputStream().readNBytes(1)[0];
        }
        return head;
    }

    private static String finish(Socket socket, byte[] file) throws IOException {
        socket.getOutputStream().write(file);
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private static Socket connect(Proxy nginx) throws IOException {
        return nginx.trust()
                .getSocketFactory()
                .createSocket(nginx.url().getHost(), nginx.url().getPort());
    }

    private String overHttp10(Proxy nginx, String path) throws IOException {
        try (Socket socket = connect(nginx)) {
            String request = "GET " + path + " HTTP/1.0\r\nAuthorization: Bearer " + http.token() + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void clientsKeysStayKeysBehindAProxyThatNormalisesPaths(@TempDir Path folder) throws Exception {
        try (Proxy nginx = Proxy.nginx(http.node(), folder, site -> site.replace("//almanac;", "//almanac/;"));
                HttpClient client =
                        HttpClient.newBuilder().sslContext(nginx.trust()).build()) {
            Http proxied = new Http(nginx.url(), http.token(), Map.of());
            assertThat(proxied.send(client, "GET", table + CLIMBING, noBody())
                            .ok()
                            .has("columns"))
                    .as("this proxy does make a table of a row's path")
                    .isTrue();

            Table prices = Almanac.connect(
                            List.of(nginx.url()), http.token(), ClientOptions.DEFAULT.withTls(nginx.trust()))
                    .table(tenantName, "prices");
            for (String key : List.of("../../js", "..", ".", "x/../a", "/a", "a/", "%61", "a?b#c", "a;b", "a+ \\")) {
                prices.put(key, Map.of("name", "odd"));
                String etag = prices.get(key).etag().orElseThrow();
                prices.patch(key, Map.of("price", "1"), WriteOptions.DEFAULT.ifMatch(etag));
                assertThat(prices.get(key).row()).contains(Map.of("sku", key, "name", "odd", "price", "1"));
                prices.delete(key);
            }
            assertNothingElseChanged();
        }
    }

    @Test
    void deletionOfARowByItsPathDropsNoTableBehindAProxyThatNormalisesPaths(@TempDir Path folder) throws Exception {
        try (Proxy nginx = Proxy.nginx(http.node(), folder, site -> site.replace("//almanac;", "//almanac/;"));
                HttpClient client =
                        HttpClient.newBuilder().sslContext(nginx.trust()).build()) {
            new Http(nginx.url(), http.token(), Map.of())
                    .send(client, "DELETE", table + CLIMBING, noBody())
                    .fails(428, "confirmation_required");

            assertThat(http.get(tenant + "/tables/js").status()).isEqualTo(200);
        }
    }

    private void assertNothingElseChanged() {
        assertThat(rows()).isEqualTo(PRICES.lines().skip(1).toList());
        assertThat(http.get(tenant + "/tables/js").version()).isEqualTo(1);
    }
}
