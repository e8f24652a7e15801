package almanac.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.RowCache;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TenantRowCacheTest {
    private static final int BYTES = 512 << 10;

    private final TenantRowCache cache = new TenantRowCache(BYTES, 1);

    @Test
    void tenantThatAsksForMoreAndMoreOftenLeavesAnotherItsRows() {
        for (int round = 0; round < 20; round++) {
            read("quiet", 0, 2000);
            IntStream.range(0, 3).forEach(_ -> read("greedy", 0, 20_000));
            cache.divide();
            assertThat(cache.bytes()).isLessThan(BYTES);
        }
        assertThat(read("quiet", 0, 2000)).isEqualTo(2000);
        assertThat(cache.bytes()).isGreaterThan(BYTES / 2);
    }

    @Test
    void tenantsThatOnlyScanLeaveTheRoomToOneThatRepeatsItself() {
        Random random = new Random(1);
        for (int round = 0; round < 30; round++) {
            for (int tenant = 0; tenant < 20; tenant++) {
                read("scanner" + tenant, 1000 * round, 1000);
            }
            random.ints(10_000, 0, 10_000).forEach(row -> read("acme", row, 1));
            cache.divide();
        }
        assertThat(read("acme", 0, 10_000)).isGreaterThan(9000);
    }

    @Test
    void scanLeavesItsOwnTenantsBusyRows() {
        for (int round = 0; round < 20; round++) {
            IntStream.range(0, 3).forEach(_ -> read("acme", 0, 2000));
            read("acme", 100_000 + 5000 * round, 5000);
            cache.divide();
        }
        read("acme", 1_000_000, 30_000);
        assertThat(read("acme", 0, 2000)).isGreaterThan(1800);
    }

    @Test
    void anyNumberOfTenantsStaysWithinTheBoundAndIdleOnesGo() {
        for (int round = 0; round < 5; round++) {
            IntStream.range(0, 1000).forEach(tenant -> read("t" + tenant, 0, 100));
            cache.divide();
        }
        assertThat(cache.bytes()).isBetween(1L, (long) BYTES);
        IntStream.range(0, 300).forEach(_ -> cache.divide());
        assertThat(cache.bytes()).isZero();
    }

    @Test
    void rowsOfAPurgedFileGoThoughTheirTenantStaysBusyAndHasRoom() {
        byte[] key = "alice".getBytes(UTF_8);
        cache.of("acme").put(99, key, "secret".getBytes(UTF_8));
        IntStream.range(0, 100)
                .forEach(_ -> assertThat(cache.of("acme").get(99, key)).isNotNull());
        read("acme", 0, 10);
        for (int round = 0; round < 4 * TenantRowCache.AGING_ROUNDS; round++) {
            assertThat(read("acme", 0, 10)).isEqualTo(10);
            cache.divide();
        }
        assertThat(cache.of("acme").get(99, key)).isNull();
    }

    @Test
    void whateverItGivesWasPutForThatFileAndKey() {
        Random random = new Random(2);
        int hits = 0;
        for (int step = 0; step < 100_000; step++) {
            int file = random.nextInt(3);
            int row = (int) Math.pow(20_000, random.nextDouble()) - 1;
            byte[] key = (row == 0 ? "" : "k".repeat(row % 300) + row).getBytes(UTF_8);
            byte[] value = row % 5 == file
                    ? RowCache.NO_ROW
                    : (file + "/" + row)
                            .repeat(row % 97 == 0 ? row % 1000 : row % 4)
                            .getBytes(UTF_8);
            byte[] found = cache.of("acme").get(file, key);
            if (found == null) {
                cache.of("acme").put(file, key, value);
            } else {
                hits++;
                assertThat(found).isEqualTo(value);
                assertThat(List.of(RowCache.NO_ROW).contains(found)).isEqualTo(row % 5 == file);
            }
            if (step % 500 == 0) {
                cache.divide();
            }
        }
        assertThat(hits).isGreaterThan(50_000);
    }

    @Test
    void rowsThatWereBusyGiveWayToThoseThatAre() {
        for (int first : List.of(0, 100_000)) {
            for (int round = 0; round < 20; round++) {
                new Random(round).ints(10_000, first, first + 10_000).forEach(row -> read("acme", row, 1));
                cache.divide();
            }
            assertThat(read("acme", first, 10_000)).isGreaterThan(7000);
        }
    }

    /** Returns how many were there. */
    private int read(String tenant, int first, int count) {
        int hits = 0;
        for (int row = first; row < first + count; row++) {
            byte[] key = ("k" + row).getBytes(UTF_8);
            if (cache.of(tenant).get(1, key) == null) {
                cache.of(tenant).put(1, key, key);
            } else {
                hits++;
            }
        }
        return hits;
    }
}
