package almanac.engine.upload;

import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.Request;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.protocol.KeyedWrites;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadOptions;
import java.util.Arrays;

/**
 * Uploads in parts that stand for one request, so that the builders can share a file whose client has one idempotency key for it.
 * Both ways have one base and one outcome. So whenever the parts lead nowhere, the client can still send that request.
 */
public final class CutFiles {
    private final Node node;
    private final UploadLog log;
    private final KeyedWrites keyed;

    CutFiles(Node node, UploadLog log, KeyedWrites keyed) {
        this.node = node;
        this.log = log;
        this.keyed = keyed;
    }

    /**
     * Returns an upload that is open for the file's parts, or the end that the key has for this very file.
     *
     * @param mayCut false to ask only for that end
     */
    public Outcome open(
            TableName table,
            Caller caller,
            UploadOptions options,
            Encoding encoding,
            Outcome.BytesRead whole,
            boolean mayCut) {
        Request request = Uploads.requestOf(caller, options, encoding);
        Outcome outcome = keyed.earlier(table, request);
        if (outcome == null && mayCut) {
            // An earlier attempt's upload would otherwise stay open until it counts as idle.
            outcome = Upload.of(node.catalog(), table)
                    .filter(open -> whole.equals(open.whole()) && isSame(open.request(), request))
                    .<Outcome>map(open -> new Outcome.Opened(open.id(), open.base(), true))
                    .findAny()
                    .orElseGet(() ->
                            log.openings().open(log.draft(table, Upload.Kind.IN_PARTS, request, options, whole), null));
        }
        if (outcome instanceof Outcome.Opened) {
            return outcome;
        }
        if (outcome instanceof Outcome.Ended end && isOf(end, whole)) {
            return log.upToDate(table, end);
        }
        throw Upload.uncut();
    }

    /** Two files are easily made to share a checksum, which alone knows the outcomes of earlier clients. */
    private static boolean isOf(Outcome.Ended end, Outcome.BytesRead whole) {
        return whole.withoutDigest().equals(end.read())
                && (end.digest() == null || end.digest().equals(whole.digest()));
    }

    private static boolean isSame(Request one, Request other) {
        return Arrays.equals(one.key(), other.key())
                && Arrays.equals(one.digest(), other.digest())
                && one.credential().equals(other.credential());
    }
}
