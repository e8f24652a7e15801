package almanac.engine.commit;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.Cbor;
import almanac.engine.core.ColumnRule;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.Limits;
import almanac.format.cells.Columns;
import almanac.format.cells.Schema;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.ColumnHistory.RestingRule;
import almanac.format.snapshot.Table;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What follows from a commit's columns: the ids of the new ones, the step in the {@link ColumnHistory}, and where the rules go. A table's
 * settings have the rules of the columns that it shows, by name. Those of the others rest in its history, by id.
 *
 * @param next null after a drop
 * @param rules null if the settings keep theirs
 */
record ColumnSuccession(
        @Nullable Columns next,
        int newCount,
        List<ColumnHistory.Change> changes,
        @Nullable ColumnRules rules,
        List<RestingRule> resting,
        long merges) {
    /** @param restores whether the columns are an earlier version's, and not a new table's */
    static ColumnSuccession of(Draft draft, DraftPlacement placement, @Nullable Columns asked, boolean restores) {
        Table table = draft.table();
        Columns was = table.base().columns();
        Columns next = asked == null ? null : asked.numbered(table.standing().lastMillis());
        List<ColumnHistory.Change> changes =
                was == null || next == null ? List.of() : ColumnHistory.changesBetween(was, next);
        List<RestingRule> resting = table.lineage().columns().rules();
        int newCount = asked == null ? 0 : asked.newCount();
        long merges = table.lineage().trail().merges();
        if (was == null ? !restores : next != null && changes.isEmpty()) {
            return new ColumnSuccession(next, newCount, changes, null, resting, merges);
        }
        ColumnRules before = placement.rules();
        Map<Long, ColumnRule> all = byId(before, was, resting);
        Map<String, ColumnRule> shown = new HashMap<>();
        (next == null ? Map.<Long, String>of() : next.names())
                .forEach((id, name) -> shown.compute(name, (_, _) -> all.remove(id)));
        ColumnRules rules = new ColumnRules(shown);
        return new ColumnSuccession(next, newCount, changes, rules.equals(before) ? null : rules, resting(all), merges);
    }

    /** Only after a commit that leaves a table. */
    Columns columns() {
        return requireNonNull(next);
    }

    /** Takes the commit's base, with all else in place. */
    Base applyTo(Base base, ColumnHistory.Cause cause, long upload) {
        ColumnHistory.Step step = new ColumnHistory.Step(base.version(), cause, upload, merges, changes);
        return base.with(base.lineage().columns().and(step).with(resting))
                .with(base.lineage().standing().numbering(newCount));
    }

    /** Up to release 0.3.0, the rule of a removed column stayed in the settings under its name. */
    private static Map<Long, ColumnRule> byId(ColumnRules named, @Nullable Columns columns, List<RestingRule> resting) {
        Map<Long, ColumnRule> all = new LinkedHashMap<>();
        resting.forEach(each ->
                all.put(each.id(), Cbor.decode(Base64.getDecoder().decode(each.rule()), 0, ColumnRule.class)));
        List<Long> ids = columns == null ? List.of() : columns.ids();
        ids.forEach(all::remove);
        named.byColumn().forEach((name, rule) -> {
            int column = columns == null ? -1 : Schema.indexOf(columns.schema().columns(), name);
            all.put(column < 0 ? Columns.idOf(name) : ids.get(column), rule);
        });
        return all;
    }

    private static List<RestingRule> resting(Map<Long, ColumnRule> rules) {
        return rules.entrySet().stream()
                .skip(Math.max(0, rules.size() - Limits.STORED_COLUMNS))
                .map(each -> new RestingRule(
                        each.getKey(), Base64.getEncoder().encodeToString(Cbor.encode(each.getValue()))))
                .toList();
    }
}
