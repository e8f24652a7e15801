package almanac.engine.simulation;

import almanac.engine.core.EditPolicy;
import almanac.format.snapshot.Standing;
import almanac.reference.Merges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Tells whose hours were over when a replace was opened. The cluster's time may lose some of the true time but gains none, so
 * the answer is a range. Merges lapse in the order of their versions.
 */
final class MergeHours {
    /** The hours on which a merge runs from a time on. They are a range while it is in doubt whose table has it. */
    private record Period(double least, double most, long sinceMillis) {}

    /** One merge. It runs on the hours of the table that has it, also after that one's drop. */
    private final class Merge {
        final long sentMillis;
        final long savedMillis;

        /** Without one, the cluster knows a dropped table's hours only from its history. */
        final boolean hasLine;

        final List<Period> periods = new ArrayList<>();

        /** The hours of the dropped tables that may have had it last. */
        final Set<Double> dropped = new HashSet<>();

        /** Whether the present table may have it. */
        boolean mayBeHome = true;

        Merge(long sentMillis, long savedMillis, boolean hasLine) {
            this.sentMillis = sentMillis;
            this.savedMillis = savedMillis;
            this.hasLine = hasLine;
        }

        void note(long nowMillis) {
            DoubleSummaryStatistics range = Stream.concat(
                            dropped.stream(), mayBeHome ? Stream.of(hours) : Stream.empty())
                    .mapToDouble(each -> each)
                    .summaryStatistics();
            // One swap may change both the table and its settings.
            periods.removeIf(period -> period.sinceMillis() == nowMillis);
            periods.add(new Period(range.getMin(), range.getMax(), nowMillis));
        }

        /** Raising the setting revives none, so any of its values counts until it was changed. */
        boolean outlasts(ToDoubleFunction<Period> hoursOf, long fromMillis, long lost, long atMillis) {
            return IntStream.range(0, periods.size())
                    .filter(index -> periods.get(index).sinceMillis() <= atMillis)
                    .anyMatch(index -> {
                        long end = index + 1 < periods.size()
                                ? periods.get(index + 1).sinceMillis()
                                : atMillis;
                        long length = (long) (hoursOf.applyAsDouble(periods.get(index)) * Scene.HOUR_MILLIS);
                        // No clock is asked about 0 hours.
                        return Math.min(end, atMillis) - fromMillis
                                >= length + (length == 0 ? Math.min(lost, 1) : lost);
                    });
        }
    }

    /** How much time the cluster may lose. A story without faults sets a bound. */
    long lostMillis = Long.MAX_VALUE / 2;

    private double hours = EditPolicy.UNSET.effectiveMergeHours();

    /** The last hours that the table's settings had. A drop removes those in its own swap. */
    private double hoursAtDrop = hours;

    private final Map<Long, Merge> merges = new HashMap<>();

    /** The table's own times at each version. They only decide what the model has in doubt. */
    private final NavigableMap<Long, Standing> standing = new TreeMap<>();

    /** By the version of each drop, the merges that the table may have had. */
    private final NavigableMap<Long, Set<Merge>> drops = new TreeMap<>();

    void saw(long version, Standing saved) {
        standing.put(version, saved);
    }

    /** For a row that the table had at that version, or may have forgotten by then. */
    boolean hasEnded(Merges.Row row, long version) {
        return row.mayBeForgotten() && hasEnded(row.version(), version);
    }

    /** Only for a merge that may have lapsed. */
    boolean hasEnded(long merge, long version) {
        return standing.get(merge).lastMillis()
                <= standing.floorEntry(version).getValue().endedMillis();
    }

    void dropped(long version, long nowMillis) {
        Set<Merge> had =
                merges.values().stream().filter(merge -> merge.mayBeHome).collect(Collectors.toSet());
        drops.put(version, had);
        for (Merge merge : had) {
            merge.dropped.add(hoursAtDrop);
            merge.mayBeHome = !merge.hasLine;
            merge.note(nowMillis);
        }
    }

    /** The merges that stand at that version come home. So may any other that a table has had together with them. */
    void restored(long version, LongStream returning, long nowMillis) {
        Set<Merge> back = returning.mapToObj(merges::get).collect(Collectors.toSet());
        Set<Merge> kin = new HashSet<>(back);
        Map.Entry<Long, Set<Merge>> drop = drops.higherEntry(version);
        kin.addAll(drop == null ? Set.of() : drop.getValue());
        drops.values().stream().filter(had -> !Collections.disjoint(had, kin)).forEach(kin::addAll);
        for (Merge merge : kin) {
            merge.mayBeHome = true;
            if (merge.hasLine && back.contains(merge)) {
                merge.dropped.clear();
            }
            merge.note(nowMillis);
        }
    }

    /** Null if the table has no settings any more. */
    void set(EditPolicy policy, long nowMillis) {
        hours = Objects.requireNonNullElse(policy, EditPolicy.UNSET).effectiveMergeHours();
        if (policy != null) {
            hoursAtDrop = hours;
            merges.values().forEach(merge -> merge.note(nowMillis));
        }
    }

    void merged(long version, boolean hasLine, long sentMillis, long nowMillis) {
        merges.put(version, new Merge(sentMillis, nowMillis, hasLine));
        merges.get(version).note(nowMillis);
    }

    /** Each version up to which these merges may have lapsed for a replace, the lowest first. */
    List<Long> lapsedThrough(LongStream versions, Ask ask, Ask.Opening opening) {
        if (opening.policy().effectiveMergeHours() == 0) {
            return List.of(opening.base());
        }
        List<Long> bounds = new ArrayList<>(List.of(0L));
        versions.filter(version -> version <= opening.base())
                .distinct()
                .sorted()
                .takeWhile(version -> mayHaveLapsed(version, opening.millis()))
                .forEach(version -> {
                    if (hasLapsed(version, ask.binding.sinceMillis)) {
                        bounds.clear();
                    }
                    bounds.add(version);
                });
        return bounds;
    }

    boolean mayHaveLapsed(long version, long atMillis) {
        Merge merge = merges.get(version);
        return merge.outlasts(Period::least, merge.sentMillis, 0, atMillis);
    }

    private boolean hasLapsed(long version, long atMillis) {
        Merge merge = merges.get(version);
        return merge.outlasts(Period::most, merge.savedMillis, lostMillis, atMillis);
    }
}
