package almanac.engine.build;

import almanac.engine.copy.FileReads;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table's last file by key at its copies, differences and all. Through the store, many keys would cost a read of
 * all the differences. Tasks only.
 */
final class CopiedFile {
    private static final long REPLY_MILLIS = 3000;

    private final Node node;
    private final TableName table;
    private final long baseVersion;
    private final long generation;

    private final KeyHash hash;
    private final int shards;
    private final Set<String> failed = new HashSet<>();

    private int turn;

    /** After a later purge its rows may lack erased ones, but then the merge is built again. */
    CopiedFile(Node node, TableName table, Table state) {
        this.node = node;
        this.table = table;
        this.baseVersion = state.base().version();
        this.generation = node.pointer(table).generation();
        this.hash = state.hash();
        this.shards = state.base().file().shards();
    }

    /** Null if no copy answers. Keys in the order of their hashes take the fewest calls. */
    @Nullable
    Rows findFirst(Keys keys) {
        int shard = StripeSet.shardOf(hash.of(keys.bytes(), 0, keys.length(0)), shards);
        List<String> holders =
                new ArrayList<>(node.holders().sharding(table, shards).holdersOf(shard));
        holders.removeIf(holder -> failed.contains(holder) || !node.members().isLive(holder));
        Collections.rotate(holders, turn++);
        holders.sort(node.members().sides().nearFirst());
        for (String holder : holders) {
            Rows rows = node.await(node.calls()
                    .send(holder, new FileReads.Find(table, baseVersion, generation, keys), REPLY_MILLIS)
                    .exceptionally(_ -> null));
            if (rows != null) {
                return rows;
            }
            failed.add(holder);
        }
        return null;
    }
}
