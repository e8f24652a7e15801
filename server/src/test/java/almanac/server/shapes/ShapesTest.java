package almanac.server.shapes;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Each level has a committed listing of its {@link Shapes}. bin/shapes writes that of the highest, until bin/freeze has frozen it. */
class ShapesTest {
    private static final String FROZEN = "# Frozen with release ";

    private static Path listing;
    private static SortedSet<String> shapes;
    private static boolean isFrozen;

    @BeforeAll
    static void listThisBuild() throws Exception {
        shapes = Shapes.ofThisBuild();
        listing = listingOf(Levels.OWN.highest());
        isFrozen = Files.exists(listing) && Files.readString(listing).startsWith(FROZEN);
        if (Boolean.getBoolean("shapes.write") && !isFrozen) {
            String release = System.getProperty("release");
            List<String> lines = new ArrayList<>(release == null ? List.of() : List.of(FROZEN + release));
            lines.addAll(shapes);
            Files.createDirectories(listing.getParent());
            Files.write(listing, lines);
        }
    }

    @Test
    void nothingThatIsStoredOrSentChangesWithoutANewLevel() throws IOException {
        assertThat(changes(read(listing), shapes))
                .as(
                        isFrozen
                                ? "%s is frozen, so these take a new level: see engine/README.md. Edit it only for code that was renamed or moved"
                                : "%s is stale. Run bin/shapes",
                        listing)
                .isEmpty();
    }

    @Test
    void recordsOfTheLevelBeforeCanStillBeWrittenAsTheyWere() throws IOException {
        assertThat(breaks(read(listingOf(Levels.OWN.lowest())), shapes))
                .as("what a node of the older release would miss or refuse")
                .isEmpty();
    }

    @Test
    void fieldMayComeOnlyIfItCanBeLeftOutAndNoneMayGo() {
        Set<String> before = Set.of("record Row", "record Row key: String", "record Row old: long");
        Set<String> after = Set.of(
                "record Row",
                "record Row key: String",
                "record Row guard: long",
                "record Row hint?: Long",
                "record Other",
                "record Other any: long");

        assertThat(breaks(before, after))
                .containsExactlyInAnyOrder("- record Row old: long", "+ record Row guard: long");
    }

    private static List<String> changes(Set<String> before, Set<String> after) {
        List<String> changes = new ArrayList<>();
        before.stream().filter(line -> !after.contains(line)).forEach(line -> changes.add("- " + line));
        after.stream().filter(line -> !before.contains(line)).forEach(line -> changes.add("+ " + line));
        return changes;
    }

    private static List<String> breaks(Set<String> before, Set<String> after) {
        return changes(before, after).stream()
                .filter(change -> {
                    String[] words = change.split(" ");
                    return words[0].equals("-")
                            ? !Set.of("bytes", "constant", "order").contains(words[1])
                            : words[1].equals("record")
                                    && before.contains("record " + words[2])
                                    && !words[3].endsWith(RecordShapes.OPTIONAL + ":");
                })
                .toList();
    }

    private static Path listingOf(int level) {
        return Path.of("src/test/shapes/level-" + level + ".txt");
    }

    private static SortedSet<String> read(Path listing) throws IOException {
        SortedSet<String> lines = new TreeSet<>(Files.exists(listing) ? Files.readAllLines(listing) : List.of());
        lines.removeIf(line -> line.startsWith(FROZEN));
        return lines;
    }
}
