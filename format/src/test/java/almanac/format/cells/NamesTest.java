package almanac.format.cells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class NamesTest {
    @Provide
    Arbitrary<String> names() {
        return Arbitraries.strings().withChars("ΣΣΣσςΑάaZİ1_-.' \u0301中").ofMaxLength(12);
    }

    /** Stored tables have names that earlier releases told apart in that way. */
    @Property(seed = "1", tries = 20_000)
    void namesFoldAsJavaLowersThem(@ForAll("names") String name) {
        assertThat(Schema.fold(name)).isEqualTo(name.strip().toLowerCase(Locale.ROOT));
    }

    @Example
    void nameIsFoundInAnyCaseAndWithAnySpacesAroundIt() {
        Names names = Names.of(List.of("id", "ΟΔΟΣ", "İ"));

        assertThat(List.of("ID" + " ".repeat(50), "οδος", "i\u0307", "οδοσ", "x".repeat(50)))
                .map(names::find)
                .containsExactly(0, 1, 2, -1, -1);
    }

    /** Each edit seeks its cells' names among its table's, so those must keep what they have folded. */
    @Example
    void schemaKeepsItsNames() {
        Schema schema = new Schema(List.of("id", "a"), 0);

        assertThat(Names.of(schema.columns())).isSameAs(schema.columns());
        assertThat(Names.of(schema.cellNames())).isSameAs(schema.cellNames()).containsExactly("a");
    }
}
