package almanac.format.rule;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.cells.Columns;
import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.keyed.Entry;
import almanac.reference.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A recognised export leaves the edits that it repeats as they are. */
class ExportsTest {
    private static final Terms NIGHTLY = new Terms(9, Terms.Earlier.STAND, Terms.OnClash.FILE, 1000, 5, 1);
    private static final Terms RECOGNISED = NIGHTLY.settlingNothing();
    private static final Columns COLUMNS = Columns.of(new Schema(List.of("id", "price"), 0));
    private static final Row FILED = Row.of(List.of("12"));
    private static final Entry PATCH = Entry.clear(0, 1).patch(2, Map.of(0, "9".getBytes(UTF_8)));

    @Test
    void unchangedFileEndsNoEditAfterOne() {
        assertThat(outlasts(PATCH, RECOGNISED, FILED)).isTrue();
        assertThat(outlasts(Entry.delete(2, 0, 1), RECOGNISED, FILED)).isTrue();
    }

    @Test
    @KnownBug("test3-core-3")
    void norAfterAnotherSendersExportThatIsNotRecognised() {
        assertThat(outlasts(PATCH, new Terms(9, Terms.Earlier.STAND, Terms.OnClash.FILE, 1000, 5, 3), FILED))
                .isTrue();
    }

    @Test
    void newValueStillClashes() {
        assertThat(outlasts(PATCH, RECOGNISED, Row.of(List.of("13")))).isFalse();
    }

    /** The export comes twice, and then a file with that row. */
    private static boolean outlasts(Entry edit, Terms ofExport, Row next) {
        Replay replay = new Replay(COLUMNS, Presumptions.NONE, NIGHTLY, COLUMNS, _ -> List.of());
        Row exported = edit.over(FILED);
        Replay.State state = new Replay.State(edit.encode(), null, FILED);
        for (int upload = 0; upload < 2; upload++) {
            state = replay.meet(state, exported, ofExport);
        }
        return !replay.meet(state, next, NIGHTLY).entry().holdsNothing();
    }
}
