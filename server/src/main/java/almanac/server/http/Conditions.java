package almanac.server.http;

import almanac.engine.core.ErrorCode;
import almanac.readers.options.Fields;
import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the headers that guard a write. */
final class Conditions {
    static final String CONFIRM = "Almanac-Confirm";
    static final String IF_COLUMNS = "if_columns";
    static final String DIGEST_IN_TRAILER = "A digest in a trailer can't be checked. Send it as a header.";

    private static final List<CharSequence> RANGES = names("content-range", "range", "if-range");
    private static final List<CharSequence> OF_ROWS = names("if-match", "if-none-match");
    private static final List<CharSequence> ONLY_OF_ROWS = names("if-none-match");
    private static final List<CharSequence> OTHERS = names("if-unmodified-since", "if-modified-since", "if");
    private static final CharSequence TRAILER = HttpHeaders.createOptimized("trailer");

    private Conditions() {}

    /**
     * A client or proxy that resolves {@code ../} in a row's key turns that row's path into a table's or a tenant's. It adds no
     * header, so only a request that was meant to destroy one has this.
     */
    static void requireConfirmation(Route route, Exchange exchange) {
        boolean isOfTable = route.path().equals(Route.TABLE);
        if (route.method().equals(HttpMethod.DELETE)
                && (isOfTable || route.path().equals(Route.TENANT))) {
            String name = exchange.path(isOfTable ? "{table}" : "{tenant}");
            if (!exchange.request.headers().getAll(CONFIRM).equals(List.of(name))) {
                throw ErrorCode.CONFIRMATION_REQUIRED.because((isOfTable ? "To drop a table" : "To delete a tenant")
                        + ", send its bare name in the header " + CONFIRM
                        + ". To delete a row, use T/row?key=KEY, since a path may be rewritten on its way.");
            }
        }
    }

    /** A range or condition that was ignored would be a guard that is off. */
    static void refuseUnsupported(Route route, MultiMap headers) {
        if (route.isRead()) {
            return;
        }
        refuse(headers, RANGES, "A body is always whole. To send a file in pieces, upload it in parts.");
        if (headers.contains(TRAILER)
                && String.join(",", headers.getAll(TRAILER)).matches("(?i).*(digest|md5).*")) {
            throw ErrorCode.UNKNOWN_OPTION.because(DIGEST_IN_TRAILER);
        }
        String cure = "An edit of one row takes If-Match and If-None-Match, and a change of settings If-Match."
                + " For an upload, declare a base.";
        refuse(headers, OTHERS, cure);
        if (!route.path().equals(EditRoutes.ROW) && !route.path().equals(EditRoutes.ROW_BY_OPTION)) {
            boolean isOfSettings =
                    route.path().equals(Route.TABLE) && route.method().equals(HttpMethod.PATCH);
            refuse(headers, isOfSettings ? ONLY_OF_ROWS : OF_ROWS, cure);
        }
    }

    /** The tags of If-Match, each in quotes unless it is {@code *}. Null without that header. */
    static @Nullable List<String> ifMatch(MultiMap headers) {
        return headers.contains(HttpHeaders.IF_MATCH) ? tags(headers.getAll(HttpHeaders.IF_MATCH)) : null;
    }

    /** The same for the field {@code if_match}. */
    static @Nullable List<String> ifMatch(Fields edit) {
        String given = edit.text("if_match");
        return given == null ? null : tags(List.of(given));
    }

    static List<String> ifNoneMatch(MultiMap headers) {
        return tags(headers.getAll(HttpHeaders.IF_NONE_MATCH));
    }

    private static List<String> tags(List<String> values) {
        return values.stream()
                .flatMap(value -> Stream.of(value.split(",", -1)))
                .map(Conditions::tag)
                .toList();
    }

    /** Shells strip the quotes, and proxies that compress mark an ETag as weak. It names the same content all the same. */
    private static String tag(String given) {
        String bare = given.strip().replace("W/", "").replace("\"", "");
        return bare.equals("*") ? bare : '"' + bare + '"';
    }

    private static void refuse(MultiMap headers, List<CharSequence> names, String cure) {
        for (CharSequence name : names) {
            if (headers.contains(name)) {
                throw ErrorCode.UNKNOWN_OPTION.because("This write doesn't support the header " + name + ". " + cure);
            }
        }
    }

    private static List<CharSequence> names(String... names) {
        return Stream.of(names).map(HttpHeaders::createOptimized).toList();
    }
}
