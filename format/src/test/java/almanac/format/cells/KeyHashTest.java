package almanac.format.cells;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Words;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

class KeyHashTest {
    @Property(seed = "1", tries = 300)
    void shortKeysHashAsTheLibraryDoes(@ForAll long seed, @ForAll @Size(16) byte[] bytes) {
        KeyHash hash = new KeyHash(seed * 0x9e3779b97f4a7c15L);

        for (int length = 1; length <= KeyHash.MAX_SHORT_BYTES; length++) {
            assertThat(hash.ofShort(Words.get(bytes, 0), Words.get(bytes, Long.BYTES), length))
                    .isEqualTo(hash.of(bytes, 0, length));
        }
    }
}
