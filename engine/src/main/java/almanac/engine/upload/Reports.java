package almanac.engine.upload;

import almanac.engine.admit.Charge;
import almanac.engine.core.Page;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.history.PageCost;
import almanac.engine.history.Scans;
import almanac.engine.node.Node;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.rebase.Relisting;
import almanac.format.cells.Schema;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Run;
import almanac.format.rule.Fate;
import almanac.format.snapshot.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the report of an upload that has ended: the part that is stored, and then its {@link Relisting}. Tasks only. */
record Reports(Node node, History history, TableName name, Outcome.Ended end, Schema schema) {
    Page<UploadLog.ReportedRow> page(long fromHash, int limit, Charge charge) {
        Relisting rest = end.relisting();
        return History.unlessExpired(
                node,
                name,
                () -> rest != null && rest.covers(fromHash)
                        ? relisted(rest, fromHash, limit, charge)
                        : stored(rest, fromHash, limit, charge));
    }

    private Page<UploadLog.ReportedRow> stored(@Nullable Relisting rest, long fromHash, int limit, Charge charge) {
        List<Layer> layers = Run.layers(end.report());
        Page<UploadLog.ReportedRow> page = Scans.page(
                node,
                layers,
                node.table(name).hash(),
                fromHash,
                PageCost.ofRowPairs(charge, schema, layers, limit),
                at -> nextListed(at) && (rest == null || !rest.covers(at.hash())),
                at -> new UploadLog.ReportedRow(at.key().text(), schema, Fate.decode(at.value())),
                Page::cursor);
        // A scan that runs out of reads may have gone past the stored rows' end.
        return rest != null && (page.next() == null || rest.covers(Page.numbers(page.next(), 1)[0]))
                ? new Page<>(page.items(), Page.cursor(rest.fromHash()))
                : page;
    }

    private Page<UploadLog.ReportedRow> relisted(Relisting rest, long fromHash, int limit, Charge charge) {
        long version = end.orThrow().version();
        Table after = history.at(name, version);
        Page<Relisting.Listed> page = history.reading(name, version - 1, before -> {
            int most = PageCost.ofRowPairs(
                    charge, schema, Run.layers(before.snapshot().edits()), limit);
            return rest.page(node, name, before, after, end.report(), fromHash, most);
        });
        return new Page<>(
                page.items().stream()
                        .map(row -> new UploadLog.ReportedRow(row.key().text(), schema, row.fate()))
                        .toList(),
                page.next());
    }

    private boolean nextListed(MergeCursor at) {
        if (end.result() != null && end.result().mode() == RuleOptions.Mode.EDITS) {
            return at.next();
        }
        while (at.next()) {
            if (Fate.decode(at.value()).isCounted()) {
                return true;
            }
        }
        return false;
    }
}
