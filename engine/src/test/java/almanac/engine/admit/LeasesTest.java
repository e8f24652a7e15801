package almanac.engine.admit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeasesTest {
    private final Leases leases = new Leases(1600, 0);

    @Test
    void stepOfMoreThanHalfIsCountedWholeAndKeepsItsTurn() {
        Leases.Lease small = leases.ask("a", 400, false);
        Leases.Lease large = leases.ask("b", 1300, false);
        Leases.Lease later = leases.ask("c", 400, false);
        assertThat(large.granted()).isNotDone();
        assertThat(later.granted()).isNotDone();

        small.close();
        assertThat(large.granted()).isDone();
        assertThat(later.granted()).isNotDone();

        large.close();
        assertThat(later.granted()).isDone();
    }

    @Test
    void ownerGetsHalfAndLeavesTheRestToOthers() {
        Leases.Lease first = leases.ask("a", 500, false);
        Leases.Lease second = leases.ask("a", 500, false);
        assertThat(second.granted()).isNotDone();
        assertThat(leases.ask("b", 500, false).granted()).isDone();

        first.close();
        assertThat(second.granted()).isDone();
    }

    @Test
    void lightAndPromptStepsPassHeavyOnesThatAreStuck() {
        leases.ask("a", 800, false);
        leases.ask("b", 800, false);
        Leases.Lease heavy = leases.ask("c", 300, false);

        assertThat(leases.ask("c", 100, false).granted()).isDone();
        assertThat(leases.ask("d", 300, true).granted()).isDone();
        assertThat(leases.ask("e", 100, false).granted()).as("past the reserve").isNotDone();
        assertThat(heavy.granted()).isNotDone();
    }

    @Test
    void smallStepsPassTheHeavyOnesOfOthersAndTakeTurnsInTheReserve() {
        Leases leases = new Leases(1600, 500);
        leases.ask("a", 1600, false);
        Leases.Lease own = leases.ask("a", 200, false);
        Leases.Lease ownLight = leases.ask("a", 100, false);
        assertThat(ownLight.granted()).isDone();
        ownLight.close();

        Leases.Lease heavy = leases.ask("b", 501, false);
        Leases.Lease small = leases.ask("b", 500, false);
        Leases.Lease next = leases.ask("c", 200, false);
        assertThat(small.granted()).isDone();
        assertThat(next.granted()).isNotDone();

        small.close();
        assertThat(next.granted()).isDone();
        assertThat(own.granted()).isNotDone();
        assertThat(heavy.granted()).isNotDone();
    }

    @Test
    void leaseThatIsClosedWhileItWaitsHoldsUpNobodyAndTakesNothing() {
        Leases.Lease first = leases.ask("a", 800, false);
        Leases.Lease whole = leases.ask("b", Long.MAX_VALUE, false);
        Leases.Lease later = leases.ask("c", 800, false);

        whole.close();
        assertThat(later.granted()).isDone();
        first.close();
        later.close();
        assertThat(whole.granted()).isNotDone();
        assertThat(leases.ask("d", 1600, false).granted()).isDone();
    }
}
