package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.streams.ReadStream;
import io.vertx.core.streams.WriteStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlowTest {
    private final Source source = new Source();
    private final SilentSink sink = new SilentSink();
    private final Flow flow = new Flow(Runnable::run, source, sink, () -> true);

    @Test
    void readingResumesOnceWritesEndThoughTheSinkNeverSaysThatItDrained() {
        IntStream.range(0, 3).forEach(_ -> flow.write(Buffer.buffer(new byte[1 << 20])));
        flow.resumeIfDrained();
        assertThat(source.paused).isTrue();

        sink.writes.forEach(Promise::complete);
        assertThat(source.paused).isFalse();
    }

    @Test
    void theTimerMakesUpForAResumeThatWasLost() {
        source.paused = true;
        flow.resumeIfDrained();
        assertThat(source.paused).isFalse();
    }

    private static final class Source implements ReadStream<Buffer> {
        boolean paused;

        @Override
        public ReadStream<Buffer> pause() {
            paused = true;
            return this;
        }

        @Override
        public ReadStream<Buffer> fetch(long amount) {
            paused = false;
            return this;
        }

        @Override
        public ReadStream<Buffer> resume() {
            return fetch(Long.MAX_VALUE);
        }

        @Override
        public ReadStream<Buffer> exceptionHandler(Handler<Throwable> handler) {
            return this;
        }

        @Override
        public ReadStream<Buffer> handler(Handler<Buffer> handler) {
            return this;
        }

        @Override
        public ReadStream<Buffer> endHandler(Handler<Void> handler) {
            return this;
        }
    }

    private static final class SilentSink implements WriteStream<Buffer> {
        final List<Promise<Void>> writes = new ArrayList<>();

        @Override
        public Future<Void> write(Buffer data) {
            writes.add(Promise.promise());
            return writes.getLast().future();
        }

        @Override
        public Future<Void> end() {
            return Future.succeededFuture();
        }

        @Override
        public boolean writeQueueFull() {
            return true;
        }

        @Override
        public WriteStream<Buffer> exceptionHandler(Handler<Throwable> handler) {
            return this;
        }

        @Override
        public WriteStream<Buffer> setWriteQueueMaxSize(int maxSize) {
            return this;
        }

        @Override
        public WriteStream<Buffer> drainHandler(Handler<Void> handler) {
            return this;
        }
    }
}
