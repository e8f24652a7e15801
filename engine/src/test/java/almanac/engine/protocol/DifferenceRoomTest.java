package almanac.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Settings;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import almanac.format.keyed.Run;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DifferenceRoomTest {
    @ParameterizedTest
    @CsvSource({
        "10000000,28,8,false",
        "10000000,28,9,true",
        "1000000,28,19,false",
        "10000000,100,19,false",
        "10000000,100,21,true"
    })
    void onlyManyNarrowRowsAreFoldedBeforeAFifthHasChanged(int rows, int rowBytes, int percent, boolean isDue) {
        Address address = new Address.Stored(Address.Kind.BASE, 1, 1);
        int changed = rows / 100 * percent;
        FileSet inserts = new FileSet(List.of(new FileRef(address, changed * rowBytes, 0, changed, 0)));
        FileLayer file = FileLayer.of(new RowSet(List.of(new FileRef(address, rows, 0, rows, 0, rows * rowBytes))))
                .withDifferences(List.of(new Run(inserts, FileSet.EMPTY, 0)));

        assertThat(DifferenceRoom.of(file, Settings.Sizes.DEFAULT).isFoldDue()).isEqualTo(isDue);
    }
}
