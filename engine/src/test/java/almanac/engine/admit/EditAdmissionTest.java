package almanac.engine.admit;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.reference.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A committer that takes 0.1 ms for each edit, one after another, and answers some time later. */
class EditAdmissionTest {
    private static final long MICROS_PER_EDIT = 100;
    private static final int FLOOD_IN_FLIGHT = 4000;
    private static final int SECONDS = 20;

    private record Edit(String tenant, long sinceMillis, CompletableFuture<Boolean> outcome) {}

    private record Event(long atMicros, long number, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMicros).thenComparingLong(Event::number));
    private final List<Long> quietMillis = new ArrayList<>();
    private final FairQueue.Clock clock =
            new FairQueue.Clock(this::nowMillis, (millis, action) -> after(1000 * millis, action));
    private final StandingQueue overload = new StandingQueue();
    private final FairQueue queue = queueOf(new Window(Work.EDIT.delayMillis, overload, () -> areLookupsRefused()));
    private final Consumer<Edit> committer = inQueue(queue, this::commit);
    private final List<Long> refusalMillis = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMicros;
    private long eventCount;
    private long busyUntilMicros;
    private long coldUntilMicros;
    private long answerMicros = 10_000;
    private double jitter;
    private boolean lookupsAreRefused;
    private int timely;
    private int flooded;
    private boolean flooding = true;

    @Test
    void quietTenantsStayFastBesideAFloodThatGetsMostOfTheRest() {
        sendQuietEdits();
        after(1_000_000, this::flood);
        run();
        quietMillis.sort(null);
        // With no window, each would wait 400 ms behind the flood.
        assertThat(quietMillis.get(quietMillis.size() * 9 / 10)).isLessThan(50);
        assertThat(quietMillis.get(quietMillis.size() * 19 / 20)).isLessThan(100);
        assertThat(flooded).isGreaterThan(7000 * (SECONDS - 1));
    }

    @Test
    void floodThatHarmsNobodyHasTheWholeCommitter() {
        flood();
        run();
        assertThat(flooded).isGreaterThan(9900 * SECONDS);
    }

    @Test
    void surgeOfOneTenantIsRefusedAtOnceAndCostsNeitherGoodputNorTheQuiet() {
        sendQuietEdits();
        sendAtRate(30_000, 1, 15, () -> "flood");
        run();

        assertThat(timely).isGreaterThan(8500 * 14);
        assertThat(percentile(afterOnset(refusalMillis), 99)).isLessThan(50);
        assertThat(percentile(quietMillis, 99)).isLessThan(100);
        assertThat(overload.isOn()).isFalse();
    }

    @Test
    @KnownBug("waits-under-overload")
    void firstRefusalsOfASurgeComeAtOnceToo() {
        sendAtRate(30_000, 1, 5, () -> "flood");
        run();

        assertThat(Collections.max(refusalMillis)).isLessThan(50);
    }

    @Test
    void surgeOfThousandsOfTenantsIsRefusedToo() {
        sendAtRate(15_000, 0, 19, () -> "tenant" + (int) Math.exp(random.nextDouble() * Math.log(30_000)));
        run();

        assertThat(timely).isGreaterThan(9000 * 19);
        assertThat(percentile(afterOnset(refusalMillis), 99)).isLessThan(50);
    }

    @Test
    void quietTenantWaitsLittleFromTheStartOfASurgeOfHundredsOfTenants() {
        sendQuietEdits();
        sendAtRate(30_000, 1, 5, () -> "tenant" + random.nextInt(200));
        run();
        // If all of it were let in, they would wait for over 4 s.
        assertThat(Collections.max(quietMillis)).isLessThan(500);
    }

    @Test
    void surgeOfHundredsOfTenantsThatSlowsTheCommitterDoesNotWidenTheWindow() {
        sendQuietEdits();
        sendAtRate(6000, 0, 2, () -> "tenant" + random.nextInt(200));
        sendAtRate(15_000, 2, 12, () -> "tenant" + random.nextInt(200));
        // New connections and rare branches take the committer's time just as the surge begins.
        after(2_000_000, () -> coldUntilMicros = 2_700_000);
        after(4_000_000, quietMillis::clear);
        run();

        assertThat(percentile(quietMillis, 99)).isLessThan(150);
    }

    @Test
    void pauseOfSecondsUnderAnOrdinaryLoadRefusesNothing() {
        sendQuietEdits();
        sendAtRate(4000, 0, 15, () -> random.nextBoolean() ? "busy" : "tenant" + random.nextInt(3000));
        after(5_000_000, () -> busyUntilMicros = nowMicros + 3_000_000);
        run();

        assertThat(refusalMillis).isEmpty();
        assertThat(flooded).isEqualTo(4000 * 15);
    }

    @Test
    void backlogOfColdCodeThatIsAlreadyShrinkingIsNotRefused() {
        coldUntilMicros = 2_100_000;
        sendAtRate(4000, 0, 15, () -> random.nextBoolean() ? "busy" : "tenant" + random.nextInt(3000));
        run();

        assertThat(refusalMillis).isEmpty();
    }

    @Test
    void backlogAfterAFloodKeepsTheCommitterBusy() {
        sendQuietEdits();
        after(1_000_000, this::flood);
        after(5_000_000, () -> flooding = false);
        after(17_000_000, () -> {
            flooded = 0;
            flooding = true;
            flood();
        });
        run();
        assertThat(flooded).isGreaterThan(8500 * 3);
    }

    @Test
    void backlogLongAfterAFloodEndsAsSoonAsIfAllOfItHadBegunAtOnce() {
        after(1_000_000, this::flood);
        after(5_000_000, () -> flooding = false);
        for (int millis = 0; millis < 17_000; millis++) {
            after(1000L * millis, () -> committer.accept(edit("quiet" + nowMillis() % 50)));
        }
        after(17_020_000, () -> {
            flooded = 0;
            flood();
            after(FLOOD_IN_FLIGHT * MICROS_PER_EDIT + answerMicros + 1, events::clear);
        });
        run();
        assertThat(flooded).isEqualTo(FLOOD_IN_FLIGHT);
    }

    @Test
    void stormOfClientsThatHangUpAndNameNoDeadlineCostsNeitherGoodputNorTheQuiet() {
        sendQuietEdits();
        after(1_000_000, () -> IntStream.range(0, 20_000).forEach(_ -> keepHangingUp()));
        after(5_000_000, () -> {
            timely = 0;
            quietMillis.clear();
        });
        run();

        assertThat(timely).isGreaterThan(8500 * (SECONDS - 5));
        assertThat(quietMillis).hasSizeGreaterThan(990 * (SECONDS - 5));
        assertThat(percentile(quietMillis, 99)).isLessThan(100);
    }

    @Test
    void tenantWhoseEditsAreStuckWhileOthersEndIsRefusedAfterTwoSeconds() {
        Consumer<Edit> stuck = inQueue(queueOf((_, held, _) -> held == 0), edit -> {
            if (!edit.tenant().equals("stuck")) {
                commit(edit);
            }
        });
        Edit held = edit("stuck");
        held.outcome().whenComplete((_, _) -> refusalMillis.add(nowMillis()));
        stuck.accept(edit("stuck"));
        stuck.accept(held);
        List<Edit> others = Stream.generate(() -> edit("quiet")).limit(100).toList();
        IntStream.range(0, others.size()).forEach(at -> after(50_000L * at, () -> stuck.accept(others.get(at))));
        run();

        assertThat(refusalMillis).singleElement().matches(millis -> millis >= 2000 && millis <= 2100);
        assertThat(held.outcome().exceptionNow())
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_MANY_REQUESTS));
        assertThat(others).allMatch(edit -> edit.outcome().resultNow());
    }

    @ParameterizedTest
    @ValueSource(ints = {240, 3000})
    void patchesThatWaitForALostCopyHoldUpNoOtherEdit(int perSecond) {
        sendQuietEdits();
        List<Long> ownMillis = new ArrayList<>();
        for (int millis = 0; millis < 15_000; millis += 20) {
            after(1000L * millis, () -> timePut("large", ownMillis));
        }
        for (int number = 0; number < 8 * perSecond; number++) {
            after(2_000_000 + number * 1_000_000L / perSecond, () -> patchThatWaits("large", 8000));
        }
        run();

        assertThat(ownMillis).hasSize(750).allMatch(millis -> millis < 100);
        assertThat(quietMillis).hasSizeGreaterThan(990 * SECONDS).allMatch(millis -> millis < 100);
    }

    @Test
    void patchesThatWaitLeaveTheirLineToTheTenantsOtherTables() {
        sendQuietEdits();
        for (int number = 0; number < 8 * 240; number++) {
            after(number * 1_000_000L / 240, () -> patchThatWaits("large", 8000));
        }
        List<Long> endMillis = new ArrayList<>();
        after(5_000_000, () -> patchThatWaits("large", 10).thenRun(() -> endMillis.add(nowMillis())));
        run();

        assertThat(endMillis).singleElement().matches(millis -> millis < 5100);
    }

    @Test
    void crowdOfTenantsWhoseEditsAllWaitDoesNotShutOutTheNext() {
        for (int number = 0; number < 20_000; number++) {
            String tenant = "large" + number % 300;
            after(250L * number, () -> patchThatWaits(tenant, 9000));
        }
        sendAtRate(100, 0, 2, () -> "early");
        List<Long> lateMillis = new ArrayList<>();
        after(4_000_000, () -> timePut("late", lateMillis));
        run();

        assertThat(lateMillis).singleElement().matches(millis -> millis < 500);
    }

    @Test
    void quietTenantDoesNotSlowABusyOneOnAStoreWithJitter() {
        answerMicros = 60_000;
        jitter = 1;
        sendQuietEdits();
        after(1_000_000, () -> IntStream.range(0, 400).forEach(_ -> keepEditing()));
        run();
        double unhindered = 400 / (0.060 * Math.exp(0.5));
        assertThat((double) flooded).isGreaterThan(0.95 * unhindered * (SECONDS - 1));
    }

    @Test
    void floodKeepsThreeQuartersOfItsRateWhenTheStoreTurnsSlowerUnderIt() {
        answerMicros = 40_000;
        sendQuietEdits();
        after(1_000_000, () -> IntStream.range(0, 600).forEach(_ -> keepEditing()));
        after(3_000_000, () -> answerMicros = 120_000);
        after(15_000_000, () -> flooded = 0);
        run();
        assertThat(flooded).isGreaterThan(5000 * 3 / 4 * 5);
    }

    @Test
    void editsGiveWayWhileLookupsAreRefused() {
        answerMicros = 50_000;
        lookupsAreRefused = true;
        flood();
        run();
        assertThat(flooded).isBetween(1000 * SECONDS, 3000 * SECONDS);
    }

    @Test
    void storeThatIsSlowForAllIsNoReasonToNarrow() {
        answerMicros = 200_000;
        sendQuietEdits();
        after(1_000_000, this::flood);
        run();
        assertThat(flooded).isGreaterThan(8900 * (SECONDS - 1));
    }

    @Test
    void busyTenantIsNotHeldBackWhenCommitsTurnSlowForAll() {
        List<Long> busyMillis = new ArrayList<>();
        sendQuietEdits();
        for (long micros = 0; micros < (SECONDS - 1) * 1_000_000L; micros += 2500) {
            after(micros, () -> {
                Edit edit = edit("busy");
                edit.outcome().thenRun(() -> busyMillis.add(nowMillis() - edit.sinceMillis()));
                committer.accept(edit);
            });
        }
        after(5_000_000, () -> answerMicros = 300_000);

        run();

        assertThat(busyMillis.size()).isEqualTo(400 * (SECONDS - 1));
        assertThat(Collections.max(busyMillis)).isLessThan(400);
    }

    @Test
    void tenantWhoseEditsHaveWaitedForSecondsIsRefusedAndOthersAreNot() {
        List<Edit> begun = new ArrayList<>();
        Consumer<Edit> stuck = inQueue(queueOf((_, held, _) -> held == 0), begun::add);
        Edit held = edit("flood");
        stuck.accept(edit("flood"));
        stuck.accept(held);
        nowMicros += 1000 * (Work.EDIT.patienceMillis + 100);
        stuck.accept(edit("flood"));
        stuck.accept(edit("quiet"));
        assertThat(held.outcome().exceptionNow())
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_MANY_REQUESTS));
        assertThat(begun).extracting(Edit::tenant).containsExactly("flood", "quiet");
    }

    @Test
    void heldEditsThatAllFailAsTheyStartAreAllAnswered() {
        Edit first = edit("flood");
        Consumer<Edit> failing = inQueue(queueOf((_, held, _) -> held == 0), edit -> {
            if (!edit.equals(first)) {
                edit.outcome().completeExceptionally(ErrorCode.UNAVAILABLE.because("Try again."));
            }
        });
        failing.accept(first);
        List<Edit> held = Stream.generate(() -> edit("flood")).limit(50_000).toList();
        held.forEach(failing);
        assertThat(held).noneMatch(edit -> edit.outcome().isDone());
        first.outcome().complete(true);
        assertThat(held).allMatch(edit -> edit.outcome().isDone());
    }

    /** A thousand a second, from fifty tenants. */
    private void sendQuietEdits() {
        Edit edit = edit("quiet" + nowMillis() % 50);
        edit.outcome().thenRun(() -> quietMillis.add(nowMillis() - edit.sinceMillis()));
        committer.accept(edit);
        after(1000, this::sendQuietEdits);
    }

    private void timePut(String tenant, List<Long> takenMillis) {
        Edit put = edit(tenant);
        put.outcome().thenRun(() -> takenMillis.add(nowMillis() - put.sinceMillis()));
        committer.accept(put);
    }

    /** It takes none of the committer's time. */
    private CompletableFuture<Boolean> patchThatWaits(String tenant, long millis) {
        return queue.enter(new Ticket(tenant, Work.EDIT, 0, Deadlines.NONE, /* readsRows= */ true))
                .thenCompose(place -> place.during(() -> {
                    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
                    after(1000 * millis, () -> outcome.complete(true));
                    return outcome;
                }));
    }

    private void flood() {
        for (int client = 0; client < FLOOD_IN_FLIGHT; client++) {
            keepEditing();
        }
    }

    private void keepEditing() {
        Edit edit = edit("flood");
        edit.outcome().whenComplete((_, refusal) -> {
            flooded += refusal == null ? 1 : 0;
            if (flooding) {
                after(0, this::keepEditing);
            }
        });
        committer.accept(edit);
    }

    /** It sends again 100 ms after a refusal, and at once after an answer or half a second of silence. */
    private void keepHangingUp() {
        Edit edit = edit("flood");
        edit.outcome().whenComplete((isAnswered, refusal) -> {
            timely += refusal == null && isAnswered ? 1 : 0;
            after(refusal == null ? 0 : 100_000, this::keepHangingUp);
        });
        after(500_000, () -> edit.outcome().complete(false));
        queue.enter(edit.tenant(), 1)
                .thenAccept(place -> {
                    if (edit.outcome().isDone()) {
                        place.abandon();
                    } else {
                        Edit begun = edit(edit.tenant());
                        begun.outcome().thenAccept(edit.outcome()::complete).thenRun(place::close);
                        commit(begun);
                    }
                })
                .exceptionally(refusal -> {
                    edit.outcome().completeExceptionally(refusal);
                    return null;
                });
    }

    private void commit(Edit edit) {
        busyUntilMicros =
                Math.max(busyUntilMicros, nowMicros) + (busyUntilMicros < coldUntilMicros ? 10 : 1) * MICROS_PER_EDIT;
        long micros = (long) (answerMicros * Math.exp(jitter * random.nextGaussian()));
        after(busyUntilMicros + micros - nowMicros, () -> edit.outcome().complete(true));
    }

    private Edit edit(String tenant) {
        return new Edit(tenant, nowMillis(), new CompletableFuture<>());
    }

    private void sendAtRate(int perSecond, int fromSecond, int toSecond, Supplier<String> tenants) {
        for (long number = (long) fromSecond * perSecond; number < (long) toSecond * perSecond; number++) {
            after(number * 1_000_000 / perSecond, () -> {
                Edit edit = edit(tenants.get());
                edit.outcome().whenComplete((_, refusal) -> {
                    long millis = nowMillis() - edit.sinceMillis();
                    if (refusal != null) {
                        refusalMillis.add(millis);
                    } else {
                        flooded++;
                        timely += millis < 2000 ? 1 : 0;
                    }
                });
                committer.accept(edit);
            });
        }
    }

    /** What gathered during the grace is refused late. */
    private static List<Long> afterOnset(List<Long> values) {
        return values.subList(values.size() / 3, values.size());
    }

    private static long percentile(List<Long> values, int percent) {
        return values.stream().sorted().toList().get(values.size() * percent / 100);
    }

    private boolean areLookupsRefused() {
        return lookupsAreRefused;
    }

    private FairQueue queueOf(FairQueue.Limit limit) {
        return new FairQueue(clock, limit, overload, Work.EDIT.patienceMillis, Budget.tooMany("Send less."));
    }

    private static Consumer<Edit> inQueue(FairQueue queue, Consumer<Edit> start) {
        return edit -> queue.enter(edit.tenant(), 1)
                .thenCompose(place -> place.during(() -> {
                    start.accept(edit);
                    return edit.outcome();
                }))
                .exceptionally(edit.outcome()::completeExceptionally);
    }

    private void after(long micros, Runnable action) {
        events.add(new Event(nowMicros + micros, eventCount++, action));
    }

    private void run() {
        while (!events.isEmpty() && events.element().atMicros() < SECONDS * 1_000_000L) {
            nowMicros = events.element().atMicros();
            events.remove().action().run();
        }
    }

    private long nowMillis() {
        return nowMicros / 1000;
    }
}
