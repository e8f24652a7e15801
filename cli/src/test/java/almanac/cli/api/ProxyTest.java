package almanac.cli.api;

import static java.net.http.HttpRequest.BodyPublishers.noBody;
import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.Almanac;
import almanac.client.ClientOptions;
import almanac.client.Table;
import almanac.client.WriteOptions;
import almanac.reference.KnownBug;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
        try (Nginx nginx = Nginx.before(http.node(), folder, shipped -> shipped);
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
        try (Nginx nginx = Nginx.before(http.node(), folder, shipped -> shipped)) {
            assertThat(overHttp10(nginx, table + "/export?version=1"))
                    .startsWith("HTTP/1.1 400")
                    .contains("invalid_request", "proxy_http_version");
            assertThat(overHttp10(nginx, table + "/rows/export")).contains("row_not_found");
        }
    }

    private String overHttp10(Nginx nginx, String path) throws IOException {
        try (Socket socket = nginx.trust()
                .getSocketFactory()
                .createSocket(nginx.url().getHost(), nginx.url().getPort())) {
            String request = "GET " + path + " HTTP/1.0\r\nAuthorization: Bearer " + http.token() + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void clientsKeysStayKeysBehindAProxyThatNormalisesPaths(@TempDir Path folder) throws Exception {
        try (Nginx nginx = Nginx.before(http.node(), folder, site -> site.replace("//almanac;", "//almanac/;"));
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
    @KnownBug("guards-known32")
    void deletionOfARowByItsPathDropsNoTableBehindAProxyThatNormalisesPaths(@TempDir Path folder) throws Exception {
        try (Nginx nginx = Nginx.before(http.node(), folder, site -> site.replace("//almanac;", "//almanac/;"));
                HttpClient client =
                        HttpClient.newBuilder().sslContext(nginx.trust()).build()) {
            new Http(nginx.url(), http.token(), Map.of()).send(client, "DELETE", table + CLIMBING, noBody());

            assertThat(http.get(tenant + "/tables/js").status()).isEqualTo(200);
        }
    }

    private void assertNothingElseChanged() {
        assertThat(rows()).isEqualTo(PRICES.lines().skip(1).toList());
        assertThat(http.get(tenant + "/tables/js").version()).isEqualTo(1);
    }
}
