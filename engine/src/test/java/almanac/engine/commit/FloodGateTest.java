package almanac.engine.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.TableName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A committer that takes 0.1 ms for each edit, one after another, and answers some time later. */
class FloodGateTest {
    private static final long MICROS_PER_EDIT = 100;
    private static final int FLOOD_IN_FLIGHT = 4000;
    private static final int SECONDS = 20;

    private record Event(long atMicros, long number, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMicros).thenComparingLong(Event::number));
    private final List<Long> quietMillis = new ArrayList<>();
    private final FloodGate gate = new FloodGate(this::nowMillis, 128 << 20, this::commit);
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
        // With no gate, each would wait 400 ms behind the flood.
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
    void tenantWhoseEditsHaveWaitedForSecondsIsRefusedAndOthersAreNot() {
        FloodGate stuck = new FloodGate(this::nowMillis, 1000, _ -> {});
        stuck.admit(edit("flood"));
        stuck.admit(edit("flood"));
        nowMicros += 2_100_000;
        assertThatThrownBy(() -> stuck.admit(edit("flood")))
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_MANY_REQUESTS));
        stuck.admit(edit("quiet"));
    }

    @Test
    void heldEditsThatAllFailAsTheyStartAreAllAnswered() {
        Waiting first = edit("flood");
        FloodGate failing = new FloodGate(this::nowMillis, 1000, edit -> {
            if (!edit.equals(first)) {
                edit.outcome().completeExceptionally(ErrorCode.UNAVAILABLE.because("Try again."));
            }
        });
        failing.admit(first);
        List<Waiting> held = Stream.generate(() -> edit("flood")).limit(50_000).toList();
        held.forEach(failing::admit);
        assertThat(held).noneMatch(edit -> edit.outcome().isDone());
        first.outcome().complete(new Outcome.Committed(1));
        assertThat(held).allMatch(edit -> edit.outcome().isDone());
    }

    /** A thousand a second, from fifty tenants. */
    private void sendQuietEdits() {
        Waiting edit = edit("quiet" + nowMillis() % 50);
        edit.outcome().thenRun(() -> quietMillis.add(nowMillis() - edit.sinceMillis()));
        gate.admit(edit);
        after(1000, this::sendQuietEdits);
    }

    private void flood() {
        for (int client = 0; client < FLOOD_IN_FLIGHT; client++) {
            keepEditing();
        }
    }

    private void keepEditing() {
        Waiting edit = edit("flood");
        edit.outcome().thenRun(() -> {
            flooded++;
            if (flooding) {
                after(0, this::keepEditing);
            }
        });
        gate.admit(edit);
    }

    private void commit(Waiting edit) {
        started++;
        busyUntilMicros = Math.max(busyUntilMicros, nowMicros) + MICROS_PER_EDIT;
        after(busyUntilMicros + answerMicros - nowMicros, () -> edit.outcome().complete(new Outcome.Committed(1)));
    }

    private Waiting edit(String tenant) {
        Operation rows = new Operation.EditRows(new Request(new byte[16], 0, "token"), List.of());
        return Waiting.of(new Write(new TableName(tenant, "prices"), 0, rows), nowMillis());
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
