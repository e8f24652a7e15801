package almanac.engine.upload;

import almanac.engine.admit.Charge;
import almanac.engine.core.Cbor;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import almanac.engine.protocol.Upload;
import almanac.format.cells.Key;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists a table's open uploads, and the last that have ended. Tasks only. */
public final class UploadList {
    /** @param millis when it ended, or else when it was opened. 0 if an earlier release did that */
    public record Listed(
            long upload,
            Upload.State state,
            long millis,
            String token,
            Commit.@Nullable Action action,
            Outcome.@Nullable Ended end) {}

    /** @param isWaiting its key has no outcome, so its file may still come */
    public record Merge(Outcome.BegunMerges.Begun merge, boolean isWaiting) {}

    public record Lists(List<Listed> uploads, List<Merge> begunMerges) {}

    private UploadList() {}

    /** Newest first. A name that is no table may have some too, such as a refused first upload. The mirror must have passed a barrier. */
    static Lists of(Node node, TableName name, Charge charge) {
        new History(node).chargeBase(name, charge);
        List<Listed> all = new ArrayList<>();
        Upload.of(node.catalog(), name)
                .filter(open -> open.plan().commits())
                .forEach(open -> all.add(new Listed(
                        open.id(),
                        open.progress().state(),
                        open.openedMillis(),
                        open.request().token(),
                        open.action(),
                        null)));
        Table table = node.table(name);
        if (find(node, table, Remembered.keyOfRecent(table.hash())) instanceof Outcome.Recent recent) {
            for (Outcome.Recent.Item item : recent.uploads()) {
                if (find(node, table, Remembered.keyOfUpload(table.hash(), item.upload()))
                        instanceof Outcome.Ended end) {
                    charge.add(2L * Cbor.encode(end).length);
                    all.removeIf(open -> open.upload() == item.upload());
                    all.add(new Listed(
                            item.upload(),
                            end.state(),
                            item.millis(),
                            item.token(),
                            item.action(),
                            end.withoutReport()));
                }
            }
        }
        if (all.isEmpty() && !table.exists()) {
            throw node.notFound(name, table.version());
        }
        // The ended ones stay in the order of their commits, whatever the clocks did.
        List<Listed> sorted =
                new ArrayList<>(all.stream().filter(each -> each.end() != null).toList());
        all.stream()
                .filter(each -> each.end() == null)
                .forEach(open -> sorted.add(
                        (int) sorted.stream()
                                .takeWhile(each -> each.millis() > open.millis())
                                .count(),
                        open));
        return new Lists(sorted, begunMerges(node, table));
    }

    private static List<Merge> begunMerges(Node node, Table table) {
        if (!(find(node, table, Remembered.keyOfBegunMerges(table.hash())) instanceof Outcome.BegunMerges begun)) {
            return List.of();
        }
        return begun.merges().stream()
                .map(merge -> {
                    Remembered bound = Remembered.find(node.layers(), table, Key.of(table.hash(), merge.key()));
                    return new Merge(merge, bound != null && !bound.isFinal());
                })
                .toList();
    }

    private static @Nullable Outcome find(Node node, Table table, Key key) {
        Remembered found = Remembered.find(node.layers(), table, key);
        return found == null ? null : found.outcome();
    }
}
