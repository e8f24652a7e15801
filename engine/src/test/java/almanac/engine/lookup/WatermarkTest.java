package almanac.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Pointer;
import almanac.engine.copy.FloorNotes.Source;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.protocol.Part;
import almanac.engine.simulation.FakeProof;
import almanac.engine.tenant.Token;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WatermarkTest {

    private final FakeProof proof = new FakeProof();
    private final Watermark watermark = Watermark.blank().next(proof, 7, 8, 0, 0, List.of());

    @Test
    void reachesBackAsFarAsItsLogsHold() {
        for (long revision = 1; revision <= 10; revision++) {
            watermark.note(step(revision, Token.FAMILY.key("a"), new byte[Watermark.LOG_BYTES / 4]));
        }

        assertThat(left().stepsAfter(6).orElseThrow()).map(Changes::revision).containsExactly(7L, 8L, 9L, 10L);
        assertThat(left().stepsAfter(5)).isEmpty();
        assertThat(left().stepsAfter(11)).contains(List.of());
    }

    @Test
    void nothingBridgesAWholeMapOrAStepThatIsTooLarge() {
        watermark.note(new Changes(5, true, List.of()));
        watermark.note(step(6, Token.FAMILY.key("a"), null));
        assertThat(left().stepsAfter(4)).isEmpty();
        assertThat(left().stepsAfter(5).orElseThrow()).hasSize(1);

        watermark.note(step(7, Token.FAMILY.key("a"), new byte[Watermark.LOG_BYTES]));
        assertThat(left().stepsAfter(6)).isEmpty();
    }

    @Test
    void keepsNoRows() {
        byte[] row = "secret".getBytes(StandardCharsets.UTF_8);
        watermark.note(step(1, Part.FAMILY.key("1/1"), row));
        Pointer selfContained = new Pointer(1, false, FileRef.seal(new Encoder().bytes(row)), 0);
        watermark.note(
                step(2, Pointer.FAMILY.key("a/b"), Pointer.FAMILY.encoder().apply(selfContained)));

        assertThat(new String(proof.left().orElseThrow(), StandardCharsets.ISO_8859_1))
                .doesNotContain("secret");
    }

    @Test
    void standstillsNeitherRaiseNorClearAFloor() {
        watermark.raiseFloor(Source.OWN, 1, 5);
        LongStream.rangeClosed(1, 5000).forEach(watermark::noteStandstill);
        assertThat(left().floor(Source.OWN, 0)).isZero();

        watermark.takeStandstills();
        assertThat(left().floor(Source.OWN, 1)).isEqualTo(5);
    }

    private Watermark left() {
        return Watermark.leftIn(proof).orElseThrow();
    }

    private static Changes step(long revision, String key, byte[] value) {
        return new Changes(revision, false, List.of(new Change(key, revision, value)));
    }
}
