package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a program sees of a plain CSV export behind a proxy that ends an aborted reply as if it were whole. */
class CutExportsTest extends ApiContract {
    private static final String FILE = "sku,price\na,1\nb,2\n";

    @Test
    void exportThatStopsBetweenTwoPiecesLacksItsLastLineBreak() throws IOException {
        http.post(table + "/replace", FILE).ok();
        List<String> pieces = new ArrayList<>();
        try (Wire wire = Wire.request(http, "GET " + table + "/export")) {
            assertThat(wire.reply().status()).isEqualTo(200);
            for (int bytes; (bytes = Integer.parseInt(wire.line(), 16)) > 0; wire.line()) {
                pieces.add(new String(wire.bytes(bytes), UTF_8));
            }
        }
        assertThat(String.join("", pieces).lines())
                .containsExactlyInAnyOrderElementsOf(FILE.lines().toList());
        assertThat(pieces.removeLast()).endsWith("\n");
        assertThat(pieces).isNotEmpty().noneMatch(piece -> piece.endsWith("\n"));
    }

    /** Only that would make any HTTP client fail, wherever the reply stops. */
    @Test
    @KnownBug("cut-export-looks-whole")
    void exportTellsItsLength() {
        http.post(table + "/replace", FILE).ok();
        assertThat(http.get(table + "/export").headers().firstValue("Content-Length"))
                .isPresent();
    }
}
