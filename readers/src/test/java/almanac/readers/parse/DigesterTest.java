package almanac.readers.parse;

import static almanac.engine.port.DigestKind.FIRST_PIECE_BYTES;
import static almanac.engine.port.DigestKind.PIECE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Sha256;
import almanac.engine.port.DigestKind;
import almanac.readers.csv.Slice;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigesterTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] file = new byte[FIRST_PIECE_BYTES + 20 * PIECE_BYTES];

    DigesterTest() {
        random.nextBytes(file);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, FIRST_PIECE_BYTES})
    void aFileOfOnePieceHasTheDigestThatSha256sumPrints(int length) {
        assertThat(digest(DigestKind.PIECES, length)).isEqualTo(sha256(0, length));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, PIECE_BYTES, PIECE_BYTES + 1, 20 * PIECE_BYTES})
    void aLargerOneHasThatOfItsPiecesHoweverItArrives(int moreBytes) {
        int length = FIRST_PIECE_BYTES + moreBytes;
        StringBuilder pieces = new StringBuilder(sha256(0, FIRST_PIECE_BYTES));
        for (int from = FIRST_PIECE_BYTES; from < length; from += PIECE_BYTES) {
            pieces.append(sha256(from, Math.min(length, from + PIECE_BYTES)));
        }

        assertThat(digest(DigestKind.PIECES, length))
                .isEqualTo("pieces-" + HexFormat.of().formatHex(Sha256.of(pieces.toString())));
    }

    @Test
    void aLargeFileCanStillBeComparedWithAnEarlierReleasesDigest() {
        String stored = sha256(0, file.length);
        assertThat(digest(DigestKind.of(stored), file.length)).isEqualTo(stored);
    }

    private String digest(DigestKind kind, int length) {
        Digester digester = new Digester(kind, new Hashers(ForkJoinPool.commonPool(), 2));
        for (int from = 0, to; from < length; from = to) {
            to = Math.min(length, from + random.nextInt(1 << random.nextInt(1, 23)));
            digester.add(new Slice(file, from, to));
        }
        return digester.digest();
    }

    private String sha256(int from, int to) {
        MessageDigest hash = Sha256.start();
        hash.update(file, from, to - from);
        return HexFormat.of().formatHex(hash.digest());
    }
}
