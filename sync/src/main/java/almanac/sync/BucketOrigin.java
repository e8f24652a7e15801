package almanac.sync;

import almanac.sync.Bucket.OpenUpload;
import almanac.sync.Listing.Summary;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * An object in a bucket, or those under a prefix. Its hint is its {@link Summary}. Equal bytes may come under other names and tags, so
 * the files are read for their digest. Several are read once more as they are sent, so that the spool needn't hold them all.
 */
final class BucketOrigin implements Origin {
    /** For a prefix whose marker says that it is whole. The next export may have begun to delete it. */
    static final Duration USUAL_QUIET = Duration.ofSeconds(5);

    /** Fewer files than last time make that likelier. */
    private static final Duration QUIET_IF_FEWER = Duration.ofSeconds(30);

    /** An upload that has been open for longer was left by a writer that died. */
    private static final Duration LONGEST_UPLOAD = Duration.ofDays(1);

    private record Part(String name, Fetch fetcher) implements Piece {
        interface Fetch {
            Path run() throws IOException;
        }

        @Override
        public Path fetch() throws IOException {
            return fetcher.run();
        }
    }

    private final Source source;
    private final Bucket bucket;

    /**
     * The look with the most files beside the present marker. Once one of them has gone, the marker says nothing of the rest. Other
     * processes learn it from the {@link Note}, once there is a table.
     */
    private Summary fullest = Summary.parse("");

    BucketOrigin(Source source, S3Client s3) {
        this.source = source;
        this.bucket = new Bucket(source, s3);
    }

    @Override
    public @Nullable Sight look(String hint, Note note, Consumer<String> beforeBytes, Spool.Batch files)
            throws IOException {
        Summary known = Summary.parse(note.sent().hint());
        Listing listing = bucket.list();
        Summary now = listing.summary();
        if (listing.marker().isPresent()) {
            remember(now, note);
        }
        if (now.files().equals(Summary.parse(hint).files())) {
            if (note.sent().equals(new Stamp("", hint))) {
                // A tag of 0.3.0-preview has no digest, and only these objects can still give it.
                note.keepSent(new Seen(listing, Duration.ZERO, /* isMarked= */ true)
                        .read(files)
                        .stamp());
            }
            return null;
        }
        String doubt = source.isPrefix() ? doubtOfMarker(listing, known) : null;
        if (doubt != null && source.quiet() == null) {
            throw new Unsettled(doubt + ", or set quiet_seconds");
        }
        requireOneExport(listing);
        beforeBytes.accept(now.files());
        Duration usualQuiet = now.parts() < known.parts() ? QUIET_IF_FEWER : USUAL_QUIET;
        // One object appears whole or not at all.
        return source.isPrefix()
                ? new Seen(listing, usualQuiet, /* isMarked= */ doubt == null)
                : new Seen(listing, Duration.ZERO, /* isMarked= */ false);
    }

    private void remember(Summary now, Note note) {
        List<Summary> noted = List.of(Summary.parse(note.sent().hint()), Summary.parse(note.sighting()));
        fullest = Stream.concat(noted.stream(), Stream.of(fullest, now))
                .filter(look -> look.marker().equals(now.marker()))
                .reduce((earlier, later) -> later.parts() > earlier.parts() ? later : earlier)
                .orElseThrow();
        if (!noted.contains(fullest)) {
            note.keepSighting(fullest.text());
        }
    }

    /** Null if the marker says that these very files are an export. */
    private @Nullable String doubtOfMarker(Listing listing, Summary known) throws IOException {
        Summary now = listing.summary();
        Optional<S3Object> marker = listing.marker();
        if (marker.isEmpty()
                || now.marker().equals(known.marker())
                || listing.parts().stream()
                        .anyMatch(
                                part -> part.lastModified().isAfter(marker.get().lastModified()))) {
            return "the source has no new " + Listing.MARKER
                    + " that is as late as its files. Have the export write one";
        }
        if (now.parts() < fullest.parts()) {
            return "files have gone since the source's " + Listing.MARKER
                    + ", so it looks half deleted. If it is whole, write that again";
        }
        if (listing.lacksAnyOf(bucket.filesNamedIn(marker.get()))) {
            return "the source lacks a file that its " + Listing.MARKER
                    + " or its other names tell of, so it looks half deleted. Run the export again";
        }
        // Jobs number their parts from 0 or 1, and delete them in the order of their names.
        boolean wasNumbered = known.firstNumber() == 0 || known.firstNumber() == 1;
        return wasNumbered && now.parts() < known.parts() && now.firstNumber() > known.firstNumber()
                ? "the source lacks its part number " + known.firstNumber()
                        + ", so it looks half deleted. Run the export again"
                : null;
    }

    private static void requireOneExport(Listing listing) throws IOException {
        if (listing.files().isEmpty()) {
            throw new IOException("the source has no file with any bytes");
        }
        if (listing.hasFilesInFolders()) {
            throw new IOException(
                    "the source has folders, whose names may stand for a column. Name one of them, or export without partitions");
        }
        if (listing.hasFolder("_delta_log")) {
            throw new IOException(
                    "the source is a Delta table, whose folder also holds the files of deleted rows. Export the table");
        }
    }

    private final class Seen implements Sight {
        private final Listing first;
        private final Duration usualQuiet;
        private final boolean isMarked;

        Seen(Listing first, Duration usualQuiet, boolean isMarked) {
            this.first = first;
            this.usualQuiet = usualQuiet;
            this.isMarked = isMarked;
        }

        @Override
        public @Nullable Stamp stamp() {
            return null;
        }

        @Override
        public Duration usualQuiet() {
            return usualQuiet;
        }

        @Override
        public Optional<Duration> lookAgain() throws IOException {
            Listing now = requireSame();
            return isMarked ? Optional.empty() : now.age();
        }

        @Override
        public Found read(Spool.Batch spool) throws IOException {
            if (source.isPrefix()) {
                // An upload that ends after this question shows in the listing after it.
                if (isBeingWritten()) {
                    throw new Unsettled(
                            "a file of the source is still being uploaded. If its writer has died, abort that multipart upload");
                }
                requireSame();
            }
            List<S3Object> files = first.files();
            if (files.size() == 1) {
                Path kept = spool.create();
                return found(
                        save(files.getFirst(), kept),
                        List.of(new Part(files.getFirst().key(), () -> kept)));
            }
            List<String> digests = new ArrayList<>();
            List<Piece> pieces = new ArrayList<>();
            List<Piece> empty = new ArrayList<>();
            for (S3Object file : files) {
                ByteArrayOutputStream small = new ByteArrayOutputStream();
                String digest = bucket.copy(
                        file, file.size() <= EmptyPart.MOST_BYTES ? small : OutputStream.nullOutputStream());
                digests.add(digest);
                Piece piece = new Part(file.key(), () -> fetch(file, digest, spool));
                (isMarked && EmptyPart.is(small.toByteArray()) ? empty : pieces).add(piece);
            }
            return found(Stamp.digestOfAll(digests), pieces.isEmpty() ? empty : pieces);
        }

        private Found found(String digest, List<Piece> pieces) {
            // An object that was read under its tag is whole, whatever has replaced it since.
            Check unchanged = Duration.ZERO.equals(source.quiet()) ? () -> {} : this::requireSame;
            return new Found(new Stamp(digest, first.summary().text()), pieces, unchanged);
        }

        /** An upload whose key has a later object is a failed attempt at that. */
        private boolean isBeingWritten() {
            Map<String, Instant> written = first.objects().stream()
                    .collect(Collectors.toMap(S3Object::key, S3Object::lastModified, (one, _) -> one));
            Instant oldest = first.now().minus(LONGEST_UPLOAD);
            return openUploads().stream()
                    .filter(upload -> written.containsKey(upload.key()) || !beganWellBeforeMarker(upload))
                    .anyMatch(upload -> upload.begunBy().isAfter(oldest)
                            && !written.getOrDefault(upload.key(), oldest).isAfter(upload.begunBy()));
        }

        /** A marker needs no more than a listing, so it still counts at a server that can't answer this. */
        private List<OpenUpload> openUploads() {
            try {
                return bucket.openUploads(first::isPart);
            } catch (SdkException failure) {
                if (!isMarked) {
                    throw failure;
                }
                return List.of();
            }
        }

        /** A job's failed task leaves such an upload behind. A tool that copies a folder by name begins with the marker. */
        private boolean beganWellBeforeMarker(OpenUpload upload) {
            return isMarked
                    && upload.begunBy()
                            .plus(USUAL_QUIET)
                            .isBefore(first.marker().orElseThrow().lastModified());
        }

        private Listing requireSame() throws IOException {
            Listing now = bucket.list();
            if (!now.isSameAs(first)) {
                throw Unsettled.changing();
            }
            return now;
        }
    }

    private Path fetch(S3Object object, String digest, Spool.Batch spool) throws IOException {
        Path file = spool.create();
        if (!save(object, file).equals(digest)) {
            throw Unsettled.changing();
        }
        return file;
    }

    private String save(S3Object object, Path file) throws IOException {
        try (OutputStream out = Files.newOutputStream(file)) {
            return bucket.copy(object, out);
        }
    }
}
