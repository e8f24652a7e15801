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

    /** @param export null for a single object */
    private record Look(Listing listing, @Nullable Export export) {}

    /**
     * What the {@link Note} keeps of earlier looks.
     *
     * @param undated a digest of the open uploads that show no time, a colon, and a second by which all had begun
     */
    private record Sighting(Summary fullest, String undated) {
        static Sighting parse(String text) {
            String[] both = text.split(";", 2);
            return new Sighting(Summary.parse(both[0]), both.length == 2 ? both[1] : "");
        }

        String text() {
            return fullest.text() + (undated.isEmpty() ? "" : ";" + undated);
        }
    }

    private final Source source;
    private final Bucket bucket;

    /**
     * The look with the most files beside the present marker. Once one of them has gone, the marker says nothing of the rest. Other
     * processes learn it from the {@link Note}, once there is a table.
     */
    private Summary fullest = Summary.parse("");

    /** As in a {@link Sighting}, for as long as there is no table. */
    private String undated = "";

    BucketOrigin(Source source, S3Client s3) {
        this.source = source;
        this.bucket = new Bucket(source, s3);
    }

    @Override
    public @Nullable Sight look(String hint, Note note, Runnable beforeBytes, Spool.Batch files) throws IOException {
        Look look = look();
        Listing listing = look.listing;
        Summary known = Summary.parse(note.sent().hint());
        Summary now = listing.summary();
        if (listing.marker().isPresent() && !hasManifest()) {
            remember(now, note);
        }
        boolean awaitsListedFile = hasManifest()
                && look.export != null
                && look.export.whatIsMissing().isPresent();
        if (now.files().equals(Summary.parse(hint).files()) && !awaitsListedFile) {
            if (note.sent().equals(new Stamp("", hint))) {
                // A tag of 0.3.0-preview has no digest, and only these objects can still give it.
                note.keepSent(new Seen(look, note, Duration.ZERO, /* isMarked= */ true)
                        .read(files)
                        .stamp());
            }
            return null;
        }
        boolean isMarked = look.export != null && isMarked(look.export, now, known);
        if (listing.files().isEmpty()) {
            throw new IOException("the source has no file with any bytes");
        }
        beforeBytes.run();
        Duration usualQuiet = now.parts() < known.parts() && !hasManifest() ? QUIET_IF_FEWER : USUAL_QUIET;
        // One object appears whole or not at all.
        return new Seen(look, note, source.isPrefix() ? usualQuiet : Duration.ZERO, isMarked);
    }

    private Look look() throws IOException {
        if (!source.isPrefix()) {
            return new Look(bucket.listObject(), null);
        }
        Prefix prefix = bucket.listPrefix();
        try {
            Export export = new Export(prefix, source.selection());
            return new Look(prefix.listingOf(export, source.selection()), export);
        } catch (IllegalArgumentException flaw) {
            throw unfit(flaw);
        }
    }

    private static IOException unfit(IllegalArgumentException flaw) {
        return new IOException("the source can't be loaded: " + flaw.getMessage(), flaw);
    }

    private boolean hasManifest() {
        return source.selection().manifest() != null;
    }

    private void remember(Summary now, Note note) {
        Sighting sighting = Sighting.parse(note.sighting());
        List<Summary> noted = List.of(Summary.parse(note.sent().hint()), sighting.fullest);
        fullest = Stream.concat(noted.stream(), Stream.of(fullest, now))
                .filter(look -> look.marker().equals(now.marker()))
                .reduce((earlier, later) -> later.parts() > earlier.parts() ? later : earlier)
                .orElseThrow();
        if (!noted.contains(fullest)) {
            note.keepSighting(new Sighting(fullest, sighting.undated).text());
        }
    }

    /** Whether a manifest or a marker says that these very files are an export. Throws unless they may be loaded once they are still. */
    private boolean isMarked(Export export, Summary now, Summary known) throws IOException {
        try {
            export.requireOneExport();
        } catch (IllegalArgumentException flaw) {
            throw unfit(flaw);
        }
        Optional<String> missing = export.whatIsMissing();
        if (missing.isPresent()) {
            throw new Unsettled("the source is not whole: " + missing.get());
        }
        String doubt = hasManifest() ? null : doubtOfMarker(export, now, known);
        if (doubt != null && source.quiet() == null) {
            if (now.marker().equals(known.marker())
                    && export.marker().isPresent()
                    && (now.parts() >= known.parts() || !export.isMarked())) {
                throw new IOException("a part has come after the " + Export.MARKER
                        + " that was loaded, so the table may be partial. If the export is whole now, write "
                        + Export.MARKER + " again. Copy that file last, or use a manifest");
            }
            throw new Unsettled(doubt + ", or set quiet_seconds");
        }
        return doubt == null;
    }

    /** A marker that lists no files may have outlasted some of them. */
    private @Nullable String doubtOfMarker(Export export, Summary now, Summary known) {
        if (!export.isMarked() || now.marker().equals(known.marker())) {
            return "the source has no new " + Export.MARKER
                    + " that is as late as its files. Have the export write one or a manifest";
        }
        if (now.parts() < fullest.parts()) {
            return "files have gone since the source's " + Export.MARKER
                    + ", so it looks half deleted. If it is whole, write that again, name those files in exclude";
        }
        // Jobs number their parts from 0 or 1, and delete them in the order of their names.
        boolean wasNumbered = known.firstNumber() == 0 || known.firstNumber() == 1;
        return wasNumbered && now.parts() < known.parts() && now.firstNumber() > known.firstNumber()
                ? "the source lacks its part number " + known.firstNumber()
                        + ", so it looks half deleted. Run the export again"
                : null;
    }

    private final class Seen implements Sight {
        private final Listing first;
        private final @Nullable Export export;
        private final Note note;
        private final Duration usualQuiet;
        private final boolean isMarked;

        Seen(Look first, Note note, Duration usualQuiet, boolean isMarked) {
            this.first = first.listing;
            this.export = first.export;
            this.note = note;
            this.usualQuiet = usualQuiet;
            this.isMarked = isMarked;
        }

        @Override
        public @Nullable Stamp stamp() {
            return null;
        }

        @Override
        public Duration age() {
            return first.age().orElse(Duration.ZERO);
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
            if (export != null) {
                // An upload that ends after this question shows in the listing after it.
                List<OpenUpload> uploads = openUploads(export);
                if (isBeingWritten(uploads, requireSame().now())) {
                    throw new Unsettled(
                            "a file of the source is still being uploaded. If its writer has died, abort that multipart upload");
                }
            }
            List<S3Object> files = first.files();
            if (files.size() == 1) {
                Path kept = spool.create();
                String digest = save(files.getFirst(), kept);
                return found(digest, List.of(new Part(files.getFirst().key(), () -> Spool.checked(kept, digest))));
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
        private boolean isBeingWritten(List<OpenUpload> uploads, Instant listedBy) {
            Map<String, Instant> written =
                    first.parts().stream().collect(Collectors.toMap(S3Object::key, S3Object::lastModified));
            Instant oldest = first.now().minus(LONGEST_UPLOAD);
            Instant undatedBy = firstSightingOfUndated(uploads, listedBy);
            return uploads.stream().anyMatch(upload -> {
                Instant begunBy = upload.begunBy().orElse(undatedBy);
                return (written.containsKey(upload.key()) || !isWellBeforeMarker(begunBy))
                        && begunBy.isAfter(oldest)
                        && !written.getOrDefault(upload.key(), oldest).isAfter(begunBy);
            });
        }

        /** Stands in for the start of the uploads that show no time. Until there is a table to note it, a marker is believed. */
        private Instant firstSightingOfUndated(List<OpenUpload> uploads, Instant listedBy) {
            List<String> ids = uploads.stream()
                    .filter(upload -> upload.begunBy().isEmpty())
                    .map(OpenUpload::id)
                    .toList();
            if (ids.isEmpty() || (isMarked && !note.hasTable())) {
                return Instant.EPOCH;
            }
            Sighting noted = Sighting.parse(note.sighting());
            String start = Digests.of(String.join(" ", ids)) + ":";
            // A reply's date is rounded down to a second.
            undated = Stream.of(noted.undated, undated)
                    .filter(seen -> seen.matches(start + "\\d{1,12}"))
                    .findFirst()
                    .orElseGet(() -> start + (listedBy.getEpochSecond() + 1));
            note.keepSighting(new Sighting(noted.fullest, undated).text());
            return Instant.ofEpochSecond(Long.parseLong(undated.substring(start.length())));
        }

        /** A marker needs no more than a listing, so it still counts at a server that can't answer this. */
        private List<OpenUpload> openUploads(Export export) {
            try {
                return bucket.openUploads(export::isPart);
            } catch (SdkException failure) {
                if (!isMarked) {
                    throw failure;
                }
                return List.of();
            }
        }

        /** A job's failed task leaves such an upload behind. A tool that copies a folder by name begins with the marker. */
        private boolean isWellBeforeMarker(Instant begunBy) {
            return isMarked
                    && begunBy.plus(USUAL_QUIET)
                            .isBefore(first.marker().orElseThrow().lastModified());
        }

        private Listing requireSame() throws IOException {
            Listing now = look().listing;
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
        return Spool.checked(file, digest);
    }

    private String save(S3Object object, Path file) throws IOException {
        try (OutputStream out = Files.newOutputStream(file)) {
            return bucket.copy(object, out);
        }
    }
}
