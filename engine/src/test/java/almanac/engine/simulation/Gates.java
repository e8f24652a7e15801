package almanac.engine.simulation;

import almanac.engine.core.ColumnRule;
import almanac.engine.core.EditPolicy;
import almanac.engine.protocol.Edit;
import almanac.reference.ChangeLimit;
import almanac.reference.Edited;
import java.util.Map;
import java.util.TreeMap;

/** What a table's rules, {@code max_removed_percent} and {@code max_changed_percent} hold back, by the contract. Its rules know no types. */
record Gates(EditPolicy policy) {
    boolean refuse(Batch batch, Model table) {
        return batch.edits().stream()
                .anyMatch(edit ->
                        refuse(edit.op() == Edit.Op.PUT ? Model.project(edit.row(), table.columns()) : edit.row()));
    }

    /** @param names for each column of its header that a rule may hold, the name of that rule */
    boolean refuse(Intent.Replace file, Map<String, String> names) {
        return file.parts().stream()
                .flatMap(part -> part.rows().stream())
                .anyMatch(row -> !Csv.isRemoval(row)
                        && names.keySet().stream().anyMatch(name -> refuse(Map.of(names.get(name), row.get(name)))));
    }

    boolean refuseRemovals(Model previous, Model next) {
        long removed = previous.file().keySet().stream()
                .filter(key -> !next.file().containsKey(key))
                .count();
        return policy.maxRemovedPercent() != null
                && 100 * removed > policy.maxRemovedPercent() * previous.file().size();
    }

    /** The previous file is in its own columns. */
    boolean refuseChanges(Model previous, Map<String, String> renames, Model next) {
        Map<String, Map<String, String>> renamed = new TreeMap<>(previous.file());
        renamed.replaceAll((_, row) -> Edited.not(row).renamed(renames).row());
        return policy.changeLimit() != null && new ChangeLimit(policy.changeLimit()).refuses(renamed, next.file());
    }

    private boolean refuse(Map<String, String> cells) {
        return policy.effectiveRules().byColumn().entrySet().stream()
                .anyMatch(
                        rule -> cells.containsKey(rule.getKey()) && !passes(cells.get(rule.getKey()), rule.getValue()));
    }

    private static boolean passes(String cell, ColumnRule rule) {
        return cell.isEmpty()
                ? !rule.required()
                : (rule.oneOf() == null || rule.oneOf().contains(cell))
                        && (rule.maxLength() == null || cell.length() <= rule.maxLength());
    }
}
