package almanac.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Asks for a source's URL. It follows redirects itself, since Java's client would take secret headers to any host. */
record WebFile(Source source, HttpClient client) {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int MAX_REDIRECTS = 5;
    private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);

    /** The parameters of S3's, Google's, Azure's and CloudFront's signed URLs. Another's only cost a reading. */
    private static final Pattern SIGNING =
            Pattern.compile("(?i)(x-(amz|goog)-[^=]*|sig|signature|expires|policy|awsaccesskeyid|jwt|s[et]|sk[et])=.*");

    /**
     * @param isKnown whether the file still has the validators that were given. Its bytes are then not to be read
     * @param age by the server's own clock
     */
    record Reply(URI address, boolean isKnown, Validators validators, Optional<Duration> age, InputStream body)
            implements AutoCloseable {
        /** Returns the digest of the bytes. The client's own timeout ends with the headers. */
        String copyTo(OutputStream out) throws IOException, InterruptedException {
            AtomicLong copied = new AtomicLong();
            FutureTask<String> copy = new FutureTask<>(() -> Digests.copy(body, out, copied::set));
            Thread.startVirtualThread(copy);
            try {
                for (long before = -1; before < copied.get(); ) {
                    before = copied.get();
                    try {
                        return copy.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
                    } catch (TimeoutException _) {
                        // It goes on for as long as bytes arrive.
                    }
                }
                throw new IOException("the source sent nothing for " + PATIENCE.toSeconds() + " s");
            } catch (ExecutionException failure) {
                throw new IOException(
                        "the source's file could not be read and kept whole (" + failure.getMessage() + ")", failure);
            } finally {
                copy.cancel(true);
            }
        }

        @Override
        public void close() throws IOException {
            body.close();
        }
    }

    Reply open(Validators known) throws IOException, InterruptedException {
        URI address = source.withoutUser();
        for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
            String place = redirects == 0 ? "" : placeOf(address);
            Validators asked = known.place().equals(place) ? known : Validators.NONE;
            HttpResponse<InputStream> response =
                    client.send(request(address, asked), HttpResponse.BodyHandlers.ofInputStream());
            HttpHeaders headers = response.headers();
            int status = response.statusCode();
            Validators found = Validators.of(place, headers);
            boolean isKnown = status == 304
                    ? !asked.etag().isEmpty()
                    : status == 200 && !found.equals(Validators.NONE) && found.equals(asked);
            if (isKnown || (status == 200 && tellsItsEnd(headers))) {
                return new Reply(address, isKnown, found, Validators.ageIn(headers), response.body());
            }
            response.body().close();
            address = redirected(address, status, headers);
        }
        throw new IOException("the source redirects more than " + MAX_REDIRECTS + " times");
    }

    /** A query may choose the file, but what signs it differs at each request. */
    private static String placeOf(URI address) {
        return Digests.of(originOf(address)
                + address.getRawPath()
                + Stream.of(requireNonNullElse(address.getRawQuery(), "").split("&", -1))
                        .filter(SIGNING.asMatchPredicate().negate())
                        .collect(Collectors.joining("&")));
    }

    private static boolean tellsItsEnd(HttpHeaders headers) {
        return headers.firstValue("Content-Length").isPresent()
                || headers.firstValue("Transfer-Encoding").isPresent();
    }

    /** Throws unless the reply is a redirect that may be followed. */
    private static URI redirected(URI from, int status, HttpHeaders headers) throws IOException {
        if (status == 200) {
            throw new IOException(
                    "the source's server sends neither a length nor chunks, so a cut file would look whole");
        }
        Optional<String> location = headers.firstValue("Location");
        if (!REDIRECTS.contains(status) || location.isEmpty()) {
            throw new IOException("the source answered with HTTP " + status);
        }
        try {
            // URI.resolve would drop the file's name before a bare query.
            URI to = from.resolve((location.get().startsWith("?") ? from.getRawPath() : "") + location.get());
            boolean isAsSafe =
                    "https".equalsIgnoreCase(to.getScheme()) || from.getScheme().equalsIgnoreCase(to.getScheme());
            if (isAsSafe && to.getHost() != null) {
                return to;
            }
        } catch (IllegalArgumentException _) {
            // Its message would quote the address, which may be signed.
        }
        throw new IOException("the source redirects to an address that is invalid, or from https to http");
    }

    private HttpRequest request(URI address, Validators known) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(address)
                .timeout(PATIENCE)
                .header("Cache-Control", "no-cache")
                .header("Accept-Encoding", "identity");
        if (originOf(address).equals(originOf(source.withoutUser()))) {
            addSecrets(request);
        }
        known.makeConditional(request);
        return request.build();
    }

    private void addSecrets(HttpRequest.Builder request) throws IOException {
        String user = URI.create(source.from()).getUserInfo();
        if (user != null) {
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(user.getBytes(UTF_8)));
        }
        try {
            source.headers().forEach(request::setHeader);
        } catch (IllegalArgumentException _) {
            // Its message would quote the value.
            throw new IOException(
                    "one of the source's headers can't be sent: it has a line break or the like, or is one such as Host");
        }
    }

    private static String originOf(URI address) {
        String scheme = address.getScheme().toLowerCase(Locale.ROOT);
        int port = address.getPort() >= 0 ? address.getPort() : scheme.equals("https") ? 443 : 80;
        return scheme + "://" + requireNonNullElse(address.getHost(), "").toLowerCase(Locale.ROOT) + ":" + port;
    }
}
