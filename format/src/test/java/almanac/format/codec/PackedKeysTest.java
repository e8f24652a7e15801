package almanac.format.codec;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.cells.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class PackedKeysTest {
    private final KeyHash hash = new KeyHash(7);
    private final Random random = new Random(1);

    static Stream<Arguments> lengthsAndAlphabets() {
        return Stream.of(1, 2, 7, 8, 9, 12, 15, 16, 17, 23, 24, 31, 32, 36, 47, 48, 56, 63, 64, 72)
                .flatMap(length -> Stream.of("0123456789", "0123456789abcdef", "0123456789ABCDEF")
                        .map(alphabet -> Arguments.of(length, alphabet)));
    }

    @ParameterizedTest
    @MethodSource("lengthsAndAlphabets")
    void keysOfOneLengthHaveTheirOwnHashesAndStripesEvenBesideOneThatDoesNotFit(int length, String alphabet) {
        List<byte[]> keys = new ArrayList<>();
        while (keys.size() < 3000) {
            byte[] key = new byte[length];
            for (int at = 0; at < length; at++) {
                key[at] = (byte) (at % 19 == 18 ? '-' : alphabet.charAt(random.nextInt(alphabet.length())));
            }
            keys.add(key);
        }
        Codec codec = new Learner(0).codecFor(chunkOf(keys));
        keys.get(1234)[length - 1] = '~';
        Stripes stripes = new ChunkPacker()
                .pack(chunkOf(keys), hash, Learner.fixedOn(codec))
                .stripes();
        var expected = keys.stream().map(hash::of).collect(Collectors.groupingBy(Stripes::of));
        PackedKeys packed = new PackedKeys(hash);
        for (int stripe = 0; stripe < Stripes.COUNT; stripe++) {
            List<Long> hashes = new ArrayList<>();
            for (int at = stripes.start(stripe); at < stripes.end(stripe); ) {
                at = packed.read(codec, /* isEven= */ false, stripes.array(), at, stripes.end(stripe));
                Arrays.stream(packed.hashes(), 0, packed.count()).forEach(hashes::add);
            }
            assertThat(hashes).isEqualTo(expected.getOrDefault(stripe, List.of()));
        }
    }

    private static Chunk chunkOf(List<byte[]> keys) {
        ChunkBuffer rows = new ChunkBuffer();
        keys.forEach(key -> rows.add(key, new byte[0]));
        return rows.chunk();
    }
}
