package almanac.format.cells;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ColumnsTest {
    private static final String LONG = "x".repeat(300);
    private static final Columns FIRST =
            Columns.of(Schema.of(List.of("a", "id", "b", "c"), List.of("id"), KeyKind.Match.EXACT));

    /** Stored bases have no list of these ids, so they must never change. */
    @Test
    void firstIdsFollowFromNamesInAnyCase() {
        assertThat(Columns.idOf("A")).isEqualTo(0xca978112ca1bbdcaL);
        assertThat(Columns.idOf("b")).isEqualTo(0x3e23e8160039594aL | Long.MIN_VALUE);
    }

    @Test
    void rowsOfAnyAgeShowNoRemovedCellAndAnEmptyAddedOne() {
        Projection projection = changed().projection();

        assertThat(changed().schema().columns()).containsExactly("a", "key", "b", "c");
        assertThat(Cells.decode(projection.shown(Cells.encode(List.of("1", LONG, "3")))))
                .containsExactly("1", "3", "");
        assertThat(Cells.decode(projection.shown(Cells.encode(List.of(LONG, "2", "3", "4")))))
                .containsExactly(LONG, "3", "4");
        assertThat(Cells.decode(projection.erased(Cells.encode(List.of("1", "2", "3")))))
                .containsExactly("1", "", "3", "");
    }

    @Test
    void removedColumnComesBackInItsPlace() {
        Columns back = changed().showing(FIRST.names());

        assertThat(back.schema()).isEqualTo(FIRST.schema());
        assertThat(Cells.decode(back.projection().shown(Cells.encode(List.of("1", "2", "3", "4")))))
                .containsExactly("1", "2", "3");
    }

    @Test
    void cellsAreMatchedByIdAndNotByName() {
        assertThat(changed().shownCellsIn(FIRST)).containsExactly(0, 2, -1);
        assertThat(changed().storedCellsIn(FIRST)).containsExactly(0, -1, 2, -1);
        assertThat(changed().hasKeyOf(FIRST)).isTrue();
        assertThat(changed().hasShapeOf(FIRST)).isFalse();
    }

    @Test
    void readsWhatItWrote() {
        for (Columns columns : List.of(FIRST, changed(), changed().plain())) {
            Encoder out = new Encoder();
            columns.encode(out);
            assertThat(Columns.decode(new Decoder(out.toBytes()))).isEqualTo(columns);
        }
    }

    /** It has the first names, but for the key's. Yet b is gone, c has its name, and a new column has that of c. */
    private static Columns changed() {
        Map<Long, String> names = FIRST.names();
        names.remove(Columns.idOf("b"));
        names.put(Columns.idOf("id"), "key");
        names.put(Columns.idOf("c"), "b");
        names.put(Columns.NEW, "c");
        return FIRST.showing(names).numbered(7);
    }
}
