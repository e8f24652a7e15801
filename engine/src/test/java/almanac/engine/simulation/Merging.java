package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.rebase.MergedRows;
import almanac.reference.MergeMeeting;
import almanac.reference.Merges;
import java.util.Map;
import java.util.Set;

/**
 * What an upload or a restore has to do with the table's merges.
 *
 * @param after those that the table has afterwards
 * @param saved a merge's own rows
 * @param hidden those rows with the cells that they carry on, if their level has no stamp for these
 * @param superseded the keys that a merge leaves alone
 * @param meeting null unless it is a replace
 */
record Merging(Merges after, Merges saved, Merges hidden, Set<String> superseded, MergeMeeting meeting) {
    static Merging ofRestore(Merges after) {
        return new Merging(after, Merges.NONE, Merges.NONE, Set.of(), null);
    }

    Set<String> kept() {
        return meeting == null ? Set.of() : meeting.kept();
    }

    Set<String> overwritten() {
        return meeting == null ? Set.of() : meeting.overwritten();
    }

    Map<String, String> sent(String key) {
        return meeting == null ? null : meeting.sent(key);
    }

    void check(MergedRows counts) {
        boolean fits = meeting == null
                ? counts.kept() == 0 && counts.overwritten() == 0
                : meeting.allows(counts.kept(), counts.overwritten());
        assertThat(fits && counts.superseded() == superseded.size())
                .as("%s, of an upload that %s, and has the superseded keys %s", counts, meeting, superseded)
                .isTrue();
    }
}
