package almanac.format.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TaggedTest {
    private static byte[] stored(String author, long expiry) {
        Encoder out = new Encoder();
        new Tagged()
                .with(1, author, "", (text, to) -> to.text(text))
                .with(2, expiry, 0L, (time, to) -> to.number(time))
                .encode(out);
        return out.toBytes();
    }

    @Test
    void aRecordFromBeforeAFieldHasItsAssumedValue() {
        Tagged read = Tagged.decode(new Decoder(stored("ana", 0)), 3, "a record");

        assertThat(read.get(1, "", Decoder::text)).isEqualTo("ana");
        assertThat(read.get(3, 7L, Decoder::number)).isEqualTo(7);
    }

    @Test
    void assumedValuesTakeNoBytes() {
        assertThat(stored("", 0)).containsExactly(0);
    }

    @Test
    void aLaterReleasesFieldIsRefusedAndNotDropped() {
        assertThatThrownBy(() -> Tagged.decode(new Decoder(stored("ana", 5)), 1, "a record"))
                .isInstanceOf(CorruptFileException.class)
                .hasMessage("a record has field 2, which this release can't read");
    }
}
