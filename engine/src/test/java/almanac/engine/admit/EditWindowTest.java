package almanac.engine.admit;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A committer that takes 0.1 ms for each edit, one after another, and answers some time later. */
class EditWindowTest {
    private static final long MICROS_PER_EDIT = 100;
    private static final int FLOOD_IN_FLIGHT = 4000;
    private static final int SECONDS = 20;

    private record Edit(String tenant, long sinceMillis, CompletableFuture<Boolean> outcome) {}

    private record Event(long atMicros, long number, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMicros).thenComparingLong(Event::number));
    private final List<Long> quietMillis = new ArrayList<>();
    private final Consumer<Edit> committer = inLines(new EditWindow(), this::commit);
    private long nowMicros;
    private long eventCount;
    private long busyUntilMicros;
    private long answerMicros = 10_000;
    private int flooded;
    private int started;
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
    void backlogLongAfterAFloodIsNotHeldBack() {
        sendQuietEdits();
        after(1_000_000, this::flood);
        after(5_000_000, () -> flooding = false);
        run();
        started = 0;
        flood();
        assertThat(started).isEqualTo(FLOOD_IN_FLIGHT);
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
        Consumer<Edit> stuck = inLines(_ -> 1000, begun::add);
        Edit held = edit("flood");
        stuck.accept(edit("flood"));
        stuck.accept(held);
        nowMicros += 2_100_000;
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
        Consumer<Edit> failing = inLines(_ -> 1000, edit -> {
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

    private void flood() {
        for (int client = 0; client < FLOOD_IN_FLIGHT; client++) {
            keepEditing();
        }
    }

    private void keepEditing() {
        Edit edit = edit("flood");
        edit.outcome().thenRun(() -> {
            flooded++;
            if (flooding) {
                after(0, this::keepEditing);
            }
        });
        committer.accept(edit);
    }

    private void commit(Edit edit) {
        started++;
        busyUntilMicros = Math.max(busyUntilMicros, nowMicros) + MICROS_PER_EDIT;
        after(busyUntilMicros + answerMicros - nowMicros, () -> edit.outcome().complete(true));
    }

    private Edit edit(String tenant) {
        return new Edit(tenant, nowMillis(), new CompletableFuture<>());
    }

    private Consumer<Edit> inLines(Lines.Width width, Consumer<Edit> start) {
        Lines lines = new Lines(
                this::nowMillis,
                (millis, action) -> after(1000 * millis, action),
                width,
                2000,
                () -> Budget.tooMany("Send less."));
        return edit -> lines.enter(edit.tenant(), 1000, edit.outcome(), () -> start.accept(edit));
    }

    private void after(long micros, Runnable action) {
        events.add(new Event(nowMicros + micros, eventCount++, action));
    }

    private void run() {
        while (events.element().atMicros() < SECONDS * 1_000_000L) {
            nowMicros = events.element().atMicros();
            events.remove().action().run();
        }
    }

    private long nowMillis() {
        return nowMicros / 1000;
    }
}
