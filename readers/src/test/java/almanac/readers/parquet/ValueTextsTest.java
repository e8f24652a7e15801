package almanac.readers.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ValueTextsTest {
    @Test
    void negativeTimeHasOneSign() {
        assertThat(ValueTexts.clock(new StringBuilder(), -1_500_000, 1_000_000, false))
                .isEqualTo("-00:00:01.5");
        assertThat(ValueTexts.clock(new StringBuilder(), -500, 1000, false)).isEqualTo("-00:00:00.5");
    }
}
