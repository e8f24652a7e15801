package almanac.format.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Address;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.FileSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class BaseTest {
    private static final Schema SCHEMA = new Schema(List.of("k"), 0);
    private static final FileSet FILES =
            new FileSet(List.of(new FileRef(new Address.Stored(Address.Kind.BASE, 7, 0), 100, 0, 1, 0)));
    private static final Base.Live DATA = Base.Live.of(SCHEMA, FileLayer.keyed(FILES, true));

    @Test
    void onlyUploadsPushAnUploadOutOfTheHistory() {
        long version = 1;
        Base base = Base.NONE.replace(version, 0, DATA, 3);
        for (int round = 0; round < 5; round++) {
            base = base.replace(++version, 0, Base.NONE.content(), 3).create(++version, SCHEMA);
        }
        for (int upload = 0; upload < 3; upload++) {
            base = base.replace(++version, 0, DATA, 3);
        }

        assertThat(base.oldestVersion()).isEqualTo(1);
        assertThat(base.replace(version + 1, 0, DATA, 3).oldestVersion()).isEqualTo(version - 2);
    }
}
