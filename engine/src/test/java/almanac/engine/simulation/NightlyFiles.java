package almanac.engine.simulation;

import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.RuleOptions;
import almanac.engine.protocol.UploadOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Uploads with plain options that change a few rows of a table's last file, so that differences gather and are folded. */
final class NightlyFiles {
    private final Workload work;
    private final Dice dice;

    NightlyFiles(Workload work) {
        this.work = work;
        this.dice = work.dice;
    }

    /** The whole file, mostly in one order, or only its changes as a merge. */
    Intent.Replace next(Ledger ledger) {
        Model table = ledger.now();
        if (!table.exists()) {
            return work.anyUpload(ledger);
        }
        boolean merges =
                dice.chance(work.hasFeeds ? 0.65 : 0.3) && !table.file().isEmpty();
        double change = table.file().size() < work.keys / 4
                ? 1
                : work.hasFeeds ? (merges || dice.chance(0.25) ? 0.2 : 0) : dice.oneOf(0.0, 0.05, 0.1, 0.2);
        // A whole file is often older than the last merges.
        Model source =
                !merges && dice.chance(0.4) ? ledger.at(Math.max(0, work.recentVersion(table.version()))) : table;
        List<Map<String, String>> rows = new ArrayList<>();
        for (int index = 0; index < work.keys; index++) {
            String key = Workload.key(index);
            Map<String, String> old =
                    (source.hasShapeOf(table) ? source : table).file().get(key);
            boolean changes = dice.chance(change);
            boolean isThere = changes ? dice.chance(0.7) : old != null;
            if (merges ? changes : isThere) {
                // A feed's source often takes an edit over.
                boolean agrees = changes && work.hasFeeds && dice.chance(0.5);
                rows.add(
                        agrees
                                ? work.row(table, key, table.rows().get(key), 0)
                                : work.row(table, key, old, changes ? 0.7 : 0));
                rows.getLast().put(Csv.DELETE_COLUMN, isThere ? "" : "1");
            }
        }
        List<String> header = work.headerFor(table);
        if (merges) {
            header.add(Csv.DELETE_COLUMN);
        } else {
            rows.forEach(row -> row.remove(Csv.DELETE_COLUMN));
        }
        RuleOptions rule = merges
                ? new RuleOptions(
                        work.hasFeeds ? work.anyOnClash() : null,
                        null,
                        null,
                        null,
                        RuleOptions.Mode.MERGE,
                        Csv.DELETE_COLUMN)
                : work.maybeReviewed(
                        dice.chance(0.15) ? RuleOptions.UNSTATED.overwritingMerges() : RuleOptions.UNSTATED);
        UploadOptions options = new UploadOptions(
                null,
                null,
                null,
                null,
                false,
                true,
                Duplicates.REFUSE,
                false,
                false,
                null,
                null,
                null,
                rule,
                Workload.keyOf(table, false),
                null);
        Csv file = new Csv(header, dice.chance(0.2) ? dice.shuffled(rows) : rows, false);
        return new Intent.Replace(options, table.key(), new ArrayList<>(List.of(file)));
    }
}
