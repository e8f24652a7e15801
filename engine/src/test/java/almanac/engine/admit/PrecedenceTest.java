package almanac.engine.admit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PrecedenceTest {
    private static final long MIB = 1 << 20;

    private final Precedence precedence = new Precedence();

    @Test
    void shortUploadPassesALongOneUntilItIsAsLong() {
        Precedence.Place old = precedence.enter("acme", 1, 1000, 500 * MIB);
        Precedence.Place late = precedence.enter("bolt", 2, 2000, 0);
        assertThat(late.rank(200 * MIB)).isLessThan(old.rank(0));
        assertThat(late.rank(300 * MIB)).isGreaterThan(old.rank(400 * MIB));
    }

    @Test
    void tenantGainsNothingByManyUploads() {
        Precedence.Place lone = precedence.enter("bolt", 0, 2000, 100 * MIB);
        List<Precedence.Place> many = LongStream.rangeClosed(1, 40)
                .mapToObj(id -> precedence.enter("acme", id, 1000, 10 * MIB))
                .toList();
        assertThat(many.getFirst().rank(0)).isGreaterThan(lone.rank(0));
        many.subList(1, many.size()).forEach(Precedence.Place::close);
        assertThat(many.getFirst().rank(0)).isLessThan(lone.rank(0));
    }

    @Test
    void partsOfOneUploadCountAsOne() {
        long alone = precedence.enter("acme", 1, 1000, 10 * MIB).rank(0);
        assertThat(precedence.enter("acme", 1, 1000, 10 * MIB).rank(0)).isEqualTo(alone);
    }
}
