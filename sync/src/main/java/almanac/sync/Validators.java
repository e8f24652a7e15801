package almanac.sync;

import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Optional;

/** What a web server says of a file's identity. Each is empty if it says nothing. */
record Validators(String etag, String modified) {
    static final Validators NONE = new Validators("", "");

    /** So that a stamp fits into a source's tag. */
    private static final int MAX_CHARS = 300;

    static Validators of(HttpHeaders headers) {
        return new Validators(plain(headers, "ETag"), plain(headers, "Last-Modified"));
    }

    /** The opposite of {@link #text}. */
    static Validators parse(String text) {
        String[] both = text.split("\\|", 2);
        return both.length < 2 ? NONE : new Validators(both[1], both[0]);
    }

    String text() {
        return modified + "|" + etag;
    }

    /** A time can't tell that an older file was put back, if the server compares it as a time. So it is only sent without a tag. */
    void makeConditional(HttpRequest.Builder request) {
        if (!etag.isEmpty()) {
            request.header("If-None-Match", etag);
        } else if (!modified.isEmpty()) {
            request.header("If-Modified-Since", modified);
        }
    }

    /** How long ago the file was changed, by the server's own clock if it tells that. */
    static Optional<Duration> ageIn(HttpHeaders headers) {
        return headers.firstValue("Last-Modified")
                .flatMap(Validators::time)
                .map(changed -> Duration.between(changed, now(headers.firstValue("Date"))));
    }

    static Instant now(Optional<String> dateHeader) {
        return dateHeader.flatMap(Validators::time).orElseGet(Instant::now);
    }

    private static Optional<Instant> time(String text) {
        try {
            return Optional.of(DateTimeFormatter.RFC_1123_DATE_TIME.parse(text, Instant::from));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }

    private static String plain(HttpHeaders headers, String name) {
        return headers.firstValue(name)
                .filter(value -> value.matches("[ -~]{1," + MAX_CHARS + "}"))
                .orElse("");
    }
}
