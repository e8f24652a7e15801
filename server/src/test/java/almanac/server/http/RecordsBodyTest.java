package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.Body;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RecordsBodyTest {
    @Test
    void recordsGiveTheFileHoweverTheyAreCut() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            ByteArrayOutputStream sent = new ByteArrayOutputStream();
            ByteArrayOutputStream file = new ByteArrayOutputStream();
            int records = random.nextInt(50);
            for (int number = 0; number < records; number++) {
                byte[] bytes = new byte[1 + random.nextInt(40)];
                random.nextBytes(bytes);
                file.writeBytes(bytes);
                sent.writeBytes(record(number, bytes));
            }
            assertThat(read(seed, sent.toByteArray(), record(records, new byte[0])))
                    .as("seed %d", seed)
                    .isEqualTo(file.toByteArray());
        }
    }

    @Test
    void bodyThatLacksAnythingNeverEndsAsIfWhole() {
        byte[] whole = joined(record(0, new byte[5]), record(1, new byte[0]));
        for (int length = 0; length < whole.length; length++) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> read(1, cut)).hasMessageContaining("cut short");
        }
    }

    @Test
    void recordThatIsRepeatedSkippedOrLateSaysThatTheBodyIsBroken() {
        byte[] first = record(0, new byte[5]);
        byte[] last = record(1, new byte[0]);
        for (byte[] sent :
                new byte[][] {joined(first, first, last), last, joined(first, last, record(2, new byte[5]))}) {
            assertThatThrownBy(() -> read(1, sent))
                    .cause()
                    .isInstanceOfSatisfying(
                            AlmanacException.class,
                            e -> assertThat(e.problem().details()).containsEntry("broken_body", true));
        }
    }

    private static byte[] read(int seed, byte[]... records) {
        Random random = new Random(seed);
        ByteBuffer sent = ByteBuffer.wrap(joined(records));
        Body body = new RecordsBody(
                () -> {
                    byte[] piece = new byte[Math.min(sent.remaining(), 1 + random.nextInt(30))];
                    sent.get(piece);
                    return CompletableFuture.completedFuture(piece);
                },
                ForkJoinPool.commonPool());
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        for (byte[] piece = body.next().join();
                piece.length > 0;
                piece = body.next().join()) {
            file.writeBytes(piece);
        }
        return file.toByteArray();
    }

    private static byte[] record(int number, byte[] bytes) {
        return ByteBuffer.allocate(2 * Integer.BYTES + bytes.length)
                .putInt(number)
                .putInt(bytes.length)
                .put(bytes)
                .array();
    }

    private static byte[] joined(byte[]... pieces) {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        Arrays.stream(pieces).forEach(all::writeBytes);
        return all.toByteArray();
    }
}
