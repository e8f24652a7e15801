package almanac.engine.build;

import almanac.engine.node.Node;
import almanac.engine.protocol.Part;
import almanac.engine.protocol.Upload;
import almanac.format.cells.KeyKind;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.Objects;

/** Says in how many shards the file of an upload is to be served. Tasks only. */
public record NextShards(Node node, Upload upload) implements Staging.Shards {
    /** An upload's parts may be on other builders, and most files are about as large as the last. */
    @Override
    public int whileArriving(long bytesHere) {
        long ofParts = Part.all(node.catalog(), upload.id()).values().stream()
                .map(part -> part.get().parsed())
                .filter(Objects::nonNull)
                .mapToLong(parsed -> new RowSet(parsed.received().files()).copyBytes())
                .sum();
        long ofLast = node.table(upload.table()).base().file().rowSet().copyBytes();
        long bytes = Math.max(ofLast, Math.max(bytesHere, ofParts));
        return hasRanges() ? 1 : new NextHolders(node, upload.table()).choose(bytes);
    }

    /** Once the file has arrived, and a whole copy takes so many bytes. */
    public int of(long bytes) {
        return hasRanges() ? 1 : new NextHolders(node, upload.table()).settle(bytes);
    }

    /** Whether the table's settings name another number than its row files have. Only a file that is stored whole gets that. */
    public boolean areAskedToChange() {
        FileLayer file = node.table(upload.table()).base().file();
        Integer asked = node.placement(upload.table()).shards();
        return asked != null && file.hasRowFiles() && asked != file.shards() && !hasRanges();
    }

    /** An address is looked up under many keys, which may be in any shard. */
    private boolean hasRanges() {
        Table table = node.table(upload.table());
        return (table.exists()
                        ? table.schema().match()
                        : upload.options().keyChoice().match())
                == KeyKind.Match.CIDR;
    }
}
