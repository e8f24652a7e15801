package almanac.engine.upload;

import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Ids;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.Upload;
import almanac.format.cells.Key;
import almanac.format.snapshot.Table;

/** Uploads in one request that are still recorded, though their builder is gone or their key has its outcome. Tasks only. */
public record DeadAttempts(Node node, UploadLog log) {
    private static final long ASK_MILLIS = 2000;

    /** The cleaner would in a minute or two. To abort a living attempt by mistake only makes its client try again. */
    public void abort(TableName name) {
        for (Upload upload : Upload.of(node.catalog(), name).toList()) {
            if (!upload.resumable() && !upload.outlastsPurges() && (isSettled(upload) || isOrphaned(upload))) {
                log.abort(name, upload.id());
            }
        }
    }

    private boolean isSettled(Upload upload) {
        Table table = node.table(upload.table());
        Remembered ofKey = Remembered.find(
                node.layers(), table, Key.of(table.hash(), upload.request().key()));
        return upload.bindsKey() && ofKey != null && ofKey.isFinal();
    }

    /** Throws while it is too early to tell. */
    private boolean isOrphaned(Upload upload) {
        String builder = upload.progress().builder();
        try {
            return !node.members()
                    .call(builder, new Claims.Holds(Upload.FAMILY.key(Ids.text(upload.id()))), ASK_MILLIS);
        } catch (AlmanacException e) {
            if (node.members().isReachable(builder)) {
                throw e;
            }
            return true;
        }
    }
}
