package almanac.server.pointer;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.pointer.Report.Phase;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CensusTest {
    private static final List<String> THREE = List.of("p0", "p1", "p2");
    private static final List<String> FOUR = List.of("p0", "p1", "p2", "p3");

    @Test
    void groupIsLostWhenItsMajorityNeedsANewcomerThatTheRestartedLeaderNeverTookIn() {
        assertThat(censusWhereTheNewcomerKnows(THREE).groupIsLost()).isTrue();
        assertThat(censusWhereTheNewcomerKnows(FOUR).groupIsLost()).isFalse();
    }

    @Test
    void memberIsNeededBesideOneThatStaysBusy() {
        List<Report> others = List.of(report("p1", Phase.RUNNING, THREE), report("p2", Phase.RUNNING, THREE));
        for (Phase phase : List.of(Phase.BUSY, Phase.WAITING)) {
            List<Report> all = Stream.concat(others.stream(), Stream.of(report("p3", phase, THREE)))
                    .toList();
            assertThat(new Census(report("p0", Phase.RUNNING, FOUR), all, List.of()).canSpareSelf())
                    .isEqualTo(phase == Phase.WAITING);
        }
    }

    private static Census censusWhereTheNewcomerKnows(List<String> voters) {
        return new Census(
                report("p1", Phase.RUNNING, FOUR),
                List.of(
                        report("p0", Phase.WAITING, FOUR),
                        report("p2", Phase.RUNNING, FOUR),
                        report("p3", Phase.RUNNING, voters)),
                THREE);
    }

    private static Report report(String id, Phase phase, List<String> voters) {
        return new Report(
                id,
                FOUR,
                voters,
                phase,
                id.hashCode(),
                Position.firstOf(2, 7),
                1,
                false,
                false,
                false,
                false,
                false,
                List.of(),
                0,
                0);
    }
}
