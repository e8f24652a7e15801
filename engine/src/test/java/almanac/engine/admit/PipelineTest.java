package almanac.engine.admit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** A connection that answers 50 commands in each millisecond, and refuses any number. */
class PipelineTest {
    private static final int PER_MILLI = 50;
    private static final int COMMAND_BYTES = 500;
    private static final int QUIET = -1;

    private record Command(int tenant, long arrivalMillis) {}

    private final Pipeline pipeline = new Pipeline(() -> {});
    private final Deque<Command> input = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private IntUnaryOperator capacity = _ -> PER_MILLI;
    private long nowMillis;
    private int answered;
    private int refused;
    private int quietRefused;
    private long longestWaitMillis;

    @Test
    void surgeOfUnevenTenantsKeepsTheNodeBusyTheWaitsShortAndSparesAQuietOne() {
        for (int offered : new int[] {75, 150}) {
            run(3000, _ -> offered);
            forgetCounts();
            run(10_000, _ -> offered);

            assertThat(answered).isGreaterThan(10_000 * PER_MILLI * 99 / 100);
            assertThat(longestWaitMillis).isLessThan(50);
            assertThat(quietRefused).isZero();
        }
    }

    @Test
    void nodeDoesNotIdleBetweenTheBurstsOfASurge() {
        run(3000, millis -> millis % 50 < 10 ? 15 * PER_MILLI : 0);
        forgetCounts();
        run(10_000, millis -> millis % 50 < 10 ? 15 * PER_MILLI : 0);

        assertThat(refused).isPositive();
        assertThat(answered).isGreaterThan(10_000 * PER_MILLI * 95 / 100);
    }

    @Test
    void refusalsEndWithTheSurge() {
        run(5000, _ -> 150);
        run(1500, _ -> 25);
        assertThat(pipeline.isOverloaded()).isFalse();
    }

    @Test
    void clientThatWaitsForItsBatchesOrKeepsAWindowIsNeverRefused() {
        run(20_000, _ -> input.isEmpty() ? 3000 * PER_MILLI : 0);
        run(20_000, millis -> millis < 500 ? 30 * PER_MILLI : 0);
        run(20_000, _ -> Math.max(0, 200 * PER_MILLI - input.size()));
        assertThat(refused).isZero();
    }

    @Test
    void burstOrSlowStartRefusesNothing() {
        run(20_000, millis -> millis % 5000 < 500 ? 2 * PER_MILLI : PER_MILLI / 2);
        assertThat(refused).isZero();
    }

    @Test
    void nodeThatMeetsItsWholeLoadWithColdCodeRefusesNothing() {
        capacity = millis -> Math.min(PER_MILLI, 1 + millis * millis / 200_000);
        run(10_000, _ -> PER_MILLI / 3);

        assertThat(longestWaitMillis).isGreaterThan(1000);
        assertThat(refused).isZero();
    }

    @Test
    void nodeThatIsCatchingUpAfterAPauseRefusesNothing() {
        capacity = millis -> millis >= 1000 && millis < 2000 ? 0 : PER_MILLI;
        run(10_000, _ -> PER_MILLI * 4 / 5);

        assertThat(longestWaitMillis).isGreaterThanOrEqualTo(1000);
        assertThat(refused).isZero();
    }

    @Test
    void surgeThatMeetsColdCodeIsRefusedAllTheSame() {
        capacity = millis -> Math.min(PER_MILLI, 1 + millis * millis / 200_000);
        run(5000, _ -> PER_MILLI * 3 / 2);

        assertThat(pipeline.isOverloaded()).isTrue();
    }

    @Test
    void clientWhoseOwnLimitKeepsItSecondsBehindIsRefused() {
        run(8000, _ -> Math.min(20 * PER_MILLI, 3000 * PER_MILLI - input.size()));
        assertThat(refused).isPositive();
    }

    private void forgetCounts() {
        answered = 0;
        refused = 0;
        longestWaitMillis = 0;
    }

    private void run(int millis, IntUnaryOperator arrivals) {
        for (int step = 0; step < millis; step++, nowMillis++) {
            for (int count = arrivals.applyAsInt(step); count > 0; count--) {
                int tenant = (int) Math.exp(random.nextDouble() * Math.log(200));
                input.add(new Command(count == 1 && step % 20 == 0 ? QUIET : tenant, nowMillis));
            }
            turn();
        }
    }

    private void turn() {
        if (pipeline.isOverloaded()) {
            pipeline.review(nowMillis);
        }
        for (int left = capacity.applyAsInt((int) nowMillis); left > 0 && !input.isEmpty(); input.remove()) {
            Command command = input.element();
            int bytes = command.tenant() == QUIET ? COMMAND_BYTES / 10 : COMMAND_BYTES;
            longestWaitMillis = Math.max(longestWaitMillis, nowMillis - command.arrivalMillis());
            if (pipeline.refuses(command.tenant(), bytes, spanMicros(), false)) {
                refused++;
                quietRefused += command.tenant() == QUIET ? 1 : 0;
            } else {
                pipeline.served(command.tenant(), bytes);
                answered++;
                left--;
            }
        }
        if (input.isEmpty()) {
            pipeline.ranDry();
        } else {
            pipeline.leftInput(nowMillis, input.getLast().arrivalMillis(), spanMicros(), false);
        }
    }

    private long spanMicros() {
        return 1000 * (input.getLast().arrivalMillis() - input.getFirst().arrivalMillis());
    }
}
