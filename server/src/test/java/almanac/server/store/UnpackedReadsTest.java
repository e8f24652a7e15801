package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.server.compress.CompressingStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnpackedReadsTest {
    private static final int LENGTH = 1_234_567;

    private final Random random = new Random(1);
    private final byte[] plain = new byte[LENGTH];

    @TempDir
    Path folder;

    UnpackedReadsTest() {
        for (int at = 0; at < LENGTH; at++) {
            plain[at] = (byte) random.nextInt(10);
        }
    }

    @Test
    void nodeSendsThePlainBytesOfAFileWhetherOrNotItIsCompressed() {
        try (StoreCluster cluster = new StoreCluster(folder, 1, Map.of()).startAll()) {
            for (byte[] stored : new byte[][] {plain, Frames.compress(plain)}) {
                String name = "base/1/" + stored.length;
                cluster.client().put(name, stored, Lane.BULK).join();
                for (int round = 0; round < 200; round++) {
                    int around = round == 0 ? LENGTH : random.nextInt(38) << 15;
                    int from = Math.max(0, around - random.nextInt(3) * random.nextInt(4000));
                    int to = Math.min(LENGTH, around + random.nextInt(3) * random.nextInt(4000));
                    assertThat(cluster.client()
                                    .getUnpacked(name, from, to - from, Lane.values()[round % 2])
                                    .join())
                            .isEqualTo(Arrays.copyOfRange(plain, from, to));
                }
            }
        }
    }

    @Test
    void missingFileBadRangeAndDamagedTableAreToldApart() {
        try (StoreCluster cluster = new StoreCluster(folder, 1, Map.of()).startAll()) {
            CompressingStore store = new CompressingStore(cluster.client(), true);
            assertThatThrownBy(store.get("base/1/1", 0, 1, Lane.PROMPT)::join)
                    .hasCauseInstanceOf(MissingObjectException.class);
            store.put("base/1/1", plain, Lane.BULK).join();
            assertThatThrownBy(store.get("base/1/1", LENGTH, 1, Lane.PROMPT)::join)
                    .hasCauseInstanceOf(IllegalArgumentException.class);

            byte[] damaged = Frames.compress(plain);
            damaged[Frames.HEADER_BYTES + 9] ^= 2;
            cluster.client().put("base/1/2", damaged, Lane.BULK).join();
            assertThatThrownBy(store.get("base/1/2", 0, 1, Lane.PROMPT)::join)
                    .hasCauseInstanceOf(AlmanacException.class);
        }
    }
}
