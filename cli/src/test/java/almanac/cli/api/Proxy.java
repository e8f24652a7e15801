package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import almanac.cli.cluster.FreePorts;
import almanac.client.Authorities;
import almanac.engine.core.Role;
import almanac.server.config.ClusterFiles;
import almanac.server.config.TlsFiles;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;

/** A real nginx or HAProxy on loopback, under the configuration that ships. Outside CI a test is skipped if there is none. */
record Proxy(Process process, URI url, SSLContext trust) implements AutoCloseable {
    private static final String MAIN = """
            daemon off;
            master_process off;
            pid nginx.pid;
            events {}
            http {
                access_log off;
                client_body_temp_path temp;
                proxy_temp_path temp;
                fastcgi_temp_path temp;
                uwsgi_temp_path temp;
                scgi_temp_path temp;
                include almanac.conf;
            }
            """;

    static Proxy nginx(URI node, Path folder, UnaryOperator<String> change) throws IOException, InterruptedException {
        int port = FreePorts.find();
        TlsFiles tls = certify(folder, port);
        String shipped = Files.readString(Path.of("../deploy/nginx.conf"));
        assertThat(shipped).contains("server 127.0.0.1:7410;", "listen 443 ");
        String site = shipped.replace("127.0.0.1:7410", node.getAuthority())
                .replace("listen 443", "listen 127.0.0.1:" + port)
                .replace("/etc/nginx/almanac.pem", tls.certificate().toString())
                .replace("/etc/nginx/almanac.key", tls.key().toString());
        return startNginx(folder, port, tls, change.apply(site));
    }

    /** A plain web server, for which {@code directives} fill the server's block. It speaks http at its URL's port. */
    static Proxy webServer(Path folder, String directives) throws IOException, InterruptedException {
        int port = FreePorts.find();
        return startNginx(
                folder, port, certify(folder, port), "server { listen 127.0.0.1:" + port + "; " + directives + " }");
    }

    private static Proxy startNginx(Path folder, int port, TlsFiles tls, String site)
            throws IOException, InterruptedException {
        Files.writeString(folder.resolve("almanac.conf"), site);
        Path main = Files.writeString(folder.resolve("nginx.conf"), MAIN);
        return start(folder, port, tls, "/usr/sbin/nginx", "-p", folder + "/", "-c", main.toString(), "-e", "stderr");
    }

    /** Its TLS offers HTTP/2 unless the configuration says otherwise, as that of newer releases does. */
    static Proxy haproxy(URI node, Path folder, UnaryOperator<String> change) throws IOException, InterruptedException {
        int port = FreePorts.find();
        TlsFiles tls = certify(folder, port);
        Path pem = Files.writeString(
                folder.resolve("haproxy.pem"), Files.readString(tls.certificate()) + Files.readString(tls.key()));
        String documented = Files.readString(Path.of("../docs/run/proxies.md"))
                .replaceFirst("(?s).*?```\n(listen almanac.*?)```.*", "$1");
        assertThat(documented).startsWith("listen almanac").contains("bind :7400");
        String site = change.apply(documented)
                .replace("bind :7400", "bind 127.0.0.1:" + port + " ssl crt " + pem + " alpn h2,http/1.1")
                .replaceAll("edge\\d:7400", node.getAuthority());
        Path main = Files.writeString(folder.resolve("haproxy.cfg"), site);
        return start(folder, port, tls, "/usr/sbin/haproxy", "-db", "-n", "100", "-f", main.toString());
    }

    private static TlsFiles certify(Path folder, int port) throws IOException {
        List<ClusterFiles.Member> host = List.of(new ClusterFiles.Member("127.0.0.1", List.of(Role.values())));
        return TlsFiles.of(ClusterFiles.create(folder, host, port, Map.of("tls", "true")), "127.0.0.1");
    }

    private static Proxy start(Path folder, int port, TlsFiles tls, String... command)
            throws IOException, InterruptedException {
        assumeTrue(System.getenv("CI") != null || Files.isExecutable(Path.of(command[0])));
        Path log = folder.resolve("log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        while (true) {
            assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
            try (Socket _ = new Socket("127.0.0.1", port)) {
                return new Proxy(process, URI.create("https://127.0.0.1:" + port), Authorities.in(tls.authorities()));
            } catch (ConnectException notYet) {
                Thread.sleep(20);
            }
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
