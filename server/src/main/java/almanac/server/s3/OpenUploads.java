package almanac.server.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.server.s3.Bucket.Upload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that no part of a failed write stays in a {@link Bucket}, since parts hold rows. MinIO can't list uploads after a
 * restart, so each has a note in {@code uploads/} before its first part. A part that is on its way may outlast an abort, so the
 * note stays, and the abort is repeated, until the upload is an hour old. Any thread.
 */
final class OpenUploads {
    private static final Logger LOG = LoggerFactory.getLogger(OpenUploads.class);
    private static final String NOTES = "uploads/";
    private static final Pattern NOTE = Pattern.compile(NOTES + "backup-([0-9]{1,18})-[0-9a-f-]{36}");
    private static final Duration ABORTED_AGAIN_FOR = Duration.ofHours(1);

    private final Bucket bucket;

    /** The uploads that nobody will complete, and whether each has been aborted. */
    private final Map<Upload, Boolean> failed = new ConcurrentHashMap<>();

    OpenUploads(Bucket bucket) {
        this.bucket = bucket;
    }

    static String newNote() {
        return NOTES + "backup-" + System.currentTimeMillis() + "-" + UUID.randomUUID();
    }

    void note(Upload upload, String note) throws IOException {
        bucket.write(note, (upload.name() + "\n" + upload.id()).getBytes(UTF_8));
    }

    List<Upload> noted() throws IOException {
        List<Upload> noted = new ArrayList<>();
        for (String note : bucket.list(NOTES).keySet()) {
            if (NOTE.matcher(note).matches()) {
                bucket.readText(note)
                        .map(file -> file.text().split("\n", 2))
                        .filter(lines -> lines.length == 2)
                        .ifPresent(lines -> noted.add(new Upload(lines[0], lines[1], note)));
            }
        }
        return noted;
    }

    /** What made a write fail often lasts through its abort, so this also tries those that are still to be made. */
    void giveUp(List<Upload> uploads) {
        uploads.forEach(upload -> failed.put(upload, false));
        failed.forEach((upload, wasAborted) -> {
            if (!wasAborted) {
                abort(upload);
            }
        });
    }

    void abortAgain() {
        failed.keySet().forEach(this::abort);
    }

    private void abort(Upload upload) {
        try {
            bucket.abort(upload);
            failed.replace(upload, true);
            Matcher note = NOTE.matcher(String.valueOf(upload.note()));
            if (!note.matches()) {
                failed.remove(upload);
            } else if (Math.abs(System.currentTimeMillis() - Long.parseLong(note.group(1)))
                    >= ABORTED_AGAIN_FOR.toMillis()) {
                bucket.deletePage(List.of(note.group()));
                failed.remove(upload);
            }
        } catch (IOException e) {
            LOG.warn("The parts of a failed write may stay in the bucket for now: {}", e.getMessage());
        }
    }
}
