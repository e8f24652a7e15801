package almanac.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.bytes.Spares;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** With assertions on, an array that is given back is spoilt. */
class BulkMessageTest {
    private final List<CompletableFuture<byte[]>> sent = new ArrayList<>();
    private final byte[] array = new byte[Spares.lengthFor(100)];
    private final BulkMessage message = new BulkMessage(ByteBuffer.wrap(array, 0, 100));

    @Test
    void arrayIsUsedAgainOnceEveryCallHasItsReplyAndIsThenSentNoMore() {
        var _ = send();
        sent.getFirst().complete(new byte[1]);
        message.release();

        assertThat(array).doesNotContain(0);
        assertThat(send()).isCompletedExceptionally();
        assertThat(sent).hasSize(1);
    }

    @Test
    void callThatIsOpenOrHasFailedKeepsTheArray() {
        var _ = send();
        var _ = send();
        sent.getLast().complete(new byte[1]);
        message.release();
        assertThat(array).containsOnly(0);

        sent.getFirst().completeExceptionally(new IllegalStateException("no reply"));
        message.release();
        assertThat(array).containsOnly(0);
    }

    private CompletableFuture<byte[]> send() {
        return message.send((_, _) -> {
            sent.add(new CompletableFuture<>());
            return sent.getLast();
        });
    }
}
