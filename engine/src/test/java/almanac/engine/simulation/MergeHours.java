package almanac.engine.simulation;

import almanac.engine.core.EditPolicy;
import almanac.format.snapshot.Standing;
import almanac.reference.Merges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Tells whose hours were over when a replace was opened. The cluster's time may lose some of the true time but gains none, so
 * the answer is a range. Merges lapse in the order of their versions.
 */
final class MergeHours {
    /** A value of the setting, and when it was made. */
    private record Period(double hours, long sinceMillis) {
        long lengthMillis() {
            return (long) (hours * Scene.HOUR_MILLIS);
        }
    }

    /** A restore from before a drop, with the hours of the dropped table. */
    private record Return(long droppedAt, Period hours, boolean isSure) {}

    private record Times(long sentMillis, long savedMillis) {}

    /** How much time the cluster may lose. A story without faults sets a bound. */
    long lostMillis = Long.MAX_VALUE / 2;

    private final List<Period> periods =
            new ArrayList<>(List.of(new Period(EditPolicy.UNSET.effectiveMergeHours(), 0)));
    private final Map<Long, Times> merges = new HashMap<>();

    /** The table's own times at each version. They only decide what the model has in doubt. */
    private final NavigableMap<Long, Standing> standing = new TreeMap<>();

    /** By the version of each drop, the hours that the table had. */
    private final NavigableMap<Long, Double> drops = new TreeMap<>();

    private final List<Return> returns = new ArrayList<>();

    void saw(long version, Standing saved) {
        standing.put(version, saved);
    }

    /** For a row that the table had at that version, or may have forgotten by then. */
    boolean hasEnded(Merges.Row row, long version) {
        return row.mayBeForgotten()
                && standing.get(row.version()).lastMillis()
                        <= standing.floorEntry(version).getValue().endedMillis();
    }

    void dropped(long version, long nowMillis) {
        periods.reversed().stream()
                .filter(period -> period.sinceMillis() < nowMillis)
                .findFirst()
                .ifPresent(period -> drops.put(version, period.hours()));
    }

    /** The merges of a dropped table have run on its hours until they come back. {@code isSure} says that the history has the drop. */
    void restored(long version, boolean isSure, long nowMillis) {
        Map.Entry<Long, Double> drop = drops.higherEntry(version);
        if (drop != null) {
            returns.add(new Return(drop.getKey(), new Period(drop.getValue(), nowMillis), isSure));
        }
    }

    void set(double hours, long nowMillis) {
        periods.add(new Period(hours, nowMillis));
    }

    void merged(long version, long sentMillis, long nowMillis) {
        merges.put(version, new Times(sentMillis, nowMillis));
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
        long fromMillis = merges.get(version).sentMillis();
        return outlasts(fromMillis, atMillis)
                || lapsedAway(version, fromMillis, atMillis).findAny().isPresent();
    }

    private boolean hasLapsed(long version, long atMillis) {
        long fromMillis = merges.get(version).savedMillis() + lostMillis;
        return outlasts(fromMillis, atMillis)
                || lapsedAway(version, fromMillis, atMillis).anyMatch(Return::isSure);
    }

    /** The restores up to a time at which a merge's hours in its dropped table were over. */
    private Stream<Return> lapsedAway(long version, long fromMillis, long atMillis) {
        return returns.stream()
                .filter(each -> version < each.droppedAt()
                        && each.hours().sinceMillis() <= atMillis
                        && each.hours().sinceMillis() - fromMillis
                                >= each.hours().lengthMillis());
    }

    /** Raising the setting revives none, so any of its values counts until it was changed. */
    private boolean outlasts(long fromMillis, long atMillis) {
        return IntStream.range(0, periods.size())
                .filter(index -> periods.get(index).sinceMillis() <= atMillis)
                .anyMatch(index -> {
                    long end =
                            index + 1 < periods.size() ? periods.get(index + 1).sinceMillis() : atMillis;
                    return Math.min(end, atMillis) - fromMillis
                            >= periods.get(index).lengthMillis();
                });
    }
}
