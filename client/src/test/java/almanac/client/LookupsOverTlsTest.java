package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.client.FakeHttpNode.Answer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LookupsOverTlsTest {
    private static final TableName PRICES = TableName.parse("acme/prices");

    @Test
    void onlyANodeWithACertificateForItsNameIsAsked(@TempDir Path dir) throws Exception {
        SSLContext original = SSLContext.getDefault();
        SSLContext context = trustingItself(dir, "dns:localhost");
        SSLContext.setDefault(context);
        try (FakeCopy copy = new FakeCopy("a", context.getServerSocketFactory())) {
            assertThatThrownBy(() -> lookUp(copy, "127.0.0.1", Duration.ofSeconds(1)))
                    .isInstanceOf(UnavailableException.class);
            assertThat(copy.lookups).isEmpty();
            assertThat(lookUp(copy, "localhost", Duration.ofMinutes(1)).value(0, "key"))
                    .isEqualTo("k");
        } finally {
            SSLContext.setDefault(original);
        }
    }

    private static Rows lookUp(FakeCopy copy, String host, Duration deadline) {
        Answer placement = Answer.ok(
                "{'nodes': [{'id': 'a', 'url': 'https://%s:1', 'resp_port': %d}], 'tables': {'acme/prices': ['a']}}"
                        .formatted(host, copy.port()));
        try (FakeHttpNode http = new FakeHttpNode(request -> placement);
                Lookups lookups = Almanac.connect(http.url().toString(), "secret")
                        .openLookups(LookupOptions.DEFAULT.withDeadline(deadline))) {
            return lookups.get(PRICES, "k");
        }
    }

    private static SSLContext trustingItself(Path dir, String name) throws Exception {
        Path file = dir.resolve("node.p12");
        String password = "password";
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=node",
                        "-ext",
                        "san=" + name,
                        "-storepass",
                        password,
                        "-keystore",
                        file.toString())
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), password.toCharArray());
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, password.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }
}
