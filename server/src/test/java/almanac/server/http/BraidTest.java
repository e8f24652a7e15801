package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.Body;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BraidTest {
    @Test
    void recordsComeBackInOrderHoweverTheyAreDealtAndCut() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            List<ByteArrayOutputStream> strands = Stream.generate(ByteArrayOutputStream::new)
                    .limit(1 + random.nextInt(8))
                    .toList();
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            int records = random.nextInt(50);
            for (int number = 0; number < records; number++) {
                byte[] bytes = new byte[1 + random.nextInt(40)];
                random.nextBytes(bytes);
                file.writeBytes(bytes);
                strands.get(random.nextInt(strands.size())).writeBytes(record(number, bytes));
            }
            strands.getFirst().writeBytes(record(records, new byte[0]));
            byte[][] sent =
                    strands.stream().map(ByteArrayOutputStream::toByteArray).toArray(byte[][]::new);
            assertThat(read(seed, sent)).as("seed %d", seed).isEqualTo(file.toByteArray());
        }
    }

    @Test
    void bodyThatLacksAnythingNeverEndsAsIfWhole() {
        byte[] whole = joined(record(0, new byte[5]), record(1, new byte[0]));
        for (int length = 0; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> read(1, cut)).hasMessageContaining("cut short");
        }
        assertThatThrownBy(() -> read(1, record(1, new byte[0]), Arrays.copyOf(whole, 10)))
                .hasMessageContaining("cut short");
    }

    @Test
    void recordThatIsRepeatedOrLateIsRefused() {
        byte[] first = record(0, new byte[5]);
        byte[] last = record(1, new byte[0]);
        assertThatThrownBy(() -> read(1, joined(first, first, last))).hasMessageContaining("repeated");
        assertThatThrownBy(() -> read(1, joined(first, last), first)).hasMessageContaining("repeated");
        assertThatThrownBy(() -> read(1, joined(first, last), record(2, new byte[5])))
                .hasMessageContaining("after the last");
    }

    @Test
    void damagedRecordNumberSaysThatTheBodyIsBroken() {
        assertThatThrownBy(() -> read(1, joined(record(0, new byte[5]), record(0, new byte[0]))))
                .cause()
                .isInstanceOfSatisfying(
                        AlmanacException.class,
                        e -> assertThat(e.problem().details()).containsEntry("broken_body", true));
    }

    private static byte[] read(int seed, byte[]... strands) {
        List<CompletableFuture<Void>> joined = new ArrayList<>();
        try (Braid braid = new Braid(body(strands[0], seed), ForkJoinPool.commonPool())) {
            for (int index = 1; index < strands.length; index++) {
                joined.add(braid.join(body(strands[index], seed + index)));
            }
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            for (byte[] piece = braid.next().join();
                    piece.length > 0;
                    piece = braid.next().join()) {
                file.writeBytes(piece);
            }
            assertThat(joined).allMatch(CompletableFuture::isDone);
            return file.toByteArray();
        }
    }

    private static Body body(byte[] bytes, int seed) {
        Random random = new Random(seed);
        ByteBuffer rest = ByteBuffer.wrap(bytes);
        return () -> CompletableFuture.supplyAsync(() -> {
            byte[] piece = new byte[Math.min(rest.remaining(), 1 + random.nextInt(60))];
            rest.get(piece);
            return piece;
        });
    }

    private static byte[] record(int number, byte[] bytes) {
        return joined(ByteBuffer.allocate(8).putInt(number).putInt(bytes.length).array(), bytes);
    }

    private static byte[] joined(byte[]... pieces) {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        Arrays.stream(pieces).forEach(all::writeBytes);
        return all.toByteArray();
    }
}
