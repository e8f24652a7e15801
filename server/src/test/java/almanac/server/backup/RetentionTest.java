package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
    private static final long HOUR = 3_600_000;
    private static final String CHAIN = "0123abcd";

    @Test
    void everyHourKeepsAPointThatWasCurrentInItAndEveryKeptStepIsWhole() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            int hours = 1 + random.nextInt(6);
            Link newest = new Link(0, CHAIN, 0, true);
            List<Link> ever = new ArrayList<>(List.of(newest));
            List<Link> folder = new ArrayList<>(ever);
            List<Long> steady = new ArrayList<>(List.of(0L));
            for (long now = 0; now < 30 * HOUR; ) {
                long pause = 1 + random.nextLong(random.nextInt(10) == 0 ? 5 * HOUR : HOUR / 3);
                now += pause;
                // A follower writes a step whenever the cluster's time moves, so that stood still in a longer pause.
                steady.add(steady.getLast() + Math.min(pause, HOUR / 3));
                newest = new Link(now, CHAIN, newest.number() + 1, false);
                ever.add(newest);
                folder.add(newest);
                if (random.nextInt(8) == 0) {
                    folder.add(newest.asFull());
                }

                folder.retainAll(Retention.kept(
                        folder, newest, now, hours, link -> steady.getLast() - steady.get((int) link.number())));

                assertThat(newest.madeOf(folder)).isNotEmpty();
                assertThat(folder).allMatch(link -> !link.madeOf(folder).isEmpty());
                for (long hour = Math.max(0, now / HOUR - hours + 1); hour <= now / HOUR; hour++) {
                    List<Long> current = currentIn(hour, ever);
                    assertThat(folder)
                            .as("seed %d, hour %d", seed, hour)
                            .anyMatch(link -> current.contains(link.number()));
                }
            }
        }
    }

    @Test
    void lastPointBeforeALongStopOfTheFollowerLastsNoLongerThanAnother() {
        Link before = new Link(HOUR / 2, CHAIN, 0, true);
        Link after = new Link(20 * HOUR, "89abcdef", 0, true);

        assertThat(kept(List.of(before, after), after, 24 * HOUR, 24)).contains(before);
        assertThat(kept(List.of(before, after), after, 25 * HOUR, 24)).containsExactly(after);
    }

    @Test
    void filesFromBeforeAMergeGoOnceTheirHourHasPassed() {
        Link first = new Link(HOUR / 2, CHAIN, 0, true);
        Link purge = new Link(HOUR + 1, CHAIN, 1, false);
        Link later = new Link(2 * HOUR, CHAIN, 2, false);
        List<Link> all = List.of(first, purge, purge.asFull(), later);

        assertThat(kept(all, later, 2 * HOUR, 3)).isEqualTo(Set.of(first, purge.asFull(), later));
        assertThat(kept(all, later, 3 * HOUR, 3)).isEqualTo(Set.of(purge.asFull(), later));
    }

    /** A point an hour. The clock is a year ahead from the fourth on, for good or for that one only. */
    @ParameterizedTest
    @ValueSource(ints = {3, Integer.MAX_VALUE})
    void clockThatJumpsNeitherEndsNorProlongsAPointsHours(int lastHourAhead) {
        List<Link> folder = new ArrayList<>();
        for (int hour = 0; hour < 12; hour++) {
            long now = (hour + (hour >= 3 && hour <= lastHourAhead ? 8760 : 0)) * HOUR;
            Link newest = new Link(now, CHAIN, hour, true);
            folder.add(newest);

            folder.retainAll(Retention.kept(folder, newest, now, 4, link -> (newest.number() - link.number()) * HOUR));

            long present = hour;
            assertThat(folder)
                    .map(Link::number)
                    .contains(present, Math.max(0, present - 1), Math.max(0, present - 2))
                    .allMatch(number -> present - number <= 4);
        }
    }

    @Test
    void stepBehindAGapDoesNotCostItsHourThePointThatIsWhole() {
        Link stranded = new Link(HOUR + 1, CHAIN, 5, false);
        Link full = new Link(HOUR / 2, "89abcdef", 0, true);
        Link whole = new Link(HOUR + 2, full.chain(), 1, false);
        Link newest = new Link(2 * HOUR, "00000000", 0, true);

        assertThat(kept(List.of(stranded, full, whole, newest), newest, 2 * HOUR, 2))
                .isEqualTo(Set.of(full, whole, newest));
    }

    @Test
    void lastBackupWithATableStaysWhileOneThatLacksTheTableDoes() {
        List<Retention.Earlier> newestFirst = List.of(
                new Retention.Earlier("lacks both", true, List.of("old", "young")),
                new Retention.Earlier("lacks both too", true, List.of("old", "young")),
                new Retention.Earlier("last with the young table", true, List.of("old")),
                new Retention.Earlier("earlier with it", true, List.of("old")),
                new Retention.Earlier("before the young table", true, List.of()),
                new Retention.Earlier("oldest", true, List.of()));

        assertThat(Retention.spare(newestFirst, 1)).containsExactly("lacks both too", "earlier with it", "oldest");
    }

    @Test
    void backupThatCannotBeRecoveredDoesNotCountAmongThoseKept() {
        List<Retention.Earlier> newestFirst = List.of(
                new Retention.Earlier("lost an object", false, List.of()),
                new Retention.Earlier("sound", true, List.of()),
                new Retention.Earlier("oldest", true, List.of()));

        assertThat(Retention.spare(newestFirst, 1)).containsExactly("oldest");
    }

    @Test
    void onlyAChainsOwnNamesAreTakenForLinks() {
        Link step = new Link(1_800_000_000_123L, CHAIN, 7, false);

        assertThat(Link.named(step.name())).contains(step);
        assertThat(Link.named(step.asFull().name())).contains(step.asFull());
        assertThat(Link.named("20270105T120000.000Z.backup")).isEmpty();
        assertThat(Link.named(step.name() + ".copy")).isEmpty();
        assertThat(Link.named("20271305T120000.000Z-0123abcd-1.backup")).isEmpty();
    }

    private static Set<Link> kept(List<Link> all, Link newest, long nowMillis, int hours) {
        return Retention.kept(all, newest, nowMillis, hours, link -> nowMillis - link.wallMillis());
    }

    private static List<Long> currentIn(long hour, List<Link> ever) {
        List<Link> within =
                ever.stream().filter(link -> link.wallMillis() / HOUR == hour).toList();
        return within.isEmpty()
                ? List.of(ever.stream()
                        .filter(link -> link.wallMillis() / HOUR < hour)
                        .toList()
                        .getLast()
                        .number())
                : within.stream().map(Link::number).toList();
    }
}
