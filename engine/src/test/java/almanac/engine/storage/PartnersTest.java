package almanac.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.storage.OpenRowSets.Partners;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartnersTest {
    @Test
    void eachPieceHasOneTurn() {
        for (int pieces : List.of(0, 1, 2, 16, 256)) {
            for (Partners partners :
                    List.of(Partners.NONE, new Partners(List.of("a"), 1), new Partners(List.of("c", "a"), 1))) {
                assertThat(partners.turns(pieces).stream()
                                .map(Partners.Turn::piece)
                                .sorted())
                        .containsExactlyElementsOf(
                                IntStream.range(0, pieces).boxed().toList());
            }
        }
    }

    @Test
    void aPieceIsAskedOfItsMakerFirstAndOnlyAfterItsTurnThere() {
        List<Partners.Turn> ofA = new Partners(List.of("b", "c"), 0).turns(256);
        List<Integer> ofC = new Partners(List.of("a", "b"), 2)
                .turns(256).stream().map(Partners.Turn::piece).toList();

        assertThat(ofA).filteredOn(turn -> turn.piece() % 3 == 2).hasSize(85).allSatisfy(turn -> {
            assertThat(turn.asked()).containsExactly("c", "b");
            assertThat(ofA.indexOf(turn)).isGreaterThan(ofC.indexOf(turn.piece()));
        });
    }
}
