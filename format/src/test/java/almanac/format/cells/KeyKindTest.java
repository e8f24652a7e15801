package almanac.format.cells;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.Stacks;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Records;
import almanac.format.keyed.Run;
import almanac.format.keyed.RunBuffer;
import almanac.format.view.RangeFilter;
import almanac.format.view.TableView;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyKindTest {
    private static final Schema RANGES = Schema.of(List.of("net"), List.of("net"), KeyKind.Match.CIDR);

    @ParameterizedTest
    @CsvSource({
        "10.1.2.3, 10.1.2.3/32",
        "10.1.2.3/9, 10.0.0.0/9",
        "255.200.100.0/0, 0.0.0.0/0",
        "2001:0DB8:0:0:1:0:0:1, 2001:db8::1:0:0:1/128",
        "1:0:0:2:0:0:0:3/127, 1:0:0:2::2/127",
        "1:2:3:4:5:6:7::, 1:2:3:4:5:6:7:0/128",
        "::, ::/128",
        "64:ff9b::1.2.3.4, 64:ff9b::102:304/128",
        "::ffff:1.2.3.4/120, 1.2.3.0/24",
        "::ffff:0:0/96, ::ffff:0:0/96"
    })
    void rangeHasOneStoredForm(String written, String stored) {
        assertThat(RANGES.storedKey(written)).asString(UTF_8).isEqualTo(stored);
        assertThat(RANGES.storedKey(stored)).asString(UTF_8).isEqualTo(stored);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "1",
                "/8",
                "1.2.3",
                "1.2.3.4.5",
                "1.2.3.256",
                "01.2.3.4",
                "1.2.3.4/",
                "1.2.3.4/33",
                "1.2.3.4/-1",
                " 1.2.3.4",
                "1..2.3",
                ":",
                ":::",
                "1:",
                ":1",
                "1::2::3",
                "1:::2",
                "12345::",
                "1:2:3:4:5:6:7",
                "1:2:3:4:5:6:7:8:9",
                "1:2:3:4::5:6:7:8",
                "::/129",
                "::1.2.3",
                "1:2:3:4:5:6:7:1.2.3.4",
                "fe80::1%eth0",
                "::é"
            })
    void otherTextIsNoRange(String text) {
        assertThat(RANGES.storedKey(text)).isNull();
    }

    @Test
    void kindSurvivesItsFileAndFoldsEachCell() {
        Schema schema = Schema.of(List.of("a", "b", "c"), List.of("c", "a"), KeyKind.Match.IGNORE_CASE);
        Encoder out = new Encoder();
        schema.encode(out);

        assertThat(Schema.decode(new Decoder(out.toBytes()))).isEqualTo(schema);
        assertThat(schema.storedKeyOf(List.of("É\"ẞ", "-", "X,y")))
                .asString(UTF_8)
                .isEqualTo("\"x,y\",\"é\"\"ss\"");
        assertThat(schema.storedKey("\"X,Y\",é\"SS")).isEqualTo(schema.storedKeyOf(List.of("É\"ẞ", "-", "X,y")));
    }

    /** The filter is given ranges that the table lacks, and too little room, so that lookups must fall through. */
    @ParameterizedTest
    @ValueSource(ints = {4, 16})
    void lookupFindsWhatASearchOfAllRangesFinds(int bytes) throws UnknownHostException {
        record Range(BigInteger address, int length, String text) {}
        Random random = new Random(bytes);
        int bits = 8 * bytes;
        List<BigInteger> addresses = new ArrayList<>(List.of(new BigInteger(bits, random)));

        RunBuffer table = new RunBuffer();
        RangeFilter filter = new RangeFilter(200);
        KeyHash hash = new KeyHash(1);
        Map<Key, Range> kept = new TreeMap<>();
        for (int count = 0; count < 600; count++) {
            BigInteger address = addresses.get(random.nextInt(addresses.size())).flipBit(random.nextInt(bits));
            addresses.add(address);
            int length = random.nextInt(bits + 1);
            Range range = new Range(address, length, text(address, bytes) + "/" + length);
            Encoder record = new Encoder();
            Records.write(RANGES.storedKey(range.text()), new byte[0], record);
            filter.add(Records.of(record));
            if (random.nextInt(3) == 0 && length > 2) {
                kept.put(Key.of(hash, RANGES.storedKey(range.text())), range);
            }
        }
        kept.forEach((key, range) -> table.add(key, Entry.put(1, Row.of(List.of(range.text())))));

        TableView view = new TableView(1, RANGES, hash, Stacks.open(Run.layers(List.of(table.toRun()))), null);
        List<String> asked = new ArrayList<>();
        for (BigInteger address : addresses) {
            asked.add(text(address, bytes));
        }

        for (TableView either : List.of(view, view.withRanges(filter))) {
            Rows rows = either.find(Keys.of(asked), Integer.MAX_VALUE);
            for (int index = 0; index < asked.size(); index++) {
                BigInteger address = addresses.get(index);
                assertThat(rows.cells(index))
                        .isEqualTo(kept.values().stream()
                                .filter(range -> range.address().xor(address).bitLength() <= bits - range.length())
                                .max(Comparator.comparingInt(Range::length))
                                .map(range -> List.of(range.text()))
                                .orElse(null));
            }
            assertThat(either.find(Keys.of(asked), rows.bytes().length - 1)).isNull();
        }
    }

    @Test
    void bytesThatAreNotTextFindNoOtherKey() {
        byte[] latin1 = "m\u00fcller".getBytes(ISO_8859_1);
        byte[] quoted = "\"m\u00fcller\",x".getBytes(ISO_8859_1);
        KeyKind anyCase = new KeyKind(List.of(0), KeyKind.Match.IGNORE_CASE);
        KeyKind twoColumns = new KeyKind(List.of(0, 1), KeyKind.Match.EXACT);

        assertThat(anyCase.stored(Keys.of(1, _ -> latin1)).length(0)).isZero();
        assertThat(twoColumns.stored(Keys.of(1, _ -> quoted)).length(0)).isZero();
        assertThat(anyCase.stored(Keys.of(List.of("m\ufffdller"))).length(0)).isEqualTo(8);
    }

    private static String text(BigInteger address, int bytes) throws UnknownHostException {
        return InetAddress.getByAddress(
                        Arrays.copyOfRange(address.setBit(8 * bytes).toByteArray(), 1, bytes + 1))
                .getHostAddress();
    }
}
