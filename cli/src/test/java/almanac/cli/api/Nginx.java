package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import almanac.cli.cluster.ClusterFiles;
import almanac.cli.cluster.Ports;
import almanac.client.Authorities;
import almanac.engine.Role;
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

/** A real nginx on loopback, under the configuration that ships. Outside CI a test is skipped if there is none. */
record Nginx(Process process, URI url, SSLContext trust) implements AutoCloseable {
    private static final Path PROGRAM = Path.of("/usr/sbin/nginx");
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

    static Nginx before(URI node, Path folder, UnaryOperator<String> change) throws IOException, InterruptedException {
        assumeTrue(System.getenv("CI") != null || Files.isExecutable(PROGRAM));
        int port = Ports.findFree();
        List<ClusterFiles.Member> host = List.of(new ClusterFiles.Member("127.0.0.1", List.of(Role.values())));
        TlsFiles tls = TlsFiles.of(ClusterFiles.create(folder, host, port, Map.of("tls", "true")), "127.0.0.1");
        String shipped = Files.readString(Path.of("../deploy/nginx.conf"));
        assertThat(shipped).contains("server 127.0.0.1:7410;", "listen 443 ");
        String site = shipped.replace("127.0.0.1:7410", node.getAuthority())
                .replace("listen 443", "listen 127.0.0.1:" + port)
                .replace("/etc/nginx/almanac.pem", tls.certificate().toString())
                .replace("/etc/nginx/almanac.key", tls.key().toString());
        Files.writeString(folder.resolve("almanac.conf"), change.apply(site));
        Path main = Files.writeString(folder.resolve("nginx.conf"), MAIN);
        Path log = folder.resolve("log");
        Process process = new ProcessBuilder(
                        PROGRAM.toString(), "-p", folder + "/", "-c", main.toString(), "-e", "stderr")
                .redirectError(log.toFile())
                .start();
        while (true) {
            assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
            try (Socket _ = new Socket("127.0.0.1", port)) {
                return new Nginx(process, URI.create("https://127.0.0.1:" + port), Authorities.in(tls.authorities()));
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
