package almanac.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class KnownBugTest {
    @Test
    @KnownBug("an example")
    void failedAssertionPassesTheBuild() {
        assertThat("wrong").isEqualTo("right");
    }

    @Test
    void bugThatIsGoneFailsTheBuild() {
        assertThatThrownBy(() -> KnownBug.MustFail.expectFailure(() -> null, "an example"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("no longer shows");
    }

    @Test
    void brokenTestIsNotTakenForTheBug() {
        assertThatThrownBy(() -> KnownBug.MustFail.expectFailure(
                        () -> {
                            throw new IllegalStateException("no cluster");
                        },
                        "an example"))
                .isInstanceOf(IllegalStateException.class);
    }
}
