package almanac.engine.simulation;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Carries requests and replies between nodes and to the two stores, or doesn't. */
final class Network {
    static final String STORE = "store";
    static final String POINTER = "pointer";
    private static final long MAX_LATE_MICROS = 25_000_000;

    /** {@code what} is a verb and its object, such as {@code put pack/…}, {@code swap table/…} or {@code Merge}. */
    record Message(String from, String to, String what) {}

    /** Keeps matching requests, or their replies, from arriving until it is released. Their senders may time out. */
    final class Hold {
        private final Predicate<Message> matches;
        private final boolean replies;
        private final List<Runnable> held = new ArrayList<>();

        private Hold(Predicate<Message> matches, boolean replies) {
            this.matches = matches;
            this.replies = replies;
        }

        int count() {
            return held.size();
        }

        /** Lets later messages pass, and keeps those that it has. */
        void stop() {
            holds.remove(this);
        }

        void release() {
            stop();
            held.forEach(delivery -> world.after(delay(), delivery));
            held.clear();
        }
    }

    Weather weather = Weather.CALM;

    /** The nodes that are {@link Cluster#FAR_MICROS} away from all else. */
    final Set<String> far = new LinkedHashSet<>();

    private final World world;
    private final List<Hold> holds = new ArrayList<>();
    private final Set<List<String>> cuts = new HashSet<>();
    private final List<Consumer<Message>> watchers = new ArrayList<>();

    Network(World world) {
        this.world = world;
    }

    Hold holdRequests(Predicate<Message> matches) {
        holds.add(new Hold(matches, false));
        return holds.getLast();
    }

    Hold holdReplies(Predicate<Message> matches) {
        holds.add(new Hold(matches, true));
        return holds.getLast();
    }

    void watch(Consumer<Message> watcher) {
        watchers.add(watcher);
    }

    /** One way only. */
    void cut(String from, String to) {
        cuts.add(List.of(from, to));
    }

    void mend(String from, String to) {
        cuts.remove(List.of(from, to));
    }

    boolean isCut(String from, String to) {
        return cuts.contains(List.of(from, to));
    }

    boolean crosses(Message message) {
        return far.contains(message.from()) != far.contains(message.to());
    }

    long delay() {
        Dice dice = world.dice;
        return dice.chance(weather.slow()) ? 1000 * dice.spread(3000) : dice.between(50, weather.latencyMicros());
    }

    /** The handler runs when the request arrives, and is given the reply to complete. */
    <T> CompletableFuture<T> call(
            Life from, String to, String what, long timeoutMillis, Consumer<CompletableFuture<T>> handler) {
        Message message = new Message(from.id, to, what);
        if (!what.equals("Ping") && !what.equals("feed")) {
            world.note(from.id, to + " " + what);
        }
        watchers.forEach(watcher -> watcher.accept(message));
        CompletableFuture<T> result = new CompletableFuture<>();
        Runnable giveUp = () -> {
            if (!result.isDone()) {
                result.completeExceptionally(unavailable(to));
            }
        };
        // As over TCP, a loss shows within seconds, however long the call itself may take.
        Runnable lose = () -> from.after(1000 * world.dice.spread(4000), giveUp);
        from.after(1000 * timeoutMillis, giveUp);
        CompletableFuture<T> reply = new CompletableFuture<>();
        reply.whenComplete((value, failure) -> carry(
                message,
                true,
                lose,
                () -> from.after(0, () -> {
                    if (failure == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(AlmanacException.unwrap(failure));
                    }
                })));
        carry(message, false, lose, () -> handler.accept(reply));
        return result;
    }

    static AlmanacException unavailable(String peer) {
        return ErrorCode.UNAVAILABLE.because(peer + " doesn't answer.");
    }

    private void carry(Message message, boolean isReply, Runnable lose, Runnable deliver) {
        for (Hold hold : holds) {
            if (hold.replies == isReply && hold.matches.test(message)) {
                hold.held.add(deliver);
                return;
            }
        }
        boolean isCut = !cuts.isEmpty()
                && cuts.contains(
                        isReply ? List.of(message.to(), message.from()) : List.of(message.from(), message.to()));
        if (isCut || world.dice.chance(weather.lost())) {
            lose.run();
        } else if (!isReply && world.dice.chance(weather.late())) {
            lose.run();
            world.after(world.dice.between(0, world.dice.oneOf(MAX_LATE_MICROS / 10, MAX_LATE_MICROS)), deliver);
        } else {
            world.after(delay() + (crosses(message) ? Cluster.FAR_MICROS : 0), deliver);
        }
    }
}
