package almanac.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SeedsTest {
    private final Properties before = (Properties) System.getProperties().clone();

    @BeforeEach
    void chooseNone() {
        System.clearProperty("seeds");
    }

    @AfterEach
    void restoreProperties() {
        System.setProperties(before);
    }

    @Test
    void freshSeedsChangeWithTheirOriginAndFixedOnesDoNot() {
        System.setProperty("seeds.origin", "one");
        List<Long> one = played();
        assertThat(one).hasSize(5).doesNotHaveDuplicates().startsWith(3L, 4L).isEqualTo(played());
        System.setProperty("seeds.origin", "another");
        assertThat(played()).startsWith(3L, 4L).doesNotContainAnyElementsOf(one.subList(2, 5));
    }

    @Test
    void chosenSeedsDisplaceAllOthers() {
        System.setProperty("seeds", "70");
        assertThat(played()).containsExactly(70L);
        System.setProperty("seeds", "70-72");
        assertThat(played()).containsExactly(70L, 71L, 72L);
    }

    @Test
    void everyFailureNamesItsReplay() {
        String replay = "mvn -pl reference -am test -Dtest='SeedsTest#everyFailureNamesItsReplay' -Dseeds=";
        assertThatThrownBy(() -> Seeds.fixed(1, 3).play(seed -> assertThat(seed).isEven()))
                .hasMessageContainingAll(replay + 1, replay + 3)
                .hasMessageNotContaining(replay + 2);
    }

    private static List<Long> played() {
        List<Long> seeds = new ArrayList<>();
        Seeds.fixed(3, 4).andFresh(3).play(seeds::add);
        return seeds;
    }
}
