package almanac.server.pointer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RestTest {
    private final Rest rest = new Rest(0);

    @Test
    void followerRestsOnlyIfAMajorityHadItsEntriesFirst() {
        assertThat(restsAfter(9)).isFalse();
        assertThat(restsAfter(9, 9)).isFalse();
        assertThat(restsAfter(9, 10)).isTrue();
        assertThat(restsAfter(9, 10, 9)).isFalse();
        assertThat(restsAfter(9, 10, 9, 9)).isFalse();
        assertThat(restsAfter(9, 10, 11, 9)).isTrue();
    }

    @Test
    void entryThatStaysOpenEndsTheRest() {
        assertThat(restsAfter(9, 10)).isTrue();
        assertThat(rest.goesOn(100, 11, 10)).isTrue();
        assertThat(rest.goesOn(99 + Rest.STALL_NANOS, 12, 10)).isTrue();
        assertThat(rest.goesOn(100 + Rest.STALL_NANOS, 12, 10)).isFalse();
    }

    @Test
    void whileCommitsFlowTheRestEndsWithANewEntry() {
        assertThat(restsAfter(9, 10)).isTrue();
        assertThat(rest.goesOn(Rest.LEAST_NANOS - 1, 11, 10)).isTrue();
        assertThat(rest.goesOn(Rest.LEAST_NANOS, 11, 11)).isTrue();
        assertThat(rest.goesOn(Rest.LEAST_NANOS, 12, 11)).isFalse();
    }

    @Test
    void lastEntriesOfABurstAreNotHeldForEver() {
        assertThat(restsAfter(9, 10)).isTrue();
        assertThat(rest.goesOn(100, 11, 11)).isTrue();
        assertThat(rest.goesOn(Rest.MOST_NANOS, 11, 11)).isFalse();
    }

    private boolean restsAfter(long... matchIndices) {
        rest.acknowledged(10, matchIndices);
        return rest.goesOn(0, 10, 10);
    }
}
