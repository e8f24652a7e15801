package almanac.sync;

import almanac.client.AlmanacClientException;
import almanac.client.Csv;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.client.UploadResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends a source's files as one upload, which commits only if all were read whole and the source is still the same. */
final class Delivery {
    private static final int PARTS_AT_ONCE = 4;

    private final Table table;
    private final boolean merges;
    private final Labels labels;
    private final @Nullable UploadOptions refusingDuplicates;
    private UploadOptions begun;

    Delivery(Table table, Source source, Labels labels) {
        this.table = table;
        this.merges = source.merges();
        this.labels = labels;
        this.refusingDuplicates = source.refusingDuplicates();
        this.begun = source.options();
    }

    /** Edits and merges from now on count as newer than the files, however long those take to watch and to read. */
    void fixBase() {
        begun = merges ? table.beginMerge(begun) : table.beginReplace(begun);
    }

    UploadResult send(Origin.Found found, String tag, String lastTag) throws IOException {
        return send(found, begun.source(tag).ifSource(lastTag));
    }

    /** The files' order only chooses among differing rows of one key. Where those are allowed, a dry run tells whether there are any. */
    boolean dependsOnOrder(Origin.Found found) throws IOException {
        try {
            if (refusingDuplicates != null) {
                send(found, refusingDuplicates.dryRun(true));
            }
            return false;
        } catch (RefusedException refused) {
            if (!refused.code().equals("duplicate_key")) {
                throw refused;
            }
            return true;
        }
    }

    private UploadResult send(Origin.Found found, UploadOptions options) throws IOException {
        List<Origin.Piece> pieces = found.pieces();
        if (pieces.size() == 1) {
            Csv file = labels.of(pieces.getFirst().fetch(), pieces.getFirst().name());
            found.unchanged().run();
            return merges ? table.merge(file, options) : table.replace(file, options);
        }
        Upload upload = merges ? table.openMerge(options) : table.openUpload(options);
        try {
            // The first part settles the header for the others.
            put(upload, pieces, 1);
            var _ = IntStream.rangeClosed(2, pieces.size())
                    .boxed()
                    .gather(Gatherers.mapConcurrent(PARTS_AT_ONCE, number -> put(upload, pieces, number)))
                    .toList();
            found.unchanged().run();
        } catch (IOException | RuntimeException failure) {
            abort(upload);
            if (failure instanceof UncheckedIOException unchecked) {
                throw unchecked.getCause();
            }
            throw failure;
        }
        return upload.commit(pieces.size());
    }

    private int put(Upload upload, List<Origin.Piece> pieces, int number) {
        Origin.Piece piece = pieces.get(number - 1);
        try {
            Path file = piece.fetch();
            upload.putPart(number, labels.of(file, piece.name()));
            Files.delete(file);
            return number;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
