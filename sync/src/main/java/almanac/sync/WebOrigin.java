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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A file at a URL. Its stamp is its digest, a space, and its validators. A server that gives none is asked for all of it each time. */
final class WebOrigin implements Origin {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    /** Times, and the tags that servers make of them, count whole seconds. A younger file can change and keep both. */
    private static final Duration SETTLED = Duration.ofSeconds(2);

    private record Download(String name, Path file, String digest, Validators validators, boolean isYoung)
            implements Piece {
        @Override
        public Path fetch() {
            return file;
        }
    }

    private final Source source;
    private final HttpClient client;

    WebOrigin(Source source, HttpClient client) {
        this.source = source;
        this.client = client;
    }

    @Override
    public @Nullable Found look(@Nullable String stamp, Spool.Batch files) throws IOException, InterruptedException {
        String[] known = requireNonNullElse(stamp, "").split(" ", 2);
        Validators knownValidators = known.length < 2 ? Validators.NONE : Validators.parse(known[1]);
        Download first = downloadUnless(knownValidators, files);
        if (first == null) {
            return null;
        }
        boolean tellsByContent =
                first.isYoung || first.validators.equals(Validators.NONE) || knownValidators.equals(Validators.NONE);
        if (tellsByContent && first.digest.equals(known[0])) {
            return null;
        }
        Validators trusted = confirm(first, files);
        return new Found(first.digest + " " + trusted.text(), List.of(first), () -> {});
    }

    /** Throws if the file has changed since that download began. Returns the validators by which its next change will show. */
    private Validators confirm(Download first, Spool.Batch files) throws IOException, InterruptedException {
        if (first.validators.equals(Validators.NONE)) {
            return Validators.NONE;
        }
        if (first.isYoung) {
            Thread.sleep(SETTLED);
        }
        Download second = downloadUnless(first.isYoung ? Validators.NONE : first.validators, files);
        if (second == null) {
            return first.validators;
        }
        if (!second.digest.equals(first.digest)) {
            throw Unsettled.changing();
        }
        // Validators that change by themselves tell nothing.
        return second.isYoung || !second.validators.equals(first.validators) ? Validators.NONE : second.validators;
    }

    private @Nullable Download downloadUnless(Validators known, Spool.Batch files)
            throws IOException, InterruptedException {
        HttpResponse<InputStream> reply = client.send(request(known), HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = reply.body()) {
            HttpHeaders headers = reply.headers();
            Validators found = Validators.of(headers);
            boolean isAsked = !known.equals(Validators.NONE);
            if (isAsked && reply.statusCode() == 304) {
                boolean isAnotherTime = known.etag().isEmpty()
                        && !found.modified().isEmpty()
                        && !found.modified().equals(known.modified());
                return isAnotherTime ? downloadUnless(Validators.NONE, files) : null;
            }
            if (reply.statusCode() != 200) {
                throw new IOException("the source answered with HTTP " + reply.statusCode());
            }
            if (isAsked && found.equals(known)) {
                return null;
            }
            if (headers.firstValue("Content-Length").isEmpty()
                    && headers.firstValue("Transfer-Encoding").isEmpty()) {
                throw new IOException(
                        "the source's server sends neither a length nor chunks, so a cut file would look whole");
            }
            Optional<Duration> age = Validators.ageIn(headers);
            Duration quiet = source.quiet();
            if (quiet != null && age.filter(since -> since.compareTo(quiet) < 0).isPresent()) {
                throw new Unsettled("the source has not been still for its quiet_seconds");
            }
            Path file = files.create();
            save(body, file);
            boolean isYoung =
                    age.filter(since -> since.abs().compareTo(SETTLED) < 0).isPresent();
            return new Download(requireNonNullElse(reply.uri().getPath(), ""), file, Digests.of(file), found, isYoung);
        }
    }

    private HttpRequest request(Validators known) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(source.withoutUser()).timeout(PATIENCE).header("Cache-Control", "no-cache");
        String user = URI.create(source.from()).getUserInfo();
        if (user != null) {
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(user.getBytes(UTF_8)));
        }
        source.headers().forEach(request::setHeader);
        known.makeConditional(request);
        return request.build();
    }

    /** The client's own timeout ends with the headers. */
    private static void save(InputStream body, Path file) throws IOException, InterruptedException {
        FutureTask<Long> copy = new FutureTask<>(() -> {
            try (OutputStream out = Files.newOutputStream(file)) {
                return body.transferTo(out);
            }
        });
        Thread.startVirtualThread(copy);
        for (long before = -1; before < Files.size(file); ) {
            before = Files.size(file);
            try {
                copy.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
                return;
            } catch (ExecutionException failure) {
                throw new IOException(
                        "the source's file could not be read and kept whole (" + failure.getMessage() + ")", failure);
            } catch (TimeoutException _) {
                // It goes on for as long as bytes arrive.
            }
        }
        copy.cancel(true);
        throw new IOException("the source sent nothing for " + PATIENCE.toSeconds() + " s");
    }
}
