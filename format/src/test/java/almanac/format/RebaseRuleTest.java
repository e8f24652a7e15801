package almanac.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

/** The rule works on the last entry of a key. Here the documented rule is applied plainly, edit by edit. */
class RebaseRuleTest {
    private static final Schema SCHEMA = new Schema(List.of("id", "a", "b", "c"), 0);

    /** Deletes if there is no row, puts it if {@code cell} is negative, and otherwise patches that cell from it. */
    record Change(List<String> row, int cell) {
        List<String> on(List<String> before) {
            if (row == null || cell < 0) {
                return row;
            }
            List<String> after = new ArrayList<>(before);
            after.set(cell, row.get(cell));
            return after;
        }

        boolean isPatch() {
            return row != null && cell >= 0;
        }
    }

    @Provide
    Arbitrary<List<String>> rows() {
        return Arbitraries.of("", "1").list().ofSize(3).injectNull(0.25);
    }

    @Provide
    Arbitrary<List<Change>> changes() {
        return Combinators.combine(rows(), Arbitraries.integers().between(-1, 2))
                .as(Change::new)
                .list()
                .ofMinSize(1)
                .ofMaxSize(4);
    }

    @Property(seed = "1", tries = 5000)
    void agreesWithThePlainRule(
            @ForAll("rows") List<String> old,
            @ForAll("rows") List<String> fresh,
            @ForAll("changes") List<Change> changes,
            @ForAll @IntRange(max = 4) int base,
            @ForAll boolean overwrite) {
        Entry now = old == null ? Entry.delete(0) : Entry.put(0, old);
        List<String> expected = fresh;
        int version = 0;
        for (Change change : changes) {
            version++;
            Change valid = change.isPatch() && now.cells() == null ? new Change(change.row(), -1) : change;
            now = valid.isPatch()
                    ? now.patch(version, Map.of(valid.cell(), valid.row().get(valid.cell())))
                    : valid.row() == null ? Entry.delete(version) : Entry.put(version, valid.row());
            if (version <= base) {
                expected = overwrite ? fresh : byDefault(old, fresh, now.cells());
            } else {
                expected = valid.isPatch() && expected == null ? now.cells() : valid.on(expected);
            }
        }
        RebaseRule rule = new RebaseRule(SCHEMA, SCHEMA, base, overwrite);
        RebaseRule.Result result =
                rule.apply(now, rule.needsOld(now) ? old : null, rule.needsFresh(now) ? fresh : null);
        assertThat(result.entry() == null ? fresh : result.entry().cells()).isEqualTo(expected);
        assertThat(result.fate().after()).isEqualTo(expected);
        assertThat(result.fate().rebased()).isEqualTo(version > base);
        assertThat(result.lostColumn()).isNull();
        if (version <= base) {
            assertThat(result.fate().overwritten()).isEqualTo(!Objects.equals(expected, now.cells()));
            assertThat(result.entry() == null).isEqualTo(Objects.equals(expected, fresh));
        }
    }

    @Example
    void cellsFollowTheirColumnsAndOnlyAWrittenOneIsLost() {
        RebaseRule rule = new RebaseRule(SCHEMA, new Schema(List.of("C", "new", "id", "a"), 2), 0, false);
        RebaseRule.Result leftEmpty = rule.apply(Entry.put(1, List.of("1", "", "3")), null, null);
        assertThat(leftEmpty.entry().cells()).containsExactly("3", "", "1");
        assertThat(leftEmpty.lostColumn()).isNull();
        assertThat(rule.apply(Entry.put(1, List.of("1", "2", "3")), null, null).lostColumn())
                .isEqualTo("b");
    }

    @Example
    void rowThatOnlyAnEditKeptCountsAsOverwrittenInAnyCell() {
        Entry keptWhole = new Entry(1, 0, List.of(0L, 1L, 0L), List.of("from a file", "edited", "from a file"));
        Entry patchedSince = keptWhole.patch(3, Map.of(1, "racing"));
        for (boolean overwrite : List.of(false, true)) {
            RebaseRule rule = new RebaseRule(SCHEMA, SCHEMA, 2, overwrite);
            List<String> fresh = List.of("new", "new", "new");
            assertThat(rule.needsOld(patchedSince)).isTrue();
            assertThat(rule.apply(patchedSince, null, fresh).fate().overwritten())
                    .isTrue();
            assertThat(rule.apply(patchedSince, List.of("from a file", "", "from a file"), fresh)
                            .fate()
                            .overwritten())
                    .isFalse();
        }
    }

    private static List<String> byDefault(List<String> old, List<String> fresh, List<String> now) {
        if (Objects.equals(old, fresh)) {
            return now;
        }
        if (old == null || fresh == null || now == null) {
            return fresh;
        }
        return IntStream.range(0, 3)
                .mapToObj(cell -> (fresh.get(cell).equals(old.get(cell)) ? now : fresh).get(cell))
                .toList();
    }
}
