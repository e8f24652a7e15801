package almanac.format.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.format.Stacks;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Cells;
import almanac.format.cells.Columns;
import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.keyed.Entry;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.rule.Fate;
import almanac.format.rule.Presumptions;
import almanac.format.rule.Terms;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class EncodingsTest {
    @Provide
    Arbitrary<List<String>> cells() {
        return Arbitraries.oneOf(
                        Arbitraries.of("", "007", "😀"), Arbitraries.strings().withCharRange('\0', '\u07ff'))
                .list()
                .ofMaxSize(8);
    }

    @Provide
    Arbitrary<FileRef> files() {
        Arbitrary<Long> longs = Arbitraries.longs();
        Arbitrary<Integer> counts = Arbitraries.integers().greaterOrEqual(0);
        Arbitrary<Address> addresses = Arbitraries.oneOf(
                Combinators.combine(longs, counts, counts).as(Address.Packed::new),
                Combinators.combine(Arbitraries.of(Address.Kind.class), longs, longs)
                        .as(Address.Stored::new));
        return Combinators.combine(addresses, counts, Arbitraries.integers(), counts, Arbitraries.integers())
                .as(FileRef::new);
    }

    @Property(seed = "1")
    void numberComesBackAndTakesTheBytesForetold(@ForAll long number) {
        byte[] bytes = new Encoder(0).number(number).toBytes();
        assertThat(new Decoder(bytes).number()).isEqualTo(number);
        assertThat(bytes).hasSize(Encoder.numberBytes(number));
    }

    @Property(seed = "2", tries = 300)
    void entryComesBackWithTheVersionOfEachCell(
            @ForAll("cells") List<String> cells,
            @ForAll @LongRange(min = 1, max = 1L << 50) long version,
            @ForAll boolean put,
            @ForAll @Size(max = 4) List<@IntRange(max = 7) Integer> patches) {
        Row file = Row.of(cells);
        Entry entry = put ? Entry.put(version, file) : Entry.clear(version, cells.size());
        for (int cell : patches) {
            entry = entry.patch(
                    entry.version() + 100, cell < cells.size() ? Map.of(cell, "patched".getBytes(UTF_8)) : Map.of());
        }
        Value value = entry.encode();

        assertThat(value.entry(cells.size(), file)).usingRecursiveComparison().isEqualTo(entry);
        assertThat(Cells.decode(value.cellsOver(Cells.encode(cells))))
                .isEqualTo(entry.over(file).texts());
        assertThat(EntryBytes.versionAt(value.bytes(), 0)).isEqualTo(entry.version());
    }

    @Property(seed = "3", tries = 200)
    void fateComesBack(
            @ForAll("cells") List<String> before, @ForAll("cells") List<String> after, @ForAll boolean kept) {
        Fate fate = new Fate(
                !kept,
                kept,
                after.isEmpty(),
                !kept,
                before.isEmpty(),
                before.isEmpty() ? null : Row.of(before),
                Row.of(kept ? before : after));
        assertThat(Fate.decode(fate.encode())).isEqualTo(fate);
    }

    @Property(seed = "31", tries = 300)
    void mergedRowIsListedFromItsBytesAsFromItsCells(
            @ForAll("cells") List<String> before,
            @ForAll("cells") List<String> after,
            @ForAll boolean isSame,
            @ForAll Fate.Merge merge,
            @ForAll @IntRange(max = 6) int cellCount) {
        byte[] first = before.isEmpty() ? null : Row.of(before).encode();
        byte[] second = isSame ? first : after.isEmpty() ? null : Row.of(after).encode();
        Fate fate = new Fate(
                false, false, false, false, false, Row.decode(first, cellCount), Row.decode(second, cellCount), merge);
        assertThat(Fate.encodeMerged(merge, first, second, cellCount).bytes())
                .isEqualTo(fate.encode().bytes());
    }

    @Property(seed = "4", tries = 200)
    void snapshotAndBaseComeBack(
            @ForAll("files") FileRef one,
            @ForAll("files") FileRef other,
            @ForAll long number,
            @ForAll("cells") List<String> tokens) {
        Run run = new Run(new FileSet(List.of(one, other)), new FileSet(List.of(other)), number);
        Commit commit = new Commit(Commit.Kind.EDIT, number, number + 1, tokens, number + 2, number + 3, run);
        Snapshot snapshot = Snapshot.none(number)
                .replace(null, commit, one, List.of(run))
                .edit(other, commit)
                .remember(run, 0);
        Snapshot purged = snapshot.purged(one, List.of(run), List.of(), 1);
        Schema schema = new Schema(List.of("a", "id"), 1);
        Base base = Base.NONE
                .create(1, schema)
                .replace(2, number, Base.Live.of(Columns.of(schema), FileLayer.keyed(run.inserts(), false)), 1)
                .replace(
                        3,
                        number,
                        new Base.Live(
                                Columns.of(schema).showing(Map.of(Columns.idOf("id"), "sku", number, "b")),
                                FileLayer.keyed(run.deletes(), true),
                                List.of(run),
                                Presumptions.NONE
                                        .agreeingThrough(
                                                number,
                                                new Terms(1, Terms.Earlier.STAND, Terms.OnClash.EDIT, 0, 7, number))
                                        .withClashesThrough(List.of(0L, number)),
                                number),
                        1);
        assertThat(Snapshot.decode(Stacks.bytes(snapshot.encode()))).isEqualTo(snapshot);
        assertThat(Snapshot.decode(Stacks.bytes(purged.encode()))).isEqualTo(purged);
        assertThat(Base.decode(Stacks.bytes(base.encode()))).isEqualTo(base);
    }

    @Example
    void unknownFormatVersionsAreRefused() {
        byte[] snapshot = Stacks.bytes(Snapshot.none(0).encode());
        byte[] base = Stacks.bytes(Base.NONE.encode());
        snapshot[0]++;
        base[0]++;
        assertThatThrownBy(() -> Snapshot.decode(snapshot)).isInstanceOf(CorruptFileException.class);
        assertThatThrownBy(() -> Base.decode(base)).isInstanceOf(CorruptFileException.class);
    }
}
