package almanac.engine.upload;

import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Versioned;
import almanac.engine.history.ObjectWriter;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.Label;
import almanac.engine.tenant.Leftovers;
import almanac.format.snapshot.Table;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whose the objects of one attempt at an upload are. They are the upload's own, until it outlasts a purge. The cleaner erases all that an
 * owner from before a purge has, so from then on they are a new claim's.
 */
final class UploadObjects implements AutoCloseable {
    private final Node node;
    private final Upload upload;
    private ObjectWriter writer;
    private Claims.@Nullable Held claim;
    private long purges;

    UploadObjects(Node node, Versioned<Upload> record) {
        this.node = node;
        this.upload = record.get();
        // While it is open, an upload in parts has no epoch, and several requests may try to commit it by its digest.
        // So it is in review.
        ObjectWriter own = upload.resumable() && upload.progress().awaitsClient()
                ? ObjectWriter.atRandom(node, upload.id())
                : new ObjectWriter(node, upload.id(), upload.progress().epoch());
        this.writer = own.labelled(new Label(upload.table(), record.generation()));
    }

    ObjectWriter writer() {
        return writer;
    }

    /** Call it before anything is built on that table. */
    void suit(Table table) {
        if (upload.hasOutlastedPurge(table) && table.lineage().purges() != purges) {
            close();
            purges = table.lineage().purges();
            Claims.Held opened = node.claims().open();
            claim = opened;
            writer = new ObjectWriter(node, opened.id(), 0).labelled(new Label(upload.table(), opened.id()));
        }
    }

    /** Of the runs that stay in the store for the history's length if the upload ends so, apart from its report. */
    long unusedBytes(Outcome.Ended end) {
        return upload.level() < Leftovers.LEVEL ? 0 : Math.max(0, writer.runBytes() - end.reportBytes());
    }

    Stream<PointerStore.Condition> guards() {
        return Stream.ofNullable(claim).map(Claims.Held::guard);
    }

    @Override
    public void close() {
        if (claim != null) {
            claim.close();
            claim = null;
        }
    }
}
