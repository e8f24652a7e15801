package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.format.rule.Terms;
import almanac.reference.Seeds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Plays one random history on two clusters that differ only in what must not show, and asks for equal replies. It needs no
 * model, so it can't share a mistake with one.
 *
 * <p>A new kind of write is one more entry in {@link TwinStory}, a new read one in {@link TwinReads}, and a new way to store
 * or serve a table one in {@link Difference}. {@code -Dseeds=100-999} plays more histories.
 */
class TwinsTest {
    private final Map<String, Integer> tally = new TreeMap<>();

    @Test
    void noReplyShowsHowATableIsStoredOrWhatItsNodesWentThrough() {
        Seeds.fixed(0, 7)
                .andFresh(4)
                .playUntilMet(
                        tally,
                        seed -> {
                            Dice dice = new Dice(~seed);
                            compare(
                                    seed,
                                    Difference.ALL.stream()
                                            .filter(_ -> dice.chance(0.5))
                                            .toList());
                        },
                        "kept merged rows",
                        "overwritten merged rows",
                        "superseded merged rows",
                        "review-lookup ok",
                        "approve ok");
        if (Seeds.areChosen()) {
            System.out.println("The twins met " + tally);
        } else {
            assertThat(tally)
                    .as("what the twins met")
                    .containsKeys("replace ok", "merge ok", "as_edits ok", "commit ok", "undo ok", "restore ok")
                    .containsKeys("purge ok", "replace conflict", "edit row_changed", "differences", "folds")
                    .containsKeys("merges in commit", "merges in late-undo", "repeats", "columns ok");
        }
    }

    @Test
    void noReplyShowsWhetherATableHasOneShardOrEight() {
        Seeds.fixed(100, 103).andFresh(2).play(seed -> {
            Dice dice = new Dice(~seed);
            Stream<Difference> others =
                    Difference.ALL.stream().filter(other -> !other.equals(Difference.SHARDS) && dice.chance(0.3));
            compare(seed, Stream.concat(others, Stream.of(Difference.SHARDS)).toList());
        });
        if (!Seeds.areChosen()) {
            assertThat(tally).as("what the twins met").containsKeys("shards", "replace ok", "merge ok");
        }
    }

    @Test
    void differenceThatShowsIsCaught() {
        List<Difference> showing =
                List.of(Difference.inSettings("the file wins", (setup, _) -> setup.onClash = Terms.OnClash.FILE));

        Seeds.fixed(0, 3)
                .playUntilMet(
                        tally,
                        seed -> {
                            int clashesBefore = tally.getOrDefault(TwinStory.DEFAULT_CLASHES, 0);
                            Transcript plain = Transcript.first();
                            Twin.play(seed, List.of(), plain, tally);
                            if (tally.getOrDefault(TwinStory.DEFAULT_CLASHES, 0) > clashesBefore) {
                                assertThatThrownBy(
                                                () -> Twin.play(seed, showing, plain.again(showing), new TreeMap<>()))
                                        .hasMessageContaining("The twins differ");
                            }
                        },
                        TwinStory.DEFAULT_CLASHES);
    }

    private void compare(long seed, List<Difference> differences) {
        Transcript plain = Transcript.first();
        Twin.play(seed, List.of(), plain, tally);
        Twin.play(seed, differences, plain.again(differences), tally);
    }
}
