package almanac.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MeetingTest {
    @ParameterizedTest
    @MethodSource("almanac.reference.RuleCase#all")
    void modelPlaysTheWorkedHistory(RuleCase history) {
        assertThatNoException().isThrownBy(() -> history.play(new PlainTable()));
    }

    @Test
    void historiesCatchATableThatSettlesTooSoon() {
        assertThatThrownBy(() -> RuleCase.all().forEach(history -> {
                    PlainTable table = new PlainTable();
                    table.setSettleHours(0);
                    history.play(table);
                }))
                .hasMessageContaining("files that agree for less than settle_hours settle nothing");
    }

    @Test
    void onlyAHundredRowsOrMoreAreGuarded() {
        FileSize hundred = new FileSize(100, true);
        assertThat(new FileSize(49, true).isTooSmallAfter(hundred)).isTrue();
        assertThat(new FileSize(50, true).isTooSmallAfter(hundred)).isFalse();
        assertThat(new FileSize(99, false).isTooSmallAfter(hundred)).isTrue();
        assertThat(new FileSize(100, false).isTooSmallAfter(hundred)).isFalse();
        assertThat(new FileSize(99, false).isTooSmallAfter(new FileSize(100, false)))
                .isFalse();
        assertThat(new FileSize(1, false).isTooSmallAfter(new FileSize(99, true)))
                .isFalse();
    }
}
