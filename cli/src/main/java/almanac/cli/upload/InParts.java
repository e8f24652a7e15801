package almanac.cli.upload;

import almanac.client.AlmanacClientException;
import almanac.client.Upload;
import almanac.client.UploadResult;
import java.io.IOException;
import java.util.function.IntPredicate;

/** The steps of an upload in parts, which a later run can take up. */
interface InParts {
    Upload open(String idempotencyKey);

    /** Sends the parts that the cluster lacks, and returns how many there are in all. */
    int sendParts(Upload upload, IntPredicate needed) throws IOException, InterruptedException;

    UploadResult await(Upload upload) throws IOException, InterruptedException;

    default UploadResult commit(Upload upload, int parts) throws IOException, InterruptedException {
        upload.startCommit(parts);
        return await(upload);
    }

    static void discard(Upload unwanted) {
        try {
            unwanted.abort();
        } catch (AlmanacClientException _) {
            // The cluster aborts it in time.
        }
    }
}
