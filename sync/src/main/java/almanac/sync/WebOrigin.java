package almanac.sync;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.client5.http.classic.HttpClient;
import org.jspecify.annotations.Nullable;

/**
 * A file at a URL. Its hint is its {@link Validators}, and the time at which its bytes were last read under them. A server that gives
 * none is asked for all of it each time, and any other once that reading is too old. New bytes are read twice, before and after the watch.
 */
final class WebOrigin implements Origin {
    /** Times, and the tags that servers make of them, count whole seconds. A younger file can change and keep both. */
    private static final Duration SETTLED = Duration.ofSeconds(2);

    private static final String HAS_ENDING = "(?is).*\\.(csv|tsv|jsonl?|ndjson|parquet)(\\.\\w+)?";
    private static final Pattern HINT = Pattern.compile("@(\\d{1,18}) (.*)");

    private record Download(String name, Path file, String digest) implements Piece {
        @Override
        public Path fetch() throws IOException {
            return Spool.checked(file, digest);
        }
    }

    private final Source source;
    private final WebFile file;

    WebOrigin(Source source, HttpClient client) {
        this.source = source;
        this.file = new WebFile(source.address(), source.headers(), client);
    }

    @Override
    public @Nullable Sight look(String hint, Note note, Runnable beforeBytes, Spool.Batch files) throws IOException {
        try (WebFile.Reply reply = file.open(unlessDue(hint))) {
            if (reply.isKnown()) {
                return null;
            }
            beforeBytes.run();
            Validators trusted = trustedIn(reply);
            boolean mayBeOnlyReading = isVouchedFor() || (!trusted.etag().isEmpty() && files.hasRoomToWait());
            Found kept = mayBeOnlyReading ? keep(reply, files) : null;
            return new Seen(
                    kept == null ? stampOf(reply, OutputStream.nullOutputStream()) : kept.stamp(),
                    trusted,
                    kept,
                    reply.age().orElse(Duration.ZERO));
        }
    }

    /** The hint's validators, unless the bytes must be read now because the next pass would be too late for that. */
    private Validators unlessDue(String hint) {
        Matcher found = HINT.matcher(hint);
        long verifyMillis = source.verify().toMillis();
        long dueMillis = verifyMillis - Math.min(source.every().toMillis(), verifyMillis / 2);
        return found.matches() && Math.abs(System.currentTimeMillis() - Long.parseLong(found.group(1))) < dueMillis
                ? Validators.parse(found.group(2))
                : Validators.NONE;
    }

    private boolean isVouchedFor() {
        return Duration.ZERO.equals(source.quiet());
    }

    private final class Seen implements Sight {
        private final @Nullable Found first;
        private final Duration age;
        private Stamp stamp;
        private Validators validators;

        Seen(Stamp stamp, Validators validators, @Nullable Found first, Duration age) {
            this.age = age;
            this.stamp = stamp;
            this.validators = validators;
            this.first = first;
        }

        @Override
        public Stamp stamp() {
            return stamp;
        }

        @Override
        public Duration age() {
            return age;
        }

        @Override
        public Duration usualQuiet() {
            return SETTLED;
        }

        @Override
        public Optional<Duration> lookAgain() throws IOException {
            try (WebFile.Reply reply = openAgain(validators)) {
                if (!reply.isKnown()) {
                    requireSame(stampOf(reply, OutputStream.nullOutputStream()), reply);
                }
                return reply.age();
            }
        }

        @Override
        public Found read(Spool.Batch files) throws IOException {
            if (first == null) {
                try (WebFile.Reply reply = openAgain(Validators.NONE)) {
                    Found found = keep(reply, files);
                    requireSame(found.stamp(), reply);
                    return found;
                }
            }
            if (!isVouchedFor()) {
                confirm();
            }
            return new Found(stamp, first.pieces(), first.unchanged());
        }

        /** Bytes prove more than a tag, which a server may take from its cache. The tag must do where a feed allows one download. */
        private void confirm() throws IOException {
            try (WebFile.Reply reply = file.open(Validators.NONE)) {
                requireSame(stampOf(reply, OutputStream.nullOutputStream()), reply);
            } catch (WebFile.Denied _) {
                var _ = lookAgain();
            }
        }

        private WebFile.Reply openAgain(Validators known) throws IOException {
            try {
                return file.open(known);
            } catch (WebFile.Denied denied) {
                throw new IOException(
                        denied.getMessage() + " when it was read a second time, to see that it is whole."
                                + " If it allows only one download, and each is whole, set quiet_seconds to 0",
                        denied);
            }
        }

        private void requireSame(Stamp later, WebFile.Reply reply) throws Unsettled {
            if (!later.hasBytesOf(stamp)) {
                throw Unsettled.changing();
            }
            stamp = later;
            validators = trustedIn(reply);
        }
    }

    private Found keep(WebFile.Reply reply, Spool.Batch files) throws IOException {
        Path kept = files.create();
        try (OutputStream out = Files.newOutputStream(kept)) {
            Stamp stamp = stampOf(reply, out);
            return new Found(stamp, List.of(new Download(nameAt(reply.address()), kept, stamp.digest())), () -> {});
        }
    }

    private static Stamp stampOf(WebFile.Reply reply, OutputStream copy) throws IOException {
        Validators trusted = trustedIn(reply);
        String hint = trusted.equals(Validators.NONE) ? "" : "@" + System.currentTimeMillis() + " " + trusted.text();
        return new Stamp(reply.copyTo(copy), hint);
    }

    private static Validators trustedIn(WebFile.Reply reply) {
        boolean isYoung =
                reply.age().filter(age -> age.abs().compareTo(SETTLED) < 0).isPresent();
        return isYoung ? Validators.NONE : reply.validators();
    }

    /** A redirect may lead from {@code latest} to a file's name, or from that to a digest. */
    private String nameAt(WebAddress last) {
        return last.path().matches(HAS_ENDING) ? last.path() : file.from().path();
    }
}
