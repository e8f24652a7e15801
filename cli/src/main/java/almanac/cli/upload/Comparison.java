package almanac.cli.upload;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.client.RefusedException;
import almanac.client.Upload;
import almanac.client.UploadResult;
import almanac.client.UploadStatus;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Commits a file by its digest in the place of an upload in parts, if it is the table's last file. That is another request,
 * with a key and a base of its own. All runs that share the upload share them too.
 */
final class Comparison {
    private final @Nullable Transfer transfer;
    private final Upload upload;
    private final String key;

    /** Says that the key has its base. It outlasts a commit, which another run may have yet to learn of. */
    private final Bookmark based;

    /** @param transfer null if the files are always sent */
    Comparison(@Nullable Transfer transfer, Upload upload, String uploadKey) {
        this.transfer = transfer;
        this.upload = upload;
        this.key = uploadKey + "-unsent";
        this.based = Bookmark.ofKey(key);
    }

    Upload upload() {
        return upload;
    }

    /** For the run that opened the upload. Any other would fix a later base than the upload's. */
    Optional<UploadResult> begin() throws IOException {
        if (transfer == null) {
            return Optional.empty();
        }
        transfer.fixBaseOfComparison(key);
        UploadStatus status = upload.status();
        if (!status.state().equals("open") || isSent(status)) {
            return Optional.empty();
        }
        try {
            based.save(key);
        } catch (IOException _) {
            // A later run then sends the parts, and gets a conflict if this one has committed.
        }
        return compare(transfer);
    }

    /** Carries on what another run has begun, or learns its outcome. */
    Optional<UploadResult> resume() throws IOException {
        return transfer == null || based.key().isEmpty() || isSent(upload.status())
                ? Optional.empty()
                : compare(transfer);
    }

    private Optional<UploadResult> compare(Transfer file) throws IOException {
        try {
            Optional<UploadResult> result = file.unlessSent(key);
            if (result.isPresent()) {
                InParts.discard(upload);
            } else if (!upload.status().state().equals("aborted")) {
                based.remove();
            }
            return result;
        } catch (Failure | RefusedException refused) {
            if (Failure.explain(refused).orElseThrow().exit() == Exit.DENIED) {
                throw refused;
            }
            if (isSent(upload.status())) {
                return Optional.empty();
            }
            InParts.discard(upload);
            throw refused;
        }
    }

    /** Whether some run has sent parts that have committed, or still may. */
    private static boolean isSent(UploadStatus status) {
        return switch (status.state()) {
            case "open" -> !status.parts().isEmpty();
            case "aborted", "refused" -> false;
            default -> true;
        };
    }
}
