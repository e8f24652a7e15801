package almanac.client;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.SocketChannel;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A network thread that no failure passes unseen. What a task throws, such as the application's {@link OutOfMemoryError}, may have left
 * the thread's state half changed. So the loop is then <em>broken</em>: it runs no further task, and its owner replaces it with all that state.
 * Thread-safe.
 */
final class Loop extends SingleThreadIoEventLoop {
    private final Set<SocketChannel> sockets = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Throwable failure;
    private volatile boolean isRunning;
    private volatile @Nullable Thread thread;

    Loop(String name) {
        super(null, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    boolean isBroken() {
        return failure != null;
    }

    /** Null unless it is broken. */
    @Nullable
    Throwable failure() {
        return failure;
    }

    /** Needs no memory. */
    void breakFor(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    /** For what a connection's handler has thrown. Any exception ends only that connection. */
    void breakIfError(Throwable cause) {
        if (cause instanceof Error) {
            breakFor(cause);
        }
    }

    /** Runs it now, as part of a task. This is for callbacks, whose callers hide what they throw. */
    void guard(Runnable work) {
        try {
            if (failure == null) {
                work.run();
            }
        } catch (Throwable thrown) {
            breakFor(thrown);
        }
    }

    @Override
    public void execute(Runnable task) {
        super.execute(() -> guard(task));
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        return super.schedule(() -> guard(task), delay, unit);
    }

    @Override
    protected void run() {
        thread = Thread.currentThread();
        isRunning = true;
        try {
            super.run();
        } catch (Throwable thrown) {
            breakFor(thrown);
            throw thrown;
        } finally {
            isRunning = false;
        }
    }

    /** One that is closed even if this thread dies. */
    NioSocketChannel newChannel() {
        try {
            sockets.removeIf(socket -> !socket.isOpen());
            SocketChannel socket = SocketChannel.open();
            sockets.add(socket);
            return new NioSocketChannel(socket);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The tasks that it has in hand still run. */
    void stop() {
        var unused = shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    /** For one that has been stopped. Netty calls it terminated while its thread still runs, so that is waited for too. */
    void awaitEnd(long untilNanos) {
        Waits.uninterrupted(() -> awaitTermination(untilNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
        Thread own = thread;
        if (own != null) {
            Waits.forEnd(own, untilNanos);
        }
    }

    /** Ends a broken one, and its connections. Returns whether its state is now free for the caller's thread. */
    boolean discard() {
        stop();
        for (SocketChannel socket : sockets) {
            try {
                socket.close();
            } catch (IOException ignored) {
                // It is closed either way.
            }
        }
        return !isRunning || inEventLoop();
    }
}
