package almanac.bench;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.bench.Curve.Kind;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DriftTest {
    @Test
    void diskThatFillsAndThenSawsIsLevel() {
        assertThat(isLevel(Kind.DISK, window -> Math.min(window, 30) * 100 + window % 12 * 50))
                .isTrue();
    }

    @Test
    void aSlowLeakIsNotLevel() {
        assertThat(isLevel(Kind.HEAP, window -> 1000 + window)).isFalse();
    }

    @Test
    void latencyIsHeldToItsFirstFiveMinutes() {
        assertThat(isLevel(Kind.EDIT_LATENCY, window -> window < 30 ? 10 : 10.9))
                .isTrue();
        assertThat(isLevel(Kind.EDIT_LATENCY, window -> window < 30 ? 10 : 11.1))
                .isFalse();
    }

    @Test
    void aCurveThatStopsIsNotLevel() {
        assertThat(isLevel(Kind.LOOKUP_LATENCY, window -> window < 300 ? 1 : Double.NaN))
                .isFalse();
    }

    private static boolean isLevel(Kind kind, IntToDoubleFunction anHour) {
        Curve curve = new Curve(
                kind,
                "test",
                IntStream.range(0, 360).mapToDouble(anHour).boxed().toList());
        return Drift.of(curve, 10).isLevel();
    }
}
