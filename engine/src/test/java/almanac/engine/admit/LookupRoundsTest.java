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
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** An event loop on a made-up clock. A lookup costs it half as much again if it has waited, and a refusal nearly as much as one key. */
class LookupRoundsTest {
    private static final long READ_MICROS = 12;
    private static final long REPLY_MICROS = 12;
    private static final long WEIGHT_MICROS = 6;
    private static final long COLD_MICROS = 15;
    private static final long PEAK = 1_000_000 / (READ_MICROS + REPLY_MICROS + WEIGHT_MICROS);
    private static final int SECONDS = 20;

    private record Request(long sentMicros, String tenant, long bytes, Runnable then) {}

    private final PriorityQueue<Request> unread = new PriorityQueue<>(Comparator.comparingLong(Request::sentMicros));
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Long> quietMillis = new ArrayList<>();
    private final List<Long> floodMillis = new ArrayList<>();
    private final List<Long> refusalMillis = new ArrayList<>();
    private int longWaits;
    private final LookupRounds rounds = new LookupRounds(() -> longWaits++);
    private long nowMicros;
    private long weightMicros = WEIGHT_MICROS;

    @Test
    void floodOnThousandsOfConnectionsKeepsTheGoodputAndSparesAQuietTenant() {
        sendQuietLookups();
        connect(4096, () -> "tenant" + (int) Math.exp(random.nextDouble() * Math.log(30)));
        runUntil(1);
        quietMillis.clear();
        runUntil(SECONDS);

        assertThat(floodMillis).hasSizeGreaterThan((int) (0.85 * PEAK * SECONDS));
        assertThat(percentile(floodMillis, 99)).isLessThan(LookupRounds.DUE_MILLIS + 100);
        assertThat(percentile(quietMillis, 99)).isLessThan(20);
        assertThat(refusalMillis).isEmpty();
        assertThat(longWaits).as("the signs for edits to give way").isPositive();
    }

    @Test
    void burstIsAnsweredWithoutAPauseOrARefusal() {
        for (int lookup = 0; lookup < 5000; lookup++) {
            unread.add(new Request(0, "burst", 0, () -> {}));
        }
        runUntil(1);

        assertThat(floodMillis).hasSize(5000);
        assertThat(Collections.max(floodMillis)).isLessThan(250);
        assertThat(longWaits).isZero();
    }

    @Test
    void surgeOfLargeLookupsIsRefusedOnArrivalAndOnlyForThoseWhoCauseIt() {
        sendLargeLookups();
        runUntil(8);
        List.of(quietMillis, floodMillis, refusalMillis).forEach(List::clear);
        runUntil(SECONDS);

        assertThat(floodMillis).hasSizeGreaterThan(900 * (SECONDS - 8));
        assertThat(percentile(floodMillis, 99)).isLessThan(2000);
        assertThat(percentile(refusalMillis, 99)).isLessThan(50);
        assertThat(quietMillis).hasSizeGreaterThan(199 * (SECONDS - 8));
        assertThat(percentile(quietMillis, 99)).isLessThan(20);
    }

    @Test
    @KnownBug("waits-under-overload")
    void firstRefusalsOfASurgeComeAtOnceToo() {
        sendLargeLookups();

        runUntil(8);

        assertThat(Collections.max(refusalMillis)).isLessThan(500);
    }

    @Test
    void pauseInAFloodLeavesNoStormOfRefusalsBehind() {
        connect(4096, () -> "flood");
        runUntil(2);
        nowMicros += 3_000_000;
        runUntil(8);
        floodMillis.clear();
        refusalMillis.clear();
        runUntil(SECONDS);

        assertThat(refusalMillis).isEmpty();
        assertThat(floodMillis).hasSizeGreaterThan((int) (0.85 * PEAK * (SECONDS - 8)));
    }

    @Test
    void waiterIsAnsweredHalfwayToItsDeadlineAndNeverAfterIt() {
        for (int lookup = 0; lookup < 1000; lookup++) {
            var _ = rounds.await(new Ticket("flood", Work.LOOKUP, 0, Deadlines.NONE), 0);
        }
        CompletableFuture<Boolean> hasty = rounds.await(new Ticket("flood", Work.LOOKUP, 0, 40), 0);
        CompletableFuture<Boolean> missed = rounds.await(new Ticket("flood", Work.LOOKUP, 0, 100), 0);

        rounds.endRound(19);
        assertThat(hasty).isNotDone();
        rounds.endRound(20);
        assertThat(hasty).isCompletedWithValue(true);
        rounds.endRound(100);
        assertThat(missed.exceptionNow())
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    /** Each takes about a millisecond, so they are twice what the loop can answer. */
    private void sendLargeLookups() {
        weightMicros = 30;
        sendQuietLookups();
        for (long micros = 0; micros < SECONDS * 1_000_000L; micros += 500) {
            unread.add(new Request(micros, "flood", 1 << 20, () -> {}));
        }
    }

    private void sendQuietLookups() {
        for (long micros = 0; micros < SECONDS * 1_000_000L; micros += 5000) {
            unread.add(new Request(micros, "quiet", 0, () -> {}));
        }
    }

    /** Each sends again as soon as it has any reply. */
    private void connect(int connections, Supplier<String> tenants) {
        for (int connection = 0; connection < connections; connection++) {
            unread.add(new Request(nowMicros, tenants.get(), 0, () -> connect(1, tenants)));
        }
    }

    private void runUntil(int second) {
        while (nowMicros < second * 1_000_000L) {
            long startMicros = nowMicros++;
            while (!unread.isEmpty() && unread.element().sentMicros() <= startMicros) {
                read(unread.remove());
            }
            if (!rounds.endRound(nowMicros / 1000)) {
                nowMicros = Math.max(
                        nowMicros,
                        unread.isEmpty()
                                ? second * 1_000_000L
                                : unread.element().sentMicros());
            }
        }
    }

    private void read(Request request) {
        nowMicros += READ_MICROS;
        Ticket ticket = new Ticket(request.tenant(), Work.LOOKUP, request.bytes(), Deadlines.NONE);
        if (rounds.tryBegin(ticket)) {
            reply(request, ticket.weight() * weightMicros, true);
            return;
        }
        CompletableFuture<Boolean> turn = rounds.await(ticket, nowMicros / 1000);
        long coldMicros = turn.isDone() ? 0 : COLD_MICROS;
        var _ = turn.whenComplete((_, refusal) ->
                reply(request, coldMicros + (refusal == null ? ticket.weight() * weightMicros : 0), refusal == null));
    }

    private void reply(Request request, long workMicros, boolean isAnswer) {
        nowMicros += workMicros + REPLY_MICROS;
        List<Long> times = !isAnswer ? refusalMillis : request.tenant().equals("quiet") ? quietMillis : floodMillis;
        times.add((nowMicros - request.sentMicros()) / 1000);
        request.then().run();
    }

    private static long percentile(List<Long> values, int percent) {
        return values.stream().sorted().toList().get(values.size() * percent / 100);
    }
}
