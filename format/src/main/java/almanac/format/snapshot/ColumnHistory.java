package almanac.format.snapshot;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Tells which of a table's present columns each column of an earlier version is. Uploads, edits, rules, restores and undos all ask here.
 *
 * <p>A column keeps its name until a {@link Step} gives it another. One that is removed <em>rests</em> under its name, and a
 * later column of that name is the same one.
 *
 * @param steps oldest first
 * @param forgottenThrough the last step that is no longer among them, or 0
 * @param added the columns that were added without a file, oldest first, under their present names
 */
public record ColumnHistory(List<Step> steps, long forgottenThrough, List<Added> added) {
    public static final ColumnHistory NONE = new ColumnHistory(List.of(), 0, List.of());

    /** Beyond the steps that are owed, it keeps as many as have no more renames than this. */
    private static final int SPARE_RENAMES = 256;

    /** The renames of one commit, which happen together. Those of a restore or an undo may be of resting columns. */
    public record Step(long version, List<Rename> renames) {
        /** For each name that it takes, the one under which a column that rested there goes on resting. */
        public List<Rename> displaced() {
            Set<String> givenUp = Schema.folded(renames.stream().map(Rename::from));
            return renames.stream()
                    .map(Rename::to)
                    .filter(name -> !givenUp.contains(Schema.fold(name)))
                    .map(name -> new Rename(name, name + " (before version " + version + ")"))
                    .toList();
        }

        private List<Rename> all() {
            return Stream.concat(renames.stream(), displaced().stream()).toList();
        }
    }

    /** @param merges the {@link Trail#merges} until then, whose rows came without it */
    public record Added(String column, long version, long merges) {}

    /** After a commit. It keeps at least so many of the last steps. */
    public ColumnHistory after(Step step, int owedSteps) {
        if (step.renames().isEmpty()) {
            return this;
        }
        List<Step> all = new ArrayList<>(steps);
        all.add(step);
        long forgotten = forgottenThrough;
        while (all.size() > Math.max(1, owedSteps)
                && all.stream().mapToInt(each -> each.renames().size()).sum() > SPARE_RENAMES) {
            forgotten = all.removeFirst().version();
        }
        Map<String, String> names = Rename.byOldName(step.all());
        return new ColumnHistory(
                List.copyOf(all),
                forgotten,
                added.stream()
                        .map(each -> new Added(
                                names.getOrDefault(Schema.fold(each.column()), each.column()),
                                each.version(),
                                each.merges()))
                        .toList());
    }

    /** After the commit that gave the table these columns, of which the last so many are new. */
    public ColumnHistory widened(Schema schema, int count, long version, long merges) {
        List<String> names = schema.columns();
        Set<String> old = Schema.folded(names.stream().limit(names.size() - count));
        Stream<Added> staying = added.stream().filter(each -> old.contains(Schema.fold(each.column())));
        Stream<Added> fresh = names.stream().skip(names.size() - count).map(name -> new Added(name, version, merges));
        return new ColumnHistory(
                steps, forgottenThrough, Stream.concat(staying, fresh).toList());
    }

    /** The last version that added any, or 0. */
    public long widenedAt() {
        return added.isEmpty() ? 0 : added.getLast().version();
    }

    /** Those of the present columns that were added after a version. */
    public List<Added> addedAfter(long version, Schema present) {
        if (widenedAt() <= version) {
            return List.of();
        }
        Set<String> names = Schema.folded(present.columns().stream());
        return added.stream()
                .filter(each -> each.version() > version && names.contains(Schema.fold(each.column())))
                .toList();
    }

    /** Whether it has every step after a version. What it says of any other version may be wrong. */
    public boolean reaches(long version) {
        return version >= forgottenThrough;
    }

    public boolean hasRenamesAfter(long version) {
        return !reaches(version) || !stepsAfter(version).isEmpty();
    }

    public List<Step> stepsAfter(long version) {
        return steps.stream().filter(step -> step.version() > version).toList();
    }

    /**
     * The renames that give the present columns the names which they had at a version, whose columns are {@code then}. A column that came
     * since, and that has one of those names, takes a free one.
     */
    public List<Rename> backTo(long version, Schema then, Schema present) {
        Set<String> returning = Schema.folded(then.columns().stream());
        Set<String> live = Schema.folded(present.columns().stream());
        List<Rename> back = new ArrayList<>(inverseSince(version).stream()
                .filter(each -> live.contains(Schema.fold(each.from())) && returning.contains(Schema.fold(each.to())))
                .toList());
        Set<String> inTheWay = Schema.folded(back.stream().map(Rename::to));
        inTheWay.removeAll(Rename.byOldName(back).keySet());
        Set<String> taken = new HashSet<>(live);
        taken.addAll(returning);
        for (String column : present.columns()) {
            if (inTheWay.contains(Schema.fold(column))) {
                String free = column + " (added since)";
                for (int number = 2; !taken.add(Schema.fold(free)); number++) {
                    free = column + " (added since " + number + ")";
                }
                back.add(new Rename(column, free));
            }
        }
        return back;
    }

    /**
     * The renames of {@link #backTo}, with those of the resting columns that return or that have a rule.
     *
     * @param present the names of the table's columns, or none if it is dropped
     * @param next its columns from now on
     * @param ruled the names under which it has rules
     */
    public List<Rename> withResting(
            List<Rename> back, long version, List<String> present, Schema next, Collection<String> ruled) {
        Set<String> live = Schema.folded(present.stream());
        Set<String> taken = Schema.folded(back.stream().map(Rename::to));
        Set<String> withRule = Schema.folded(ruled.stream());
        Set<String> staying = new HashSet<>(live);
        staying.removeAll(Rename.byOldName(back).keySet());
        Set<String> returning = Schema.folded(next.columns().stream());
        returning.removeAll(staying);
        Stream<Rename> resting = inverseSince(version).stream().filter(each -> {
            String from = Schema.fold(each.from());
            String to = Schema.fold(each.to());
            return !live.contains(from) && !taken.contains(to) && (returning.contains(to) || withRule.contains(from));
        });
        return Stream.concat(back.stream(), resting).toList();
    }

    /** From the present name of each column that has had another since a version, be it resting, to its name then. */
    private List<Rename> inverseSince(long version) {
        Map<String, Rename> byPresentName = new LinkedHashMap<>();
        Set<String> givenUp = new HashSet<>();
        for (Step step : stepsAfter(version)) {
            Map<String, Rename> moved = new LinkedHashMap<>();
            for (Rename rename : step.all()) {
                Rename earlier = byPresentName.remove(Schema.fold(rename.from()));
                // A name that is given up again, and that no rename gave, is that of a column which came since.
                if (givenUp.add(Schema.fold(rename.from())) || earlier != null) {
                    moved.put(
                            Schema.fold(rename.to()),
                            new Rename(rename.to(), earlier == null ? rename.from() : earlier.to()));
                }
            }
            step.all().forEach(rename -> givenUp.add(Schema.fold(rename.to())));
            byPresentName.putAll(moved);
        }
        return byPresentName.values().stream()
                .filter(each -> !each.from().equals(each.to()))
                .toList();
    }

    /** Of a table of which only its last file's renames are known. */
    static ColumnHistory of(Step step) {
        return NONE.after(step, 1);
    }

    void encode(Encoder out) {
        out.list(steps, (step, to) -> to.number(step.version()).list(step.renames(), Rename::encode))
                .number(forgottenThrough)
                .list(
                        added,
                        (each, to) ->
                                to.text(each.column()).number(each.version()).number(each.merges()));
    }

    static ColumnHistory decode(Decoder in) {
        return new ColumnHistory(
                in.list(from -> new Step(from.number(), from.list(Rename::decode))),
                in.number(),
                in.list(from -> new Added(from.text(), from.number(), from.number())));
    }

    /**
     * Format 4 has the last 64 renames, and the tenure has those of its upload, which may be more.
     *
     * @param merges how many the table has had, of which any may have come before an added column
     */
    static ColumnHistory decodeFormat4(Decoder in, Step ofTenure, long merges) {
        SortedMap<Long, List<Rename>> byVersion = new TreeMap<>();
        in.list(from -> Map.entry(Rename.decode(from), from.number()))
                .forEach(each -> byVersion
                        .computeIfAbsent(each.getValue(), _ -> new ArrayList<>())
                        .add(each.getKey()));
        if (!ofTenure.renames().isEmpty()) {
            byVersion.merge(
                    ofTenure.version(), ofTenure.renames(), (own, other) -> own.size() >= other.size() ? own : other);
        }
        return new ColumnHistory(
                byVersion.entrySet().stream()
                        .map(each -> new Step(each.getKey(), List.copyOf(each.getValue())))
                        .toList(),
                0,
                in.list(from -> new Added(from.text(), from.number(), merges)));
    }
}
