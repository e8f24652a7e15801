package almanac.sync;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file at a URL. Its hint is its {@link Validators}, so a server that gives none is asked for all of it each time. New bytes are read
 * twice, before and after the watch, and only the second reading is kept.
 */
final class WebOrigin implements Origin {
    /** Times, and the tags that servers make of them, count whole seconds. A younger file can change and keep both. */
    private static final Duration SETTLED = Duration.ofSeconds(2);

    private static final String HAS_ENDING = "(?is).*\\.(csv|tsv|jsonl?|ndjson|parquet)(\\.\\w+)?";

    private record Download(String name, Path fetch) implements Piece {}

    private final Source source;
    private final WebFile file;

    WebOrigin(Source source, HttpClient client) {
        this.source = source;
        this.file = new WebFile(source, client);
    }

    @Override
    public @Nullable Sight look(String hint, Note note, Consumer<String> beforeBytes, Spool.Batch files)
            throws IOException, InterruptedException {
        try (WebFile.Reply reply = file.open(Validators.parse(hint))) {
            if (reply.isKnown()) {
                return null;
            }
            Validators trusted = trustedIn(reply);
            beforeBytes.accept(trusted.equals(Validators.NONE) ? "" : trusted.text());
            if (Duration.ZERO.equals(source.quiet())) {
                Found only = keep(reply, files);
                return new Seen(only.stamp(), only);
            }
            return new Seen(stampOf(reply, OutputStream.nullOutputStream()), null);
        }
    }

    private final class Seen implements Sight {
        /** The first reading, if the source's entry vouches that each is whole. */
        private final @Nullable Found vouched;

        private Stamp stamp;

        Seen(Stamp stamp, @Nullable Found vouched) {
            this.stamp = stamp;
            this.vouched = vouched;
        }

        @Override
        public Stamp stamp() {
            return stamp;
        }

        @Override
        public Duration usualQuiet() {
            return SETTLED;
        }

        @Override
        public Optional<Duration> lookAgain() throws IOException, InterruptedException {
            try (WebFile.Reply reply = file.open(Validators.parse(stamp.hint()))) {
                if (!reply.isKnown()) {
                    requireSame(stampOf(reply, OutputStream.nullOutputStream()));
                }
                return reply.age();
            }
        }

        @Override
        public Found read(Spool.Batch files) throws IOException, InterruptedException {
            if (vouched != null) {
                return vouched;
            }
            try (WebFile.Reply reply = file.open(Validators.NONE)) {
                Found found = keep(reply, files);
                requireSame(found.stamp());
                return found;
            }
        }

        private void requireSame(Stamp later) throws Unsettled {
            if (!later.hasBytesOf(stamp)) {
                throw Unsettled.changing();
            }
            stamp = later;
        }
    }

    private Found keep(WebFile.Reply reply, Spool.Batch files) throws IOException, InterruptedException {
        Path kept = files.create();
        try (OutputStream out = Files.newOutputStream(kept)) {
            return new Found(stampOf(reply, out), List.of(new Download(nameAt(reply.address()), kept)), () -> {});
        }
    }

    private static Stamp stampOf(WebFile.Reply reply, OutputStream copy) throws IOException, InterruptedException {
        return new Stamp(reply.copyTo(copy), trustedIn(reply).text());
    }

    private static Validators trustedIn(WebFile.Reply reply) {
        boolean isYoung =
                reply.age().filter(age -> age.abs().compareTo(SETTLED) < 0).isPresent();
        return isYoung ? Validators.NONE : reply.validators();
    }

    /** A redirect may lead from {@code latest} to a file's name, or from that to a digest. */
    private String nameAt(URI last) {
        String name = requireNonNullElse(last.getPath(), "");
        return name.matches(HAS_ENDING)
                ? name
                : requireNonNullElse(source.withoutUser().getPath(), "");
    }
}
