package almanac.server.http;

import almanac.engine.core.ErrorCode;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.webjars.WebJarVersionLocator;

/** The web page and the OpenAPI file, from the class path. They need no token, and hold nobody's data. */
final class StaticFiles {
    private static final Pattern PLAIN_NAME = Pattern.compile("\\w[\\w.-]*");
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
            + "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "json", Reply.JSON_TYPE);

    /** The page's libraries, by the names under which it imports them. */
    private static final Map<String, String> LIBRARIES =
            Map.of("/web/preact.js", "/" + new WebJarVersionLocator().fullPath("preact", "dist/preact.module.js"));

    /** One copy of each file, however many replies wait to be read. Only those that exist get in. */
    private final Map<String, Reply> files = new ConcurrentHashMap<>();

    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.GET, "/", Route.Guard.NONE, exchange -> serve(exchange, "/web/", "index.html")),
                Route.of(
                        HttpMethod.GET,
                        "/web/{file}",
                        Route.Guard.NONE,
                        exchange -> serve(exchange, "/web/", exchange.path("{file}"))),
                Route.of(
                        HttpMethod.GET,
                        "/openapi.json",
                        Route.Guard.NONE,
                        exchange -> serve(exchange, "/", "openapi.json")));
    }

    private CompletableFuture<Reply> serve(Exchange exchange, String folder, String name) {
        return CompletableFuture.supplyAsync(
                () -> files.computeIfAbsent(folder + name, _ -> read(folder, name)), exchange.capacity.workers());
    }

    private static Reply read(String folder, String name) {
        String type = PLAIN_NAME.matcher(name).matches() ? TYPES.get(name.substring(name.lastIndexOf('.') + 1)) : null;
        String path = LIBRARIES.getOrDefault(folder + name, folder + name);
        try (InputStream file = type == null ? null : StaticFiles.class.getResourceAsStream(path)) {
            if (type == null || file == null) {
                throw ErrorCode.NOT_FOUND.because("The web page has no such file. Start at /.");
            }
            return Reply.of(200, type, file.readAllBytes())
                    .with("Content-Security-Policy", POLICY)
                    .with("Referrer-Policy", "no-referrer");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
