package almanac.server.store;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.port.ObjectStore.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One put: sent to all of the object's holders, and done when a majority has saved it. The last holder carries on
 * alone. One that trails by too much is left to repair, unless the put turns out to need it.
 */
final class MajorityPut {
    private static final int OVERHEAD_BYTES = 4096;

    private final Line line;
    private final Lane lane;
    private final String name;
    private final byte[] prefix;
    private final byte[] content;
    private final int majority;
    private final List<Replica> holders;
    private final List<Replica> sending = new ArrayList<>();
    private final List<Replica> heldBack = new ArrayList<>();
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private boolean decided;
    private int saved;
    private @Nullable Throwable failure;

    MajorityPut(Line line, Lane lane, Placement placement, String name, byte[] content) {
        this.line = line;
        this.lane = lane;
        this.name = name;
        this.prefix = Seal.prefixOf(name, content, System.currentTimeMillis());
        this.content = content;
        this.majority = placement.majority();
        this.holders = placement.holders(name);
    }

    synchronized CompletableFuture<Void> start() {
        long maxTrailingBytes = lane == Lane.PROMPT ? 32 << 20 : 512 << 20;
        for (Replica holder : holders) {
            boolean behind = holder.isSuspect() || holder.trailingBytes(lane).get() > maxTrailingBytes;
            (behind ? heldBack : sending).add(holder);
        }
        List.copyOf(sending).forEach(this::send);
        if (saved + sending.size() < majority) {
            sendHeldBack();
        } else if (!heldBack.isEmpty()) {
            Runnable cancel = line.after(lane == Lane.PROMPT ? 50 : 2000, this::sendHeldBack);
            result.whenComplete((done, failed) -> cancel.run());
        }
        return result;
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
        long waitedMillis = (System.nanoTime() - startNanos) / 1_000_000;
        line.put(
                        holder.node(),
                        name,
                        prefix,
                        content,
                        millis -> Patience.isOver(lane, holder, waitedMillis + millis, content.length))
                .whenComplete((body, failed) -> answered(holder, failed));
    }

    private synchronized void answered(Replica holder, @Nullable Throwable failed) {
        sending.remove(holder);
        if (decided) {
            holder.trailingBytes(lane).addAndGet(-(content.length + OVERHEAD_BYTES));
            return;
        }
        if (failed == null) {
            saved++;
        } else if (failure == null || failed instanceof AlmanacException e && e.code() == ErrorCode.STORAGE_FULL) {
            failure = failed;
        }
        if (saved >= majority) {
            decide();
            result.complete(null);
        } else if (failure != null && saved + sending.size() + heldBack.size() < majority) {
            decide();
            result.completeExceptionally(failure);
        } else if (saved + sending.size() < majority) {
            sendHeldBack();
        }
    }

    private void decide() {
        decided = true;
        sending.forEach(holder -> holder.trailingBytes(lane).addAndGet(content.length + OVERHEAD_BYTES));
    }
}
