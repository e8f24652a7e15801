package almanac.format.rule;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Encoder;
import almanac.format.cells.Columns;
import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import almanac.format.rule.Terms.Earlier;
import almanac.format.rule.Terms.OnClash;
import almanac.reference.KnownBug;
import java.util.List;
import net.jqwik.api.Example;
import org.junit.jupiter.api.Test;

/** What a purge left in notes of format 1, which have no fingerprints. */
class PurgedNotesTest {
    private static final Schema SCHEMA = new Schema(List.of("id", "a"), 0);

    /** A deletion at version 2, and a note that the file had its row. */
    private static final Value FORMAT_1 = new Value(Layer.Kind.INSERTS, new byte[] {1, 2, 12, 0, 0});

    private static final Entry PUT = Entry.put(3, Row.of(List.of("anonymous")));

    @Example
    void laterEditsStandAgainstAFileThatHasTheRow() {
        for (Entry entry : List.of(PUT, Entry.delete(3, 2, 1))) {
            assertThat(meet(entry, FORMAT_1, null, "erased").hasClashed()).isFalse();
            assertThat(meet(entry, null, null, "erased").hasClashed()).isTrue();
        }
    }

    @Example
    void anotherPurgeKeepsThat() {
        Value again = PurgedNotes.of(PUT.encode(), FORMAT_1, 1, null);

        assertThat(meet(PUT, again, null, "erased").hasClashed()).isFalse();
    }

    @Example
    void oneOddFileCostsNoPut() {
        Value agreed = meet(PUT, FORMAT_1, null, "anonymous").notes().toValue();

        assertThat(meet(PUT, agreed, "anonymous", "erased").fate().after()).isEqualTo(PUT.over(null));
    }

    /** 0.2.0 wrote this note when an export met an edit that had been saved again after a file agreed with it. */
    @Test
    @KnownBug("old-note-misses-its-clash")
    void editThatAnEarlierReleaseSavedAgainClashesWithTheOldValue() {
        // The put is at version 3, and its cell was "x" before.
        Value note = new Value(Layer.Kind.INSERTS, new byte[] {8, 3, 28, 0, 1, 'x'});

        assertThat(meet(PUT, note, "anonymous", "x").hasClashed()).isTrue();
    }

    private static RebaseRule meet(Entry entry, Value notes, String old, String fresh) {
        Terms terms = new Terms(3, Earlier.STAND, OnClash.EDIT, 100, 0, 1);
        Presumptions after = Presumptions.NONE.agreeingThrough(3, terms);
        RebaseRule rule =
                new RebaseRule(Columns.of(SCHEMA), Columns.of(SCHEMA), false, terms, Presumptions.NONE, after);
        rule.meet(
                ValueAt.of(entry.encode()),
                ValueAt.of(notes),
                row(old),
                row(fresh),
                ValueAt.of(null),
                ValueAt.of(null));
        return rule;
    }

    private static ValueAt row(String cell) {
        return ValueAt.of(
                cell == null
                        ? null
                        : new Value(Layer.Kind.BASE, new Encoder().text(cell).toBytes()));
    }
}
