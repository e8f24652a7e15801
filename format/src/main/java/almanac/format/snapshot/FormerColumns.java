package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.cells.Columns;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.snapshot.ColumnHistory.Cause;
import almanac.format.snapshot.ColumnHistory.Change;
import almanac.format.snapshot.ColumnHistory.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Gives ids to the columns of bases before version 7, which knew them only by name. A column's id follows from the last name that it had
 * in such a base, so an earlier version's columns take theirs through the renames since.
 */
final class FormerColumns {
    private FormerColumns() {}

    /** The columns of an earlier version of the table that has this history. */
    static Columns identify(ColumnHistory history, long version, Columns own) {
        if (!own.hasOnlyNames()) {
            return own;
        }
        Map<String, Long> renamed = new HashMap<>();
        history.stepsAfter(version).stream()
                .filter(step -> step.cause() == Cause.FORMER_FILE)
                .flatMap(step -> step.changes().stream())
                .forEach(change -> Stream.ofNullable(change.before())
                        .forEach(name -> renamed.putIfAbsent(Schema.fold(name), change.id())));
        return renamed.isEmpty()
                ? own
                : Columns.of(
                        own.schema(),
                        own.schema().columns().stream()
                                .map(name -> idOf(name, renamed))
                                .toList());
    }

    /** Of a table of which only its last file's renames are known. */
    static ColumnHistory of(long version, List<Rename> renames) {
        return historyOf(new TreeMap<>(Map.of(version, renames)), 0, List.of());
    }

    /** Versions 5 and 6 have each commit's renames, and the columns that were added without a file. */
    static ColumnHistory decode(Decoder in) {
        SortedMap<Long, List<Rename>> renames = new TreeMap<>();
        in.list(from -> Map.entry(from.number(), from.list(Rename::decode)))
                .forEach(each -> renames.put(each.getKey(), each.getValue()));
        return historyOf(renames, in.number(), in.list(from -> added(from.text(), from.number(), from.number())));
    }

    /**
     * Version 4 has the last 64 renames, and the tenure has those of its upload, which may be more.
     *
     * @param merges how many the table has had, of which any may have come before an added column
     */
    static ColumnHistory decodeFormat4(Decoder in, long tenure, List<Rename> ofTenure, long merges) {
        SortedMap<Long, List<Rename>> renames = new TreeMap<>();
        in.list(from -> Map.entry(Rename.decode(from), from.number()))
                .forEach(each -> renames.computeIfAbsent(each.getValue(), _ -> new ArrayList<>())
                        .add(each.getKey()));
        renames.merge(tenure, ofTenure, (own, other) -> own.size() >= other.size() ? own : other);
        return historyOf(renames, 0, in.list(from -> added(from.text(), from.number(), merges)));
    }

    private static Step added(String name, long version, long merges) {
        return new Step(version, Cause.REQUEST, 0, merges, List.of(new Change(Columns.idOf(name), null, name)));
    }

    private static ColumnHistory historyOf(SortedMap<Long, List<Rename>> renames, long forgotten, List<Step> added) {
        List<Step> steps = new ArrayList<>(added);
        Map<String, Long> ids = new HashMap<>();
        renames.reversed().forEach((version, own) -> {
            List<Rename> all = withDisplaced(version, own);
            List<Change> changes = all.stream()
                    .map(rename -> new Change(idOf(rename.to(), ids), rename.from(), rename.to()))
                    .toList();
            for (int index = 0; index < all.size(); index++) {
                ids.put(Schema.fold(all.get(index).from()), changes.get(index).id());
            }
            if (!changes.isEmpty()) {
                steps.add(new Step(version, Cause.FORMER_FILE, 0, 0, changes));
            }
        });
        steps.sort(Comparator.comparingLong(Step::version));
        return new ColumnHistory(List.copyOf(steps), forgotten, List.of());
    }

    /** A removed column rested under its name. If a rename took that, the column and its rule got this one. */
    private static List<Rename> withDisplaced(long version, List<Rename> renames) {
        Set<String> givenUp = Schema.folded(renames.stream().map(Rename::from));
        Stream<Rename> displaced = renames.stream()
                .map(Rename::to)
                .filter(name -> !givenUp.contains(Schema.fold(name)))
                .map(name -> new Rename(name, name + " (before version " + version + ")"));
        return Stream.concat(renames.stream(), displaced).toList();
    }

    private static long idOf(String name, Map<String, Long> renamed) {
        Long id = renamed.get(Schema.fold(name));
        return id != null ? id : Columns.idOf(name);
    }
}
