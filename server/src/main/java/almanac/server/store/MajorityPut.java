package almanac.server.store;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Relief;
import almanac.format.bytes.BufferList;
import almanac.server.disk.Seal;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One put: sent to all of the object's holders, and done when a majority has saved it. The last holder carries on
 * alone. One that trails by too much is left to repair, unless the put turns out to need it.
 *
 * <p>A large bulk object is sent to the least busy holder, in the sender's zone if there is one, and the next pulls it from there. So an upload crosses its builder's
 * link once. If that fails, the object is sent directly. A last holder that is busy is asked only if the second is late. Otherwise repair brings it
 * the object, a few at a time, so that the puts which do wait for a slow node don't share it with many that don't.
 */
final class MajorityPut {
    private static final int OVERHEAD_BYTES = 4096;
    private static final long FIRST_HOLDERS_SILENCE_MILLIS = 1000;

    private static final long LEAST_MILLIS_TO_MOVE = 1000;

    /** With this burden, the last holder is spared. */
    private static final long BUSY_NANOS = 1_000_000_000;

    /** A put starts over at another holder once it has taken so many times as long as the last one there. */
    private static final int MOVE_FACTOR = 3;

    /** Of bulk puts, for each node that trails. */
    private static final long MAX_TRAILING_BYTES = 512 << 20;

    private static final long MAX_HELD_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private final Line line;
    private final Lane lane;
    private final @Nullable Relief relief;
    private final String name;
    private final byte[] prefix;
    private final int length;
    private final int majority;
    private final List<Replica> holders;
    private final Placement placement;
    private final List<Replica> sending = new ArrayList<>();
    private final List<Replica> heldBack = new ArrayList<>();
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    /** Those that were sent the content itself, which stays in memory until they answer. */
    private final Set<Replica> sentContent = new HashSet<>();

    /** Null once the put is decided, when its caller no longer counts that memory. */
    private @Nullable BufferList content;

    /** The calls that were given the content and have not succeeded. One that has failed may still be reading it. */
    private final AtomicInteger readers = new AtomicInteger();

    private volatile long startNanos;
    private @Nullable Replica source;
    private boolean decided;
    private int saved;
    private @Nullable Throwable failure;

    MajorityPut(Line line, Lane lane, @Nullable Relief relief, Placement placement, String name, BufferList content) {
        this.line = line;
        this.lane = lane;
        this.relief = relief;
        this.name = name;
        this.prefix = Seal.prefixOf(name, content, System.currentTimeMillis());
        this.content = content;
        this.length = content.length();
        this.majority = placement.majority();
        this.holders = placement.holders(name);
        this.placement = placement;
    }

    /** The result says whether every call has finished reading the content. */
    CompletableFuture<Boolean> start() {
        startNanos = line.nanos();
        Replica first = leastBusyBesides(null);
        // A pull is a plain bulk put, which a full node refuses.
        if (lane == Lane.PROMPT
                || relief != null
                || length <= Stored.MAX_SMALL_BYTES
                || majority == 1
                || first == null) {
            sendToTheRest(null);
        } else {
            sendFirstTo(first, /* mayMove= */ true);
        }
        return result;
    }

    /** Of the holders that are fit to take a large object. */
    private @Nullable Replica leastBusyBesides(@Nullable Replica other) {
        return holders.stream()
                .filter(holder -> !holder.equals(other) && holder.isResponsive() && !isBehind(holder))
                .min(Comparator.comparing((Replica holder) -> !placement.isNear(holder))
                        .thenComparingLong(holder -> holder.burden(length)))
                .orElse(null);
    }

    private void sendFirstTo(Replica first, boolean mayMove) {
        Replica.LargePut put = first.beginLargePut(length);
        AtomicReference<@Nullable Replica> quicker = new AtomicReference<>();
        LongPredicate patience = patience(first)
                .or(_ -> first.silentMillis() > FIRST_HOLDERS_SILENCE_MILLIS)
                .or(millis -> {
                    Replica other = mayMove && millis > LEAST_MILLIS_TO_MOVE ? leastBusyBesides(first) : null;
                    quicker.set(
                            other != null && other.usualPutNanos(length) / 1_000_000 < millis / MOVE_FACTOR
                                    ? other
                                    : null);
                    return quicker.get() != null;
                });
        put(first, name, patience).whenComplete((_, failed) -> {
            put.end();
            Replica next = quicker.get();
            if (failed != null && next != null) {
                sendFirstTo(next, /* mayMove= */ false);
            } else {
                sendToTheRest(failed == null ? first : null);
            }
        });
    }

    private boolean isBehind(Replica holder) {
        long trailingBytes = holder.trailingBytes(lane).get();
        return holder.isSuspect()
                || (lane == Lane.PROMPT
                        ? trailingBytes > 32 << 20
                        : trailingBytes > MAX_TRAILING_BYTES
                                || holder.heldBytes(lane).get() > MAX_HELD_BYTES);
    }

    private synchronized void sendToTheRest(@Nullable Replica savedAt) {
        source = savedAt;
        Replica second = savedAt == null ? null : leastBusyBesides(savedAt);
        for (Replica holder : holders) {
            if (holder.equals(savedAt)) {
                saved++;
            } else {
                boolean isSpared = second != null && !holder.equals(second) && holder.burden(length) > BUSY_NANOS;
                (isSpared || isBehind(holder) ? heldBack : sending).add(holder);
            }
        }
        List.copyOf(sending).forEach(this::send);
        if (saved + sending.size() < majority) {
            sendHeldBack();
        } else if (!heldBack.isEmpty()) {
            long lateMillis = second != null ? 1 + 2 * waitedMillis() : lane == Lane.PROMPT ? 50 : 2000;
            Runnable cancel = line.after(lateMillis, this::sendHeldBack);
            result.whenComplete((done, failed) -> cancel.run());
        }
    }

    private synchronized void sendHeldBack() {
        if (!decided) {
            List<Replica> rest = List.copyOf(heldBack);
            heldBack.clear();
            sending.addAll(rest);
            rest.forEach(this::send);
        }
    }

    private void send(Replica holder) {
        Replica.LargePut pull = source == null ? null : holder.beginLargePut(length);
        CompletableFuture<Buffer> sent = source == null
                ? sendContent(holder)
                : line.post(
                                holder.node(),
                                Wire.PULL,
                                Wire.PULLED.encode(new Wire.Pull(source.node().id(), name)),
                                patience(holder))
                        .exceptionallyCompose(_ -> sendContent(holder));
        sent.whenComplete((_, failed) -> {
            if (pull != null) {
                pull.end();
            }
            answered(holder, failed == null ? null : AlmanacException.unwrap(failed));
        });
    }

    private synchronized CompletableFuture<Buffer> sendContent(Replica holder) {
        if (content == null) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.because(name + " is left to repair"));
        }
        sentContent.add(holder);
        String target = relief == null ? name : name + "?" + Wire.RELIEF + "=" + relief;
        return put(holder, target, patience(holder));
    }

    private CompletableFuture<Buffer> put(Replica holder, String target, LongPredicate patience) {
        readers.incrementAndGet();
        return line.put(holder.node(), target, prefix, requireNonNull(content), patience)
                .thenApply(answer -> {
                    readers.decrementAndGet();
                    return answer;
                });
    }

    private long waitedMillis() {
        return (line.nanos() - startNanos) / 1_000_000;
    }

    private LongPredicate patience(Replica holder) {
        long waitedMillis = waitedMillis();
        return millis -> Patience.isOver(lane, holder, waitedMillis + millis, length);
    }

    private synchronized void answered(Replica holder, @Nullable Throwable failed) {
        sending.remove(holder);
        if (decided) {
            countTrailing(holder, -1);
            return;
        }
        if (failed == null) {
            saved++;
        } else if (failure == null || failed instanceof AlmanacException e && e.code() == ErrorCode.STORAGE_FULL) {
            failure = failed;
        }
        if (saved >= majority) {
            decide();
            result.complete(readers.get() == 0);
        } else if (failure != null && saved + sending.size() + heldBack.size() < majority) {
            decide();
            result.completeExceptionally(failure);
        } else if (saved + sending.size() < majority) {
            sendHeldBack();
        }
    }

    private void decide() {
        decided = true;
        content = null;
        sending.forEach(holder -> countTrailing(holder, 1));
    }

    private void countTrailing(Replica holder, long sign) {
        holder.trailingBytes(lane).addAndGet(sign * (length + OVERHEAD_BYTES));
        if (sentContent.contains(holder)) {
            holder.heldBytes(lane).addAndGet(sign * (length + OVERHEAD_BYTES));
        }
    }
}
