package almanac.server.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Which of a cluster's backups stay. */
final class Retention {
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    /** The cluster notes its time only now and then, and loses a little of it at each restart. */
    private static final long STEADY_SLACK_MILLIS = Duration.ofMinutes(10).toMillis();

    static final Comparator<Link> BY_TIME =
            Comparator.comparingLong(Link::wallMillis).thenComparing(Link.ORDER);

    /**
     * A backup that was taken by itself.
     *
     * @param isSound whether its file is intact, and its objects are there
     * @param lacks the tables that it left out as damaged
     */
    record Earlier(String file, boolean isSound, List<String> lacks) {}

    private Retention() {}

    /**
     * Those that may go. The first {@code kept} that are sound stay, and as many that lack no table. Where one of the former
     * lacks a table, the last before it that has the table stays too.
     */
    static List<String> spare(List<Earlier> newestFirst, int kept) {
        List<String> spare = new ArrayList<>();
        Set<String> wanted = new HashSet<>();
        int sound = 0;
        int whole = 0;
        for (Earlier backup : newestFirst) {
            boolean stays = sound < kept;
            if (backup.isSound()) {
                boolean hasWanted = wanted.retainAll(backup.lacks());
                if (sound++ < kept) {
                    wanted.addAll(backup.lacks());
                }
                boolean isKeptWhole = backup.lacks().isEmpty() && whole++ < kept;
                stays |= hasWanted || isKeptWhole;
            }
            if (!stays) {
                spare.add(backup.file());
            }
        }
        return spare;
    }

    static long hourOf(long wallMillis) {
        return Math.floorDiv(wallMillis, HOUR_MILLIS);
    }

    /**
     * Of chained files, those of the newest point, and of one point from each of the last hours. An hour without one of
     * its own has the point that was then the newest, unless the cluster has run for all of those hours since.
     *
     * @param ageMillisOf by the cluster's own time. That has to agree that an hour is past, since the clock may have jumped
     */
    static Set<Link> kept(
            Collection<Link> all, Link newest, long nowMillis, int hours, ToLongFunction<Link> ageMillisOf) {
        NavigableMap<Long, List<Link>> byHour = new TreeMap<>();
        // A step behind a gap can't stand for its hour.
        Link.recoverable(all).stream()
                .sorted(BY_TIME)
                .forEach(link -> byHour.computeIfAbsent(hourOf(link.wallMillis()), _ -> new ArrayList<>())
                        .add(link));
        long first = hourOf(nowMillis) - hours + 1;
        Set<Link> kept = new HashSet<>(newest.madeOf(all));
        byHour.forEach((hour, links) -> {
            Link point = cheapest(links);
            if (!isPast(point, nowMillis, hours, ageMillisOf.applyAsLong(point))) {
                kept.addAll(point.madeOf(all));
            }
            Long next = byHour.higherKey(hour);
            if (next != null
                    && next > Math.max(first, hour + 1)
                    && ageMillisOf.applyAsLong(links.getLast()) < hours * HOUR_MILLIS) {
                kept.addAll(links.getLast().madeOf(all));
            }
        });
        return kept;
    }

    /** Whether the point's hour is no longer among the last. */
    static boolean isPast(Link point, long nowMillis, int hours, long ageMillis) {
        long hoursAgo = hourOf(nowMillis) - hourOf(point.wallMillis());
        return hoursAgo < 0
                ? ageMillis >= hours * HOUR_MILLIS
                : hoursAgo >= hours && ageMillis + STEADY_SLACK_MILLIS >= (hours - 1) * HOUR_MILLIS;
    }

    /** A full backup needs no other file, and the last one has the fewest rows that were purged since. */
    private static Link cheapest(List<Link> ofAnHour) {
        return ofAnHour.reversed().stream().filter(Link::isFull).findFirst().orElse(ofAnHour.getFirst());
    }
}
