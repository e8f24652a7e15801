package almanac.cli.upload;

import almanac.cli.terminal.Failure;
import almanac.client.RefusedException;
import almanac.client.Upload;
import almanac.client.UploadResult;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The steps of an upload in parts, which a later run can take up. {@link Delivery} puts them in order. */
interface InParts {
    interface Step {
        void run() throws IOException;
    }

    Upload open(String idempotencyKey);

    /** Of the content, which this reads through. */
    long fingerprint() throws IOException;

    boolean isSlowToRead() throws IOException;

    /** Whether this program chooses where the parts end. */
    boolean isCutHere();

    /** Commits the upload without its parts, if they are the table's last file. */
    Optional<UploadResult> commitIfSame(Upload upload, Step beforeCommit) throws IOException;

    /** Sends the parts that the cluster lacks, and returns how many there are in all. */
    int sendParts(Upload upload, List<Integer> saved) throws IOException, InterruptedException;

    void startCommit(Upload upload, int parts);

    /** The upload's refusal in terms of the user's own files. */
    Failure explain(RefusedException refused) throws IOException;
}
