package almanac.client;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One call's content as a request's body. It ends only where the content does. The JDK's own publishers also end at a
 * read that gives 0 bytes or, in a race, at one that fails, and so may send half a file as a whole one.
 */
final class Payload implements BodyPublisher {
    private volatile Content content;
    private final LongConsumer progress;
    private volatile @Nullable Sending latest;
    private volatile @Nullable IOException flaw;
    private volatile boolean sentWhole;

    Payload(Content content, LongConsumer progress) {
        this.content = content;
        this.progress = progress;
    }

    static Problem problemOf(IOException failure) {
        return failure instanceof Content.ChangedException
                ? Problem.of(0, "file_changed", String.valueOf(failure.getMessage()))
                : Problem.of(0, "file_unreadable", "The file can't be read: " + failure);
    }

    @Override
    public long contentLength() {
        return content.length();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
        close();
        Sending sending = new Sending(subscriber);
        latest = sending;
        subscriber.onSubscribe(sending);
    }

    /** Why no attempt can send the content any more, if that is so. */
    @Nullable
    Problem flaw() {
        IOException found = flaw;
        return found == null ? null : problemOf(found);
    }

    /** Until then no attempt can have been saved. */
    boolean wasSentWhole() {
        return sentWhole;
    }

    /** A wait for the content, such as a slow stream, counts as well. */
    boolean hasMovedSince(long nanos) {
        Sending sending = latest;
        return sending != null && (sending.isAwaitingContent || sending.movedAtNanos - nanos > 0);
    }

    /** Lets go of the file or stream, which the JDK doesn't always do when a node answers early. */
    void close() {
        Sending sending = latest;
        if (sending != null) {
            sending.cancel();
        }
    }

    /** After the last attempt. An idle connection keeps its last request, and with it would keep the bytes. */
    void discard() {
        close();
        content = new MemoryContent(List.of());
    }

    /** One attempt. Whichever thread finds it idle does the work that is due, for all that ask meanwhile. */
    private final class Sending implements Flow.Subscription {
        private final Flow.Subscriber<? super ByteBuffer> subscriber;
        private Content own = content;
        private final AtomicLong wanted = new AtomicLong();
        private final AtomicInteger calls = new AtomicInteger();
        private volatile boolean over;
        private volatile boolean isAwaitingContent;
        private volatile long movedAtNanos = System.nanoTime();
        private Content.@Nullable Reading reading;
        private long position;

        Sending(Flow.Subscriber<? super ByteBuffer> subscriber) {
            this.subscriber = subscriber;
        }

        @Override
        public void request(long pieces) {
            wanted.accumulateAndGet(pieces, (had, more) -> had + more < 0 ? Long.MAX_VALUE : had + more);
            work();
        }

        @Override
        public void cancel() {
            over = true;
            work();
        }

        private void work() {
            if (calls.getAndIncrement() > 0) {
                return;
            }
            do {
                while (!over && wanted.get() > 0) {
                    wanted.decrementAndGet();
                    sendNext();
                }
                if (over) {
                    release();
                }
            } while (calls.decrementAndGet() > 0);
        }

        private void sendNext() {
            ByteBuffer piece;
            isAwaitingContent = true;
            try {
                reading = reading == null ? own.open() : reading;
                piece = reading.next();
                position += piece == null ? 0 : piece.remaining();
                progress.accept(position);
            } catch (IOException | RuntimeException | Error failure) {
                if (failure instanceof Content.ChangedException || failure instanceof CommandOutput.FailedException) {
                    flaw = (IOException) failure;
                }
                over = true;
                subscriber.onError(failure);
                return;
            } finally {
                movedAtNanos = System.nanoTime();
                isAwaitingContent = false;
            }
            if (piece == null || position == own.length()) {
                sentWhole = true;
            }
            if (piece == null) {
                over = true;
                subscriber.onComplete();
            } else {
                subscriber.onNext(piece);
            }
        }

        private void release() {
            Content.Reading open = reading;
            reading = null;
            own = new MemoryContent(List.of());
            try {
                if (open != null) {
                    open.close();
                }
            } catch (IOException | RuntimeException ignored) {
                // The bytes are sent or given up, and that outcome stands.
            }
        }
    }
}
