package almanac.engine.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class MatchedNumbersTest {
    @ParameterizedTest
    @ValueSource(longs = {0, (1L << 31) - 200_000, (1L << 32) - 600_000})
    void stretchesThatTouchOverlapOrCrossContainersMakeTheirBitmap(long least) {
        SplittableRandom random = new SplittableRandom(least);
        for (int count = 0; count < 200; count++) {
            MatchedNumbers numbers = new MatchedNumbers(true);
            RoaringBitmap expected = new RoaringBitmap();
            for (int stretch = 0; stretch < count; stretch++) {
                long first = (least + random.nextInt(400_000)) & -1L << random.nextInt(17);
                long end = first + (1 << random.nextInt(1 + count % 18));
                numbers.add(first, end);
                expected.add(first, end);
            }

            assertThat(Repeats.decode(Repeats.encode(numbers.repeated())).equals(expected))
                    .isTrue();
        }
    }
}
