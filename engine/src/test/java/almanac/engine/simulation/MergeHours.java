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
    private record Return(long droppedAt, long droppedMillis, Period hours, boolean isSure) {}

    private record Times(long sentMillis, long savedMillis) {}

    /** How much time the cluster may lose. A story without faults sets a bound. */
    long lostMillis = Long.MAX_VALUE / 2;

    private final List<Period> periods =
            new ArrayList<>(List.of(new Period(EditPolicy.UNSET.effectiveMergeHours(), 0)));
    private final Map<Long, Times> merges = new HashMap<>();

    /** The table's own times at each version. They only decide what the model has in doubt. */
    private final NavigableMap<Long, Standing> standing = new TreeMap<>();

    /** By the version of each drop, the hours that the table had, and the time. */
    private final NavigableMap<Long, Period> drops = new TreeMap<>();

    private final List<Return> returns = new ArrayList<>();

    /** Null unless the last restore or undo is one of those. */
    private Return lastRestore;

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
        periods.reversed().stream()
                .filter(period -> period.sinceMillis() < nowMillis)
                .findFirst()
                .ifPresent(period -> drops.put(version, new Period(period.hours(), nowMillis)));
    }

    /** The merges of a dropped table have run on its hours until they come back. {@code isSure} says that the history has the drop. */
    void restored(long version, boolean isSure, long nowMillis) {
        Map.Entry<Long, Period> drop = drops.higherEntry(version);
        lastRestore = null;
        if (drop != null) {
            Period last = drop.getValue();
            lastRestore = new Return(drop.getKey(), last.sinceMillis(), new Period(last.hours(), nowMillis), isSure);
            returns.add(lastRestore);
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
        List<Return> own = returnsOf(version);
        // After several restores, it is in doubt whose table a setting was made for.
        boolean isSure = own.size() == 1 && own.getFirst().equals(lastRestore) && lastRestore.isSure();
        return outlasts(fromMillis, 0, atMillis, isSure ? own : List.of())
                || lapsedAway(version, fromMillis, atMillis).findAny().isPresent();
    }

    private boolean hasLapsed(long version, long atMillis) {
        long savedMillis = merges.get(version).savedMillis();
        return outlasts(savedMillis, lostMillis, atMillis, returnsOf(version))
                || lapsedAway(version, savedMillis + lostMillis, atMillis).anyMatch(Return::isSure);
    }

    private List<Return> returnsOf(long version) {
        return returns.stream().filter(each -> version < each.droppedAt()).toList();
    }

    /** The restores up to a time at which a merge's hours in its dropped table were over. */
    private Stream<Return> lapsedAway(long version, long fromMillis, long atMillis) {
        return returnsOf(version).stream()
                .filter(each -> each.hours().sinceMillis() <= atMillis
                        && each.hours().sinceMillis() - fromMillis
                                >= each.hours().lengthMillis());
    }

    /** Raising the setting revives none, so any of its values counts until it was changed, unless the merge was away all that time. */
    private boolean outlasts(long fromMillis, long lost, long atMillis, List<Return> away) {
        return IntStream.range(0, periods.size())
                .filter(index -> periods.get(index).sinceMillis() <= atMillis)
                .anyMatch(index -> {
                    long end =
                            index + 1 < periods.size() ? periods.get(index + 1).sinceMillis() : atMillis;
                    boolean isOfAnother = index + 1 < periods.size()
                            && away.stream()
                                    .anyMatch(each -> each.droppedMillis()
                                                    <= periods.get(index).sinceMillis()
                                            && end <= each.hours().sinceMillis());
                    long length = periods.get(index).lengthMillis();
                    // No clock is asked about 0 hours.
                    return !isOfAnother
                            && Math.min(end, atMillis) - fromMillis
                                    >= length + (length == 0 ? Math.min(lost, 1) : lost);
                });
    }
}
