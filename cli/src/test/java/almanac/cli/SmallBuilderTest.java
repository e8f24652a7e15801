package almanac.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.cli.terminal.Exit;
import almanac.reference.KnownBug;
import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The command line against a stand-in for a builder that can't hold the file. */
class SmallBuilderTest {
    @Test
    @KnownBug("try12-2")
    void fileWhoseOnlyAttemptWasTooLargeIsRefused(@TempDir Path home) throws Exception {
        byte[] error = "{\"error\":{\"code\":\"node_too_small\",\"message\":\"Split it.\"}}".getBytes(UTF_8);
        HttpServer builder = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        builder.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(507, error.length);
                exchange.getResponseBody().write(error);
            }
        });
        builder.start();
        try {
            Installation cli = Installation.in(home);
            cli.write("token", "any");
            cli.write("prices.csv", "sku,price\na,1\n");
            cli.run("upload acme/prices prices.csv --token-file token --url http://127.0.0.1:"
                            + builder.getAddress().getPort())
                    .expect(Exit.REFUSED);
        } finally {
            builder.stop(0);
        }
    }
}
