package almanac.sync;

import static java.util.Objects.requireNonNull;

import almanac.client.AlmanacClientException;
import almanac.client.Csv;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.client.UploadResult;
import almanac.client.Uploader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends a source's files as one upload, which commits only if all were read whole and the source is still the same. */
final class Delivery {
    private static final int PARTS_AT_ONCE = 4;
    private static final long NO_FILES_ROWS = 2_000_000_000;

    private final Table table;
    private final boolean merges;
    private final boolean isPrefix;
    private final Labels labels;
    private final @Nullable UploadOptions refusingDuplicates;
    private final UploadOptions given;
    private final Note note;
    private final Map<RefusedException, Integer> refusedParts = new HashMap<>();
    private UploadOptions begun;

    /** The table's version when this pass saw the source. */
    private long seenAt;

    /** The same for an earlier pass that saw these very bytes, if there was one. */
    private @Nullable Long firstSeenAt;

    /** The token may not make the table. That fails the pass only once its bytes are on record, since another's upload will make it. */
    private @Nullable RefusedException refusedBase;

    Delivery(Table table, Source source, Labels labels, Note note) {
        this.table = table;
        this.merges = source.merges();
        this.isPrefix = source.isPrefix();
        this.labels = labels;
        this.refusingDuplicates = source.refusingDuplicates();
        this.given = source.options();
        this.note = note;
        this.begun = given;
    }

    /** Edits and merges from now on count as newer than the files, however long those take to watch and to read. */
    void fixBase() {
        try {
            begun = merges ? table.beginMerge(begun) : table.beginReplace(begun);
        } catch (RefusedException refused) {
            if (note.hasTable()) {
                throw refused;
            }
            refusedBase = refused;
        }
        seenAt = note.presentVersion();
    }

    /** Takes over the base of any earlier pass that read these bytes, and leaves it to the next in case this one fails. */
    void bindBase(Stamp stamp) {
        FirstReading first = new FirstReading(table, stamp);
        boolean precedesTable = first.precedesTableOf(note);
        if (refusedBase != null) {
            throw refusedBase;
        }
        firstSeenAt = note.keepBase(stamp, precedesTable ? first.base() : seenAt, !precedesTable);
    }

    /** Whether the table has left an earlier pass's base behind. That base never moves, so every pass would be refused. */
    boolean isOvertaken(RefusedException refused) {
        return firstSeenAt != null && Set.of("conflict", "version_expired").contains(refused.code());
    }

    String explainOvertaken(RefusedException refused) {
        return refused.problem().message() + " The source's file was first read at version " + firstSeenAt
                + ", so it could erase newer writes, and the sync won't load it. To load it all the same, use almanac upload.";
    }

    /** The merges that stood when the files were written stand against them, however long ago that was. */
    UploadResult send(Origin.Found found, String tag, Duration age) throws IOException {
        String condition = note.condition()
                + (firstSeenAt == null ? "" : " " + firstSeenAt)
                + (merges || age.toSeconds() <= 0 ? "" : " age=" + age.toSeconds());
        return send(found, begun.source(tag).ifSource(condition));
    }

    /** The cluster knows a prefix's files only by their numbers. */
    String explain(RefusedException refused, Origin.Found found) {
        List<String> names = found.pieces().stream().map(Origin.Piece::name).toList();
        int part = (int) refused.problem().detail("part").asLong(refusedParts.getOrDefault(refused, 0));
        if (!isPrefix) {
            return refused.problem().message();
        }
        String message = Export.naming(refused.problem().message(), part, names);
        if (part == 0 || names.size() == 1) {
            return message;
        }
        return message
                + (refused.code().equals("empty_upload")
                        ? " Its writer may have died. A compressed part of no text is left out only if the export has a"
                                + " manifest or a new " + Export.MARKER + ", and a part with columns."
                        : " If a file is no part of the export, name it in the source's \"exclude\".");
    }

    /** The files' order only chooses among differing rows of a key that is in several of them. Dry runs tell whether there are any. */
    boolean dependsOnOrder(Origin.Found found) throws IOException {
        if (refusingDuplicates == null || !hasDifferingRows(found, refusingDuplicates)) {
            return false;
        }
        long keysOfEach = 0;
        for (Origin.Piece piece : found.pieces()) {
            keysOfEach += keysIn(new Origin.Found(found.stamp(), List.of(piece), () -> {}));
        }
        return keysOfEach > keysIn(found);
    }

    private boolean hasDifferingRows(Origin.Found found, UploadOptions refusing) throws IOException {
        try {
            send(found, refusing.dryRun(true).expectRows(NO_FILES_ROWS));
            return false;
        } catch (RefusedException refused) {
            if (!Feed.isLasting(refused)) {
                throw refused;
            }
            // Files that are refused for any other cause would be so in either order.
            return refused.code().equals("duplicate_key");
        }
    }

    /** The refusal of a wrong count has the right one, and comes before that of any other guard. */
    private long keysIn(Origin.Found found) throws IOException {
        try {
            send(found, given.dryRun(true).expectRows(NO_FILES_ROWS));
            return NO_FILES_ROWS;
        } catch (RefusedException refused) {
            return switch (refused.code()) {
                case "row_count_mismatch" -> refused.problem().detail("rows").asLong();
                case "empty_upload" -> 0;
                default -> throw refused;
            };
        }
    }

    private UploadResult send(Origin.Found found, UploadOptions options) throws IOException {
        List<Origin.Piece> pieces = found.pieces();
        if (pieces.size() == 1) {
            Path fetched = pieces.getFirst().fetch();
            try {
                Csv file = labels.of(fetched, pieces.getFirst().name());
                found.unchanged().run();
                return merges ? table.merge(file, options) : table.replace(file, options);
            } finally {
                Files.deleteIfExists(fetched);
            }
        }
        Upload upload = merges ? table.openMerge(options) : table.openUpload(options);
        Uploader uploader = upload.uploader().atOnce(PARTS_AT_ONCE).firstAlone();
        try {
            uploader.send(pieces.stream().map(Fetched::new).toList());
            found.unchanged().run();
        } catch (IOException | RuntimeException failure) {
            if (failure instanceof RefusedException refused) {
                refusedParts.put(refused, uploader.failedPart());
            }
            abort(upload);
            if (failure instanceof UncheckedIOException unchecked) {
                throw unchecked.getCause();
            }
            throw failure;
        } catch (InterruptedException _) {
            abort(upload);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the pass was interrupted");
        }
        return upload.commit(pieces.size());
    }

    /** It is on this disk only while it is sent. */
    private final class Fetched implements Uploader.Part {
        private final Origin.Piece piece;
        private @Nullable Path file;

        Fetched(Origin.Piece piece) {
            this.piece = piece;
        }

        @Override
        public Csv open() throws IOException {
            file = piece.fetch();
            return labels.of(file, piece.name());
        }

        @Override
        public void saved(boolean wasSent) throws IOException {
            Files.delete(requireNonNull(file));
        }
    }

    private static void abort(Upload upload) {
        try {
            upload.abort();
        } catch (AlmanacClientException _) {
            // The cluster ends an upload that stays idle.
        }
    }
}
