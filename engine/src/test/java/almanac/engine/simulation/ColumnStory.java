package almanac.engine.simulation;

import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.Edit;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Schema;
import almanac.format.snapshot.Commit;
import almanac.reference.Edited;
import almanac.reference.Place;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the contract says of a table's columns, given its steps up to one. It keeps no row of a removed column: an undo finds those in the
 * steps. Refusals are thrown.
 */
record ColumnStory(List<Ledger.Step> steps) {
    /**
     * How the columns of a file or a version become the table's.
     *
     * @param own those that it comes with
     * @param after the table's from its commit on
     * @param fits whether it has the table's columns, but for those that came or went while it was open
     * @param isAmbiguous whether one of its names meant another column at its declared base, or at this try
     * @param lacksReturned whether it is a replace without a column that has come back since its opening
     */
    record Fit(ColumnIds own, ColumnIds after, boolean fits, boolean isAmbiguous, boolean lacksReturned) {
        Fit(ColumnIds own, ColumnIds after) {
            this(own, after, true, false, false);
        }
    }

    private Ledger.Step last() {
        return steps.getLast();
    }

    ColumnIds after(ColumnChange change) {
        Model table = last().table();
        if (!table.exists()) {
            throw ErrorCode.TABLE_NOT_FOUND.because("");
        }
        ColumnIds ids = last().ids();
        Map<String, String> names = ids.names();
        for (String name : change.removed()) {
            if (!table.columns().contains(name)) {
                throw (name.equals(table.key()) ? ErrorCode.INVALID_REQUEST : ErrorCode.UNKNOWN_COLUMN).because("");
            }
            names.remove(ids.of(name));
        }
        change.renamed().forEach(rename -> {
            if (ids.of(rename.from()) == null) {
                throw ErrorCode.UNKNOWN_COLUMN.because("");
            }
            names.put(ids.of(rename.from()), rename.to());
        });
        change.added().forEach(name -> names.put(ColumnIds.added(name, table.version() + 1), name));
        if (Set.copyOf(names.values()).size() < names.size()) {
            throw ErrorCode.CONFLICT.because("");
        }
        return changed(names);
    }

    /** Takes back the change that made a version. {@code stands} is asked about the versions of merges. */
    ColumnIds afterUndoing(long version, LongPredicate stands) {
        int at = firstStepOf(version);
        List<Ledger.Step> later = steps.subList(at + 1, steps.size());
        if (!last().table().exists()) {
            throw ErrorCode.TABLE_NOT_FOUND.because("");
        }
        if (later.stream().anyMatch(Ledger.Step::beginsTenure)) {
            throw ErrorCode.CONFLICT.because("");
        }
        if (later.stream().anyMatch(Ledger.Step::isPurge)) {
            throw ErrorCode.VERSION_EXPIRED.because("");
        }
        Map<String, String> before = steps.get(at - 1).ids().spelledNames();
        Map<String, String> after = steps.get(at).ids().spelledNames();
        Map<String, String> names = last().ids().spelledNames();
        Set<String> others = new TreeSet<>(names.keySet());
        Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .filter(id -> !Objects.equals(before.get(id), after.get(id)))
                .filter(id -> after.containsKey(id) == names.containsKey(id))
                .toList()
                .forEach(id -> {
                    names.compute(id, (_, _) -> before.get(id));
                    others.remove(id);
                });
        if (names.equals(last().ids().spelledNames())) {
            throw ErrorCode.CONFLICT.because("");
        }
        boolean hidesCells = last().ids().byName().entrySet().stream()
                .anyMatch(column -> !names.containsKey(column.getValue()) && isWrittenAfter(at, column.getKey()));
        boolean losesAHold = names.keySet().stream()
                .anyMatch(id -> !last().ids().has(id) && (hasLostAnEdit(id) || hasHiddenAMerge(id, stands)));
        if (hidesCells || losesAHold) {
            throw ErrorCode.CONFLICT.because("");
        }
        names.replaceAll((_, name) -> Schema.fold(name));
        return changed(ColumnIds.withFreeNames(names, others));
    }

    /** Any merge counts, and an edit that still holds a value in the column. */
    private boolean isWrittenAfter(int step, String column) {
        long version = steps.get(step).table().version();
        return new Meanwhile(steps.subList(step + 1, steps.size())).merges() > 0
                || last().table().edited().values().stream()
                        .map(held -> held.places().get(column))
                        .anyMatch(place -> place != null
                                && place.version() > version
                                && !place.value().isEmpty());
    }

    /** Whether an upload has ended an edit of a removed column, and no put, deletion or clear of its key has come since. */
    private boolean hasLostAnEdit(String id) {
        Set<String> lost = new TreeSet<>();
        for (int at = lastStepWith(id) + 2; at < steps.size(); at++) {
            Ledger.Step step = steps.get(at);
            Set<String> ended = holding(id, steps.get(at - 1));
            ended.removeAll(holding(id, step));
            lost.addAll(step.replaced() == null ? Set.of() : ended);
            step.edits().stream()
                    .filter(edit ->
                            List.of(Edit.Op.PUT, Edit.Op.DELETE, Edit.Op.CLEAR).contains(edit.op()))
                    .forEach(edit -> lost.remove(edit.key()));
        }
        return !lost.isEmpty();
    }

    /** Whether a merge of the level before has hidden one that still stands for a cell of a removed column. */
    private boolean hasHiddenAMerge(String id, LongPredicate stands) {
        return steps.subList(lastStepWith(id) + 1, steps.size()).stream()
                .filter(step -> step.replaced() != null)
                .flatMapToLong(step -> step.replaced().merging.hidden().carriedIn((Place.REMOVED + id)::equals))
                .anyMatch(stands);
    }

    /**
     * Whether the undo of a change may be refused for merges that came while one of its columns was removed: one is unrecorded or
     * ended an edit, and the removal has left the history. Or one took out a row whose edit there is gone, since the put or deletion that
     * gave that up may have settled. Or an unrecorded one has followed another merge, which it may have hidden.
     */
    boolean mayRefuseUndoing(long version, LongPredicate mayHaveLeftHistory) {
        ColumnIds before = steps.get(firstStepOf(version) - 1).ids();
        boolean hasUnrecordedMerge = new Meanwhile(steps).hasUnrecordedMerge();
        boolean mayHaveHidden = IntStream.range(firstStepOf(version), steps.size())
                .anyMatch(at -> new Meanwhile(steps.subList(at, at + 1)).hasUnrecordedMerge()
                        && new Meanwhile(steps.subList(0, at)).merges() > 0);
        return before.byName().values().stream()
                .filter(id -> !last().ids().has(id)
                        && !steps.get(firstStepOf(version)).ids().has(id))
                .anyMatch(id -> {
                    int at = lastStepWith(id) + 1;
                    Set<String> keys = holding(id, steps.get(at));
                    keys.removeAll(holding(id, last()));
                    return mayHaveHidden
                            || steps.subList(at, steps.size()).stream()
                                    .filter(step -> step.replaced() != null)
                                    .anyMatch(step -> (mayHaveLeftHistory.test(steps.get(at)
                                                            .table()
                                                            .version())
                                                    && (hasUnrecordedMerge
                                                            || step.replaced()
                                                                    .meeting
                                                                    .endsAnEdit()))
                                            || keys.stream()
                                                    .filter(step.replaced().named)
                                                    .anyMatch(key ->
                                                            !step.table().file().containsKey(key)));
                });
    }

    /** The keys that have an edit of a removed column. */
    private static Set<String> holding(String id, Ledger.Step step) {
        Map<String, Edited> edited = new TreeMap<>(step.table().edited());
        edited.values().removeIf(held -> !held.places().containsKey(Place.REMOVED + id));
        return edited.keySet();
    }

    private int lastStepWith(String id) {
        int at = steps.size() - 1;
        while (at >= 0 && !steps.get(at).ids().has(id)) {
            at--;
        }
        return at;
    }

    /** Whether a request has added or brought back any column that the table shows. */
    boolean hasGainedAny() {
        return cameOrWent(steps).stream().anyMatch(last().ids()::has);
    }

    /** Whether the table had a column up to a version, be it as a removed one. */
    boolean hadBy(long version, String id) {
        return steps.subList(0, firstStepOf(version) + 1).stream()
                .anyMatch(step -> step.ids().has(id));
    }

    private ColumnIds changed(Map<String, String> names) {
        ColumnIds was = last().ids();
        return ColumnIds.of(
                names, was.isAsSent() && names.keySet().equals(was.names().keySet()));
    }

    /** The names that a change gives, to the columns that return too. */
    Map<String, String> renames(ColumnIds next) {
        return last().ids().namesReturningIn(next);
    }

    /** The next version, with those columns. No row comes or goes. */
    Model tableWith(ColumnIds next) {
        Model table = last().table().inColumns(renames(next), next.byName().keySet());
        for (String name : next.byName().keySet()) {
            if (!last().ids().has(next.of(name))) {
                table = withCellsBack(table, name, next.of(name));
            }
        }
        return table.numbered(table.version() + 1);
    }

    /** A removed column's cells stay with their rows, in the file and in the table, for as long as those do. */
    private Model withCellsBack(Model table, String name, String id) {
        int at = lastStepWith(id);
        List<Ledger.Step> since = steps.subList(at + 1, steps.size());
        if (at < 0 || since.stream().anyMatch(step -> step.beginsTenure() || step.isPurge())) {
            return table;
        }
        Model was = steps.get(at).table();
        String old = steps.get(at).ids().names().get(id);
        Map<String, String> filed = cells(was.file(), old);
        Map<String, String> shown = cells(was.rows(), old);
        for (Ledger.Step step : since) {
            for (Edit edit : step.edits()) {
                if (edit.op() == Edit.Op.DELETE || edit.op() == Edit.Op.CLEAR) {
                    shown.remove(edit.key());
                }
            }
            Model then = step.table();
            then.rows().keySet().forEach(key -> shown.putIfAbsent(key, filed.getOrDefault(key, "")));
            if (step.replaced() != null) {
                filed.keySet().retainAll(then.file().keySet());
                shown.keySet().retainAll(then.rows().keySet());
                shown.keySet()
                        .removeIf(key ->
                                step.replaced().named.test(key) && then.file().containsKey(key));
            }
        }
        table.edited().forEach((key, held) -> {
            Place place = held.places().get(name);
            shown.compute(key, (_, cell) -> place != null ? place.value() : cell);
        });
        filed.forEach(shown::putIfAbsent);
        Model back = table.withCells(name, shown, filed, cells(was.erased(), old));
        Map<String, String> filedThen = cells(was.file(), old);
        Map<String, String> filedNow = cells(back.file(), name);
        Map<String, Edited> edited = new TreeMap<>(back.edited());
        edited.replaceAll((key, held) -> held.withCellBack(name, filedThen.get(key), filedNow.get(key)));
        return back.with(edited);
    }

    private static Map<String, String> cells(Map<String, Map<String, String>> rows, String column) {
        Map<String, String> cells = new HashMap<>();
        rows.forEach((key, row) -> cells.put(key, row.get(column)));
        return cells;
    }

    /** Of an upload whose header may have the names of any version since that one. */
    Fit ofFile(Ask ask, long openedAt, long triedAt) {
        Intent.Replace file = (Intent.Replace) ask.intent;
        Set<String> header = new TreeSet<>(Schema.folded(file.parts().getFirst().header().stream()));
        header.remove(Csv.DELETE_COLUMN);
        Model table = last().table();
        if (!table.exists()) {
            if (!ask.renames().isEmpty()) {
                throw ErrorCode.UNKNOWN_COLUMN.because("");
            }
            header.remove(file.key());
            ColumnIds first = ColumnIds.first(Model.of(file.key(), header, Map.of()));
            return new Fit(first, first);
        }
        List<Ledger.Step> since = steps.subList(Math.min(firstStepOf(openedAt), steps.size() - 1), steps.size());
        List<Map<String, String>> namings = new ArrayList<>();
        since.forEach(step -> {
            if (!step.table().exists()) {
                namings.clear();
            } else {
                namings.add(step.ids().names());
            }
        });
        Map<String, String> given = givenNames(ask.renames(), namings);
        namings.forEach(names -> {
            names.entrySet()
                    .removeIf(each -> !given.containsKey(each.getKey()) && given.containsValue(each.getValue()));
            given.forEach(names::replace);
        });
        Map<String, String> own = new TreeMap<>(naming(namings, header));
        own.values().retainAll(header);
        header.stream()
                .filter(name -> !own.containsValue(name))
                .toList()
                .forEach(name -> own.put(ColumnIds.added(name, table.version() + 1), name));

        Map<String, String> meant = new HashMap<>(ColumnIds.of(own, true).byName());
        meant.values().removeAll(given.keySet());
        Map<String, String> renamed = ColumnIds.of(given, true).byName();
        ask.renames().forEach((from, to) -> meant.put(from, renamed.get(to)));
        Long base = ask.options().base();
        boolean isAmbiguous = (base != null && base < openedAt && meantOthersAt(base, meant))
                || (openedAt < triedAt && meantOthersAt(triedAt, meant));

        Set<String> changed = cameOrWent(since);
        Map<String, String> present = last().ids().names();
        given.forEach(present::replace);
        Map<String, String> after = new TreeMap<>(present);
        after.keySet().removeIf(id -> !own.containsKey(id) && !changed.contains(id));
        own.forEach((id, name) -> {
            if (!changed.contains(id)) {
                after.putIfAbsent(id, name);
            }
        });
        boolean fits = after.equals(present);
        if (ask.isMerge()) {
            return new Fit(ColumnIds.of(own, true), last().ids(), fits, isAmbiguous, false);
        }
        // It may have been opened before there was a table.
        long first = since.stream()
                .map(Ledger.Step::table)
                .filter(Model::exists)
                .findFirst()
                .orElseThrow()
                .version();
        boolean lacksReturned =
                changed.stream().anyMatch(id -> present.containsKey(id) && !own.containsKey(id) && hadBy(first, id));
        if (Set.copyOf(after.values()).size() < after.size()) {
            throw (ask.options().allowSchemaChange() || fits ? ErrorCode.CONFLICT : ErrorCode.SCHEMA_MISMATCH)
                    .because("");
        }
        return new Fit(
                ColumnIds.of(own, true),
                ColumnIds.of(after, after.keySet().equals(own.keySet())),
                fits,
                isAmbiguous,
                lacksReturned);
    }

    /**
     * Whether a name that an upload uses meant another column at its declared base, or at the table's making if that came later.
     *
     * @param meant the columns that they mean now
     */
    private boolean meantOthersAt(long base, Map<String, String> meant) {
        ColumnIds then = steps.subList(firstStepOf(base), steps.size()).stream()
                .filter(step -> step.table().exists())
                .map(Ledger.Step::ids)
                .findFirst()
                .orElseThrow();
        return meant.keySet().stream()
                .anyMatch(name -> then.of(name) != null && !then.of(name).equals(meant.get(name)));
    }

    /** By id. The old names are those of the first version that they fit. */
    private static Map<String, String> givenNames(Map<String, String> renames, List<Map<String, String>> namings) {
        ErrorCode refusal = null;
        for (Map<String, String> names : namings) {
            Map<String, String> given = new HashMap<>();
            names.forEach((id, name) -> given.compute(id, (_, _) -> renames.get(name)));
            Map<String, String> after = new HashMap<>(names);
            after.putAll(given);
            if (given.size() == renames.size() && Set.copyOf(after.values()).size() == after.size()) {
                return given;
            }
            refusal = Objects.requireNonNullElse(
                    refusal, given.size() < renames.size() ? ErrorCode.UNKNOWN_COLUMN : ErrorCode.INVALID_REQUEST);
        }
        throw Objects.requireNonNull(refusal).because("");
    }

    /** The first that has just the header's names, or else all of them. Otherwise each name means the first column that had it. */
    private static Map<String, String> naming(List<Map<String, String>> namings, Set<String> header) {
        return Stream.concat(
                        namings.stream()
                                .filter(names -> Set.copyOf(names.values()).equals(header)),
                        namings.stream().filter(names -> names.values().containsAll(header)))
                .findFirst()
                .orElseGet(() -> {
                    Map<String, String> mixed = new TreeMap<>();
                    namings.forEach(names -> names.forEach((id, name) -> {
                        if (header.contains(name) && !mixed.containsValue(name)) {
                            mixed.putIfAbsent(id, name);
                        }
                    }));
                    return mixed;
                });
    }

    private static Set<String> cameOrWent(List<Ledger.Step> since) {
        Set<String> changed = new TreeSet<>();
        for (int at = 1; at < since.size(); at++) {
            ColumnIds before = since.get(at - 1).ids();
            ColumnIds after = since.get(at).ids();
            if (since.get(at).kind() == Commit.Kind.COLUMNS) {
                Stream.concat(before.byName().values().stream(), after.byName().values().stream())
                        .filter(id -> before.has(id) != after.has(id))
                        .forEach(changed::add);
            }
        }
        return changed;
    }

    /** Of a restore or an undo, which follows the changes after its base. An undo of a table's making brings no columns of its own. */
    Fit ofVersion(long version, long base) {
        Ledger.Step source = steps.get(firstStepOf(version));
        ColumnIds now = last().ids();
        if (!source.table().exists()) {
            ColumnIds same = new ColumnIds(now.byName(), true);
            return new Fit(same, same);
        }
        Map<String, String> then = steps.get(firstStepOf(base)).ids().names();
        Map<String, String> names = source.ids().names();
        Set<String> later = new TreeSet<>();
        if (last().table().exists() && steps.get(firstStepOf(base)).table().exists()) {
            String key = source.ids().of(source.table().key());
            names.keySet().removeIf(id -> then.containsKey(id) && !now.has(id) && !id.equals(key));
            now.names().forEach((id, name) -> {
                if (!then.containsKey(id) || (!then.get(id).equals(name) && names.containsKey(id))) {
                    names.put(id, name);
                    later.add(id);
                }
            });
        }
        boolean isAsSent = source.ids().isAsSent()
                && names.keySet().equals(source.ids().names().keySet());
        return new Fit(source.ids(), ColumnIds.of(ColumnIds.withFreeNames(names, later), isAsSent));
    }

    /** Whether a merge came after a version, while the table was without one of these columns. */
    boolean hadMergeWithout(ColumnIds columns, long base) {
        ColumnIds atBase = steps.get(firstStepOf(base)).ids();
        return steps.subList(firstStepOf(base) + 1, steps.size()).stream()
                .filter(step -> step.replaced() != null && step.replaced().isMerge && !step.isPurge())
                .anyMatch(step -> columns.byName().values().stream()
                        .anyMatch(id -> atBase.has(id)
                                && last().ids().has(id)
                                && !step.ids().has(id)));
    }

    /** The last step, if the version is yet to come. */
    private int firstStepOf(long version) {
        int at = steps.size() - 1;
        while (at > 0 && steps.get(at - 1).table().version() >= version) {
            at--;
        }
        return at;
    }
}
