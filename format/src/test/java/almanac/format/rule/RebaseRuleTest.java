package almanac.format.rule;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Decoder;
import almanac.format.cells.Cells;
import almanac.format.cells.Columns;
import almanac.format.cells.Projection;
import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import almanac.format.rule.Terms.Earlier;
import almanac.format.rule.Terms.OnClash;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** One key through a series of edits and files. The simulation holds the whole rule against a model of its own. */
class RebaseRuleTest {
    private static final Schema SCHEMA = new Schema(List.of("id", "a", "b"), 0);
    private static final long SETTLE_MILLIS = 100;

    /** Everything passes through its stored form. */
    private static final class Keyed {
        Row file;
        Entry entry = Entry.clear(0, 2);
        Value notes;
        Presumptions presumed = Presumptions.NONE;
        long version;
        long nowMillis;
        long sender = 1;

        Row row() {
            return entry.over(file);
        }

        /** Deletes if there is no row, puts it if {@code cell} is negative or the table lacks it, and otherwise patches. */
        void edit(Row row, int cell) {
            version++;
            if (row == null) {
                entry = entry.deleted(version, version);
            } else {
                entry = cell < 0 || row() == null
                        ? Entry.put(version, row)
                        : entry.patch(version, Map.of(cell, row.cells()[cell]));
            }
        }

        Terms terms() {
            return new Terms(version, Earlier.STAND, OnClash.EDIT, SETTLE_MILLIS, nowMillis, sender);
        }

        Fate upload(Row fresh) {
            return upload(fresh, Presumptions.NONE);
        }

        Fate upload(Row fresh, Presumptions next) {
            Terms terms = terms();
            version++;
            RebaseRule rule = new RebaseRule(Columns.of(SCHEMA), Columns.of(SCHEMA), false, terms, presumed, next);
            rule.meet(
                    ValueAt.of(entry.encode()),
                    ValueAt.of(notes),
                    stored(file),
                    stored(fresh),
                    ValueAt.of(null),
                    ValueAt.of(null));
            file = fresh;
            presumed = next;
            entry = rule.entry().toValue().entry(2, file);
            notes = rule.hasNotes() ? rule.notes().toValue() : null;
            assertThat(rule.fate().after()).isEqualTo(row());
            return rule.fate();
        }

        boolean showsClash() {
            return Notes.showClash(notes, presumed, entry, file, Projection.NONE);
        }
    }

    /** An edit, or with {@code cell} 2 an upload. */
    record Step(Row row, int cell, int waitMillis) {}

    @Provide
    Arbitrary<Row> rows() {
        return Arbitraries.of("", "1", "2").list().ofSize(2).map(Row::of).injectNull(0.25);
    }

    @Provide
    Arbitrary<List<Step>> steps() {
        return Combinators.combine(rows(), Arbitraries.of(-1, 0, 1, 2, 2), Arbitraries.of(0, 60, 200))
                .as(Step::new)
                .list()
                .ofMaxSize(6);
    }

    @Property(seed = "1", tries = 20_000)
    void oneOddFileCostsNoEdit(
            @ForAll("steps") List<Step> past,
            @ForAll("rows") Row usual,
            @ForAll("steps") List<Step> edits,
            @ForAll("rows") Row odd) {
        Keyed key = new Keyed();
        for (Step step : past) {
            key.nowMillis += step.waitMillis();
            if (step.cell() == 2) {
                key.upload(step.row());
            } else {
                key.edit(step.row(), step.cell());
            }
        }
        key.upload(usual);
        edits.forEach(step -> key.edit(step.row(), step.cell() % 2));
        Entry held = key.entry;

        for (Row file : Arrays.asList(odd, odd, usual)) {
            key.nowMillis += SETTLE_MILLIS / 2;
            assertThat(key.upload(file).overwritten()).isFalse();
        }

        assertThat(hasValuesOf(held, key.row())).isTrue();
    }

    @Property(seed = "3", tries = 10_000)
    void heldPlaceChangesExactlyWhenItsRowIsCountedAsSettled(
            @ForAll("steps") List<Step> some, @ForAll("steps") List<Step> more) {
        Keyed key = new Keyed();
        for (Step step : Stream.concat(some.stream(), more.stream()).toList()) {
            key.nowMillis += step.waitMillis();
            Entry held = key.entry;
            if (step.cell() == 2) {
                assertThat(key.upload(step.row()).settled()).isEqualTo(!hasValuesOf(held, key.row()));
            } else {
                key.edit(step.row(), step.cell());
            }
        }
    }

    @Property(seed = "2", tries = 20_000)
    void presumptionsChangeNoResult(
            @ForAll("steps") List<Step> some, @ForAll("steps") List<Step> more, @ForAll long seed) {
        Random random = new Random(seed);
        Keyed plain = new Keyed();
        Keyed presuming = new Keyed();
        for (Step step : Stream.concat(some.stream(), more.stream()).toList()) {
            plain.nowMillis += step.waitMillis();
            presuming.nowMillis = plain.nowMillis;
            plain.sender = 1L + random.nextInt(3);
            presuming.sender = plain.sender;
            if (step.cell() == 2) {
                Presumptions next = (random.nextBoolean() ? presuming.presumed : Presumptions.NONE)
                        .agreeingThrough(random.nextLong(plain.version + 1), plain.terms())
                        .withClashesThrough(
                                random.longs(2, 0, plain.version + 1).boxed().toList());
                assertThat(presuming.upload(step.row(), next)).isEqualTo(plain.upload(step.row()));
            } else {
                plain.edit(step.row(), step.cell());
                presuming.edit(step.row(), step.cell());
            }
            assertThat(presuming.entry.encode().bytes())
                    .isEqualTo(plain.entry.encode().bytes());
            assertThat(presuming.showsClash()).isEqualTo(plain.showsClash());
        }
    }

    @Example
    void anybodySettlesAnAgreementOfAnEarlierRelease() {
        Keyed noted = new Keyed();
        noted.file = row("9.99", "");
        noted.edit(row("9.99", ""), 0);
        // Format 2: the first cell has agreed since the time 0, and was "x" before.
        noted.notes = new Value(Layer.Kind.INSERTS, new byte[] {8, 1, 30, 0, 0, 1, 'x'});
        Keyed presumed = new Keyed();
        presumed.file = noted.file;
        presumed.edit(row("9.99", ""), 0);
        presumed.presumed = Presumptions.decode(new Decoder(new byte[] {1, 1, 0, 0}), false);

        for (Keyed key : List.of(noted, presumed)) {
            key.upload(row("9.99", ""));
            key.sender = 77;
            assertThat(key.upload(row("12.50", "")).settled()).isTrue();
        }
    }

    @Example
    void purgeKeepsWhoAgreedAndTheValueFromBefore() {
        for (String last : List.of("12.00", "13.00")) {
            Keyed key = new Keyed();
            key.upload(row("12.00", ""));
            key.edit(row("9.99", ""), 0);
            key.upload(row("9.99", ""));
            key.notes = PurgedNotes.of(key.entry.encode(), key.notes, 2, null);
            key.sender = 2;
            assertThat(key.upload(row("12.50", "")).clashed()).isTrue();
            key.notes = PurgedNotes.of(key.entry.encode(), key.notes, 2, null);
            key.sender = 1;

            assertThat(key.upload(row(last, "")).settled()).isEqualTo(last.equals("13.00"));
        }
    }

    @Example
    void cellsFollowTheirColumnsAndOnlyAWrittenOneIsLost() {
        Terms terms = new Terms(0, Earlier.STAND, OnClash.EDIT, 0, 0, 1);
        Schema next = new Schema(List.of("new", "id", "A"), 1);

        RebaseRule leftEmpty = met(SCHEMA, next, terms, Entry.put(1, row("1", "")), null);

        assertThat(leftEmpty.fate().after()).isEqualTo(row("", "1"));
        assertThat(leftEmpty.lostColumn()).isNull();
        assertThat(met(SCHEMA, next, terms, Entry.put(1, row("1", "2")), null).lostColumn())
                .isEqualTo("b");
    }

    @Example
    void entryIsLeftAsItIsWhileTheFileChangesItsOtherCells() {
        Keyed key = new Keyed();
        key.upload(row("1", "monday"));
        key.edit(row("2", ""), 0);
        byte[] stored = key.entry.encode().bytes();

        key.upload(row("1", "tuesday"));

        assertThat(key.row()).isEqualTo(row("2", "tuesday"));
        assertThat(key.entry.encode().bytes()).isEqualTo(stored);
        assertThat(key.notes).isNull();
    }

    @Example
    void entryOfFormat1HoldsWhatDiffersFromItsFile() {
        // At version 9, never put, and with no cell that a patch is known to have written.
        Value stored = new Value(Layer.Kind.INSERTS, new byte[] {2, 9, 9, 1, 'x', 1, 'y'});

        Entry entry = stored.entry(2, row("old", "y"));

        assertThat(Cells.decode(stored.cellsOver(null))).containsExactly("x", "y");
        assertThat(entry.over(row("new", "z"))).isEqualTo(row("x", "z"));
    }

    @Example
    void undoBringsBackAnEditOfAColumnThatALaterPutNeverHad() {
        Terms undo = new Terms(2, Earlier.GIVE_WAY, OnClash.EDIT, 0, 0, 1);

        RebaseRule rule = met(
                new Schema(List.of("id", "a"), 0),
                SCHEMA,
                undo,
                Entry.put(3, row("later")),
                Entry.put(1, row("1", "2")).encode());

        assertThat(rule.fate().after()).isEqualTo(row("later", "2"));
    }

    private static boolean hasValuesOf(Entry held, Row row) {
        return (!held.holdsAnything() || (row == null) == (held.presence() == Entry.Presence.ABSENT))
                && Stream.of(0, 1)
                        .filter(held::holds)
                        .allMatch(cell -> Arrays.equals(row.cells()[cell], held.cell(cell)));
    }

    private static Row row(String... cells) {
        return Row.of(List.of(cells));
    }

    /** Where neither file has the key. */
    private static RebaseRule met(Schema from, Schema to, Terms terms, Entry entry, Value restored) {
        RebaseRule rule =
                new RebaseRule(Columns.of(from), Columns.of(to), false, terms, Presumptions.NONE, Presumptions.NONE);
        rule.meet(
                ValueAt.of(entry.encode()),
                ValueAt.of(null),
                stored(null),
                stored(null),
                ValueAt.of(restored),
                ValueAt.of(null));
        return rule;
    }

    private static ValueAt stored(Row row) {
        return ValueAt.of(row == null ? null : new Value(Layer.Kind.BASE, Cells.encode(row.texts())));
    }
}
