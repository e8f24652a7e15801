package almanac.server.http;

import almanac.engine.core.ErrorCode;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the route of a request by its raw path, which is never normalised: {@code ..} is a key like any other. */
final class Routes {
    /** A route, with its label in metrics and its path in segments. */
    record Entry(Route route, String name, List<String> segments, boolean isAudited) {}

    private final List<List<Entry>> bySegmentCount = new ArrayList<>();

    /** Routes are tried in order, so the busiest should come first. */
    Routes(List<Route> routes) {
        for (Route route : routes) {
            List<String> segments = split(route.path());
            while (bySegmentCount.size() <= segments.size()) {
                bySegmentCount.add(new ArrayList<>());
            }
            bySegmentCount.get(segments.size()).add(new Entry(route, nameOf(route), segments, AuditLog.covers(route)));
        }
    }

    /** As the metrics label it. */
    static String nameOf(Route route) {
        return route.method() + " " + route.path().replace(Route.TABLE, "T");
    }

    /** Empty unless the path starts with a slash. */
    static List<String> split(String path) {
        List<String> segments = new ArrayList<>(8);
        for (int slash = path.startsWith("/") ? 0 : -1; slash >= 0; ) {
            int next = path.indexOf('/', slash + 1);
            segments.add(path.substring(slash + 1, next < 0 ? path.length() : next));
            slash = next;
        }
        return segments;
    }

    @Nullable
    Entry find(HttpMethod method, List<String> segments) {
        for (Entry entry : candidates(segments)) {
            Route route = entry.route();
            boolean headOfOpenPage = route.guard() == Route.Guard.NONE && method.equals(HttpMethod.HEAD);
            if ((route.method().equals(method) || headOfOpenPage) && matches(entry, segments)) {
                return entry;
            }
        }
        return null;
    }

    /** The reply to a request that has no route. */
    Reply refusal(List<String> segments) {
        String allowed = candidates(segments).stream()
                .filter(entry -> matches(entry, segments))
                .map(entry -> entry.route().method().name())
                .collect(Collectors.joining(", "));
        if (allowed.isEmpty()) {
            String cure = "Nothing is at this path. See /openapi.json, and write a slash in a key as %2F.";
            return Reply.error(ErrorCode.NOT_FOUND.because(cure).problem());
        }
        return Reply.error(ErrorCode.METHOD_NOT_ALLOWED
                        .because("This path takes only " + allowed + ".")
                        .problem())
                .with("Allow", allowed);
    }

    private List<Entry> candidates(List<String> segments) {
        return segments.size() < bySegmentCount.size() ? bySegmentCount.get(segments.size()) : List.of();
    }

    private static boolean matches(Entry entry, List<String> segments) {
        for (int index = segments.size() - 1; index >= 0; index--) {
            String wanted = entry.segments().get(index);
            if (!wanted.startsWith("{") && !wanted.equals(segments.get(index))) {
                return false;
            }
        }
        return true;
    }
}
