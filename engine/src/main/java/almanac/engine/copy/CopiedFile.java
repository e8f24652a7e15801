package almanac.engine.copy;

import almanac.engine.cluster.Call;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.view.TableView;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table's last file by key at its copies, differences and all. Through the store, many keys would cost a read of
 * all the differences. Tasks only.
 */
public final class CopiedFile {
    private static final int REPLY_BYTES = 4 << 20;
    private static final long CATCH_UP_MILLIS = 500;
    private static final long REPLY_MILLIS = 3000;

    /**
     * The reply has the rows of as many of the first keys as fit, in the file of the base that has that version.
     *
     * @param generation of the table's pointer, which the copy must have reached. A purge changes the file and no version
     */
    @JsonTypeName("find-file-rows")
    public record Find(TableName table, long baseVersion, long generation, Keys keys) implements Call<Rows> {
        @Override
        public Class<Rows> replyType() {
            return Rows.class;
        }
    }

    private final Node node;
    private final TableName table;
    private final long baseVersion;
    private final long generation;

    /** Those that haven't failed. */
    private final List<String> holders;

    private int turn;

    /** For an upload that is open, since no purge is committed beside one. */
    public CopiedFile(Node node, TableName table, long baseVersion) {
        this.node = node;
        this.table = table;
        this.baseVersion = baseVersion;
        this.generation = node.pointer(table).generation();
        this.holders = new ArrayList<>(node.placement(table).holders());
        holders.removeIf(holder -> !node.members().isLive(holder));
    }

    /** Null if no copy answers. */
    public @Nullable Rows findFirst(Keys keys) {
        while (!holders.isEmpty()) {
            String holder = holders.get(turn++ % holders.size());
            Rows rows = node.await(node.calls()
                    .send(holder, new Find(table, baseVersion, generation, keys), REPLY_MILLIS)
                    .exceptionally(_ -> null));
            if (rows != null) {
                return rows;
            }
            holders.remove(holder);
        }
        return null;
    }

    static Rows answer(Node node, Copies copies, Find find) {
        long deadline = node.nowMillis() + CATCH_UP_MILLIS;
        Copy copy = copies.await(find.table(), find.baseVersion(), CATCH_UP_MILLIS);
        boolean hasCaughtUp = copy != null
                && copy.published.awaitUntil(
                        node.scheduler(), () -> copy.generation >= find.generation(), deadline - node.nowMillis());
        TableView view = copy == null ? null : copy.view;
        if (copy == null
                || view == null
                || !hasCaughtUp
                || Objects.requireNonNull(copy.base).version != find.baseVersion()) {
            throw ErrorCode.UNAVAILABLE.because("The copy on " + node.id() + " doesn't have that file now.");
        }
        TableView file = view.below((int)
                view.layers().stream().filter(layer -> !layer.kind().isOfFile()).count());
        return copies.keepingFiles(copy, view, () -> node.compute(() -> file.lookupFirst(find.keys(), REPLY_BYTES)));
    }
}
