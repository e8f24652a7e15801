package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Columns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A log of the names that a table's {@link Columns} have had. An upload that was opened earlier reads its header by it, and an undo finds
 * in it what to take back or to follow.
 *
 * @param steps oldest first
 * @param forgottenThrough the last step that is no longer among them, or 0
 * @param rules those of removed columns, for their return. Oldest first
 */
public record ColumnHistory(List<Step> steps, long forgottenThrough, List<RestingRule> rules) {
    public static final ColumnHistory NONE = new ColumnHistory(List.of(), 0, List.of());

    /** It keeps its last step, and as many others as have no more changes than this in all. */
    private static final int MOST_CHANGES = 1024;

    /** Stored by position. */
    public enum Cause {
        /** A replace, a restore or an undo of either. */
        FILE,
        /** A change of columns, or its undo. */
        REQUEST,
        /** A file of a release whose columns had no ids. Only its renames are known: see {@link FormerColumns}. */
        FORMER_FILE
    }

    /** A null name is that of a column which the table doesn't show. */
    public record Change(
            long id, @Nullable String before, @Nullable String after) {}

    /** @param merges the {@link Trail#merges} until then */
    public record Step(long version, Cause cause, long upload, long merges, List<Change> changes) {}

    /** @param rule in the engine's own form */
    public record RestingRule(long id, String rule) {}

    public static List<Change> changesBetween(Columns was, Columns now) {
        if (was.equals(now)) {
            return List.of();
        }
        Map<Long, String> before = was.names();
        Map<Long, String> after = now.names();
        return Stream.concat(before.keySet().stream(), after.keySet().stream())
                .distinct()
                .map(id -> new Change(id, before.get(id), after.get(id)))
                .filter(change -> !Objects.equals(change.before, change.after))
                .toList();
    }

    public ColumnHistory and(Step step) {
        if (step.changes.isEmpty()) {
            return this;
        }
        List<Step> all = new ArrayList<>(steps);
        all.add(step);
        long forgotten = forgottenThrough;
        for (int count = all.stream().mapToInt(each -> each.changes.size()).sum();
                count > MOST_CHANGES && all.size() > 1; ) {
            forgotten = all.getFirst().version;
            count -= all.removeFirst().changes.size();
        }
        return new ColumnHistory(List.copyOf(all), forgotten, rules);
    }

    public ColumnHistory with(List<RestingRule> next) {
        return new ColumnHistory(steps, forgottenThrough, next);
    }

    /** The last version that changed the columns of a table that existed, or 0. */
    public long changedAt() {
        return steps.isEmpty() ? 0 : steps.getLast().version;
    }

    /**
     * For each of the table's columns, a version from which it has had its present name, or 0 if it never had another. The restore of
     * a dropped table makes no step, so any restore may have given a column one of its earlier names.
     */
    public List<Long> namedAt(Columns present, long restoredAt) {
        Map<Long, Long> versions = new HashMap<>();
        steps.forEach(step -> step.changes.forEach(change -> versions.put(change.id, step.version)));
        return present.ids().stream()
                .map(id -> versions.getOrDefault(id, forgottenThrough))
                .map(version -> version == 0 ? 0 : Math.max(version, restoredAt))
                .toList();
    }

    /** Whether it has every step after a version. What it says of any other version may be wrong. */
    public boolean reaches(long version) {
        return version >= forgottenThrough;
    }

    public List<Step> stepsAfter(long version) {
        return steps.stream().filter(step -> step.version > version).toList();
    }

    /** Null unless that upload is a change of columns that it still has. */
    public @Nullable Step requestOf(long upload) {
        return steps.stream()
                .filter(step -> step.cause == Cause.REQUEST && step.upload == upload && upload != 0)
                .findAny()
                .orElse(null);
    }

    /** The columns that requests have added or removed after a version. */
    public Set<Long> addedOrRemovedAfter(long version) {
        return stepsAfter(version).stream()
                .filter(step -> step.cause == Cause.REQUEST)
                .flatMap(step -> step.changes.stream())
                .filter(change -> change.before == null || change.after == null)
                .map(Change::id)
                .collect(Collectors.toSet());
    }

    /** The columns that the table had up to a version, be it as removed ones, and that a request has brought back since. */
    public Set<Long> returnedAfter(long version) {
        Set<Long> older = new HashSet<>();
        Set<Long> added = new HashSet<>();
        Set<Long> returned = new HashSet<>();
        for (Step step : steps) {
            for (Change change : step.changes) {
                if (change.before != null || step.version <= version) {
                    older.add(change.id);
                } else if (!older.contains(change.id)) {
                    added.add(change.id);
                } else if (step.cause == Cause.REQUEST) {
                    returned.add(change.id);
                }
            }
        }
        returned.removeAll(added);
        return returned;
    }

    /** The table's names by id at a version, and after each later step, in maps of the caller's own. */
    public List<Map<Long, String>> namesSince(long version, Columns present) {
        List<Map<Long, String>> all = new ArrayList<>(List.of(present.names()));
        for (Step step : stepsAfter(version).reversed()) {
            Map<Long, String> names = new LinkedHashMap<>(all.getLast());
            step.changes.forEach(change -> names.compute(change.id, (_, _) -> change.before));
            all.add(names);
        }
        return all.reversed();
    }

    /** For a version that is only read. */
    ColumnHistory onlyFormerAt(long version) {
        return new ColumnHistory(
                steps.stream()
                        .filter(step -> step.cause == Cause.FORMER_FILE && step.version == version)
                        .toList(),
                0,
                List.of());
    }

    @SuppressWarnings("EnumOrdinal")
    void encode(Encoder out) {
        out.list(
                        steps,
                        (step, to) -> to.number(step.version)
                                .number(step.cause.ordinal())
                                .number(step.upload)
                                .number(step.merges)
                                .list(step.changes, ColumnHistory::encode))
                .number(forgottenThrough)
                .list(rules, (each, to) -> to.number(each.id).text(each.rule));
    }

    private static void encode(Change change, Encoder out) {
        out.number(change.id);
        Stream.of(change.before, change.after)
                .forEach(name -> out.list(Stream.ofNullable(name).toList(), (text, to) -> to.text(text)));
    }

    @SuppressWarnings("EnumOrdinal")
    static ColumnHistory decode(Decoder in) {
        return new ColumnHistory(
                in.list(from -> new Step(
                        from.number(),
                        Cause.values()[from.count()],
                        from.number(),
                        from.number(),
                        from.list(each -> new Change(each.number(), nameIn(each), nameIn(each))))),
                in.number(),
                in.list(from -> new RestingRule(from.number(), from.text())));
    }

    private static @Nullable String nameIn(Decoder in) {
        return in.flag() ? in.text() : null;
    }
}
