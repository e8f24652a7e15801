package almanac.engine.storage;

import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Members;
import almanac.engine.cluster.Weighed;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import almanac.engine.port.ForwardingStore;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Sends each pack to the remote zones while it is being saved. Its bytes are then there before the news of its commits, which spares the copies
 * a round trip. It crosses once, to a node that passes it on. Nothing waits for that, and what hasn't come is read from the store. No copy
 * reads a pack before a committed pointer names it. Any thread.
 */
public final class PushedPacks extends ForwardingStore {
    private static final long CALL_MILLIS = 1000;

    /** Short, since no purge reaches them here. */
    private static final long KEPT_MILLIS = 3000;

    /** Of the packs that are on their way to one node. Past this, the link is too slow for them to come in time. */
    private static final int SENDING_BYTES = 4 << 20;

    @JsonTypeName("push-pack")
    public record Push(String pack, byte[] content, boolean isToBePassedOn) implements Call<Boolean>, Weighed {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }

        @Override
        public long bytes() {
            return content.length;
        }
    }

    private final Calls calls;
    private final Members members;
    private final KeptPacks kept;
    private final Map<String, AtomicLong> sendingBytes = new ConcurrentHashMap<>();

    public PushedPacks(ObjectStore store, Scheduler scheduler, Calls calls, Members members, Settings settings) {
        super(store);
        this.calls = calls;
        this.members = members;
        this.kept = new KeptPacks(scheduler, settings.cacheBytes() / 4, KEPT_MILLIS);
        calls.answerAnywhere(Push.class, (push, _) -> CompletableFuture.completedFuture(take(push)));
        if (members.sides().isRemote()) {
            Tasks.repeat(scheduler, "forget pushed packs", CALL_MILLIS, kept::trim);
        }
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
        CompletableFuture<Void> saved = store.put(name, content, lane);
        if (lane == Lane.PROMPT && name.startsWith(ObjectNames.PACKS)) {
            for (String side : members.sides().remoteOnes()) {
                liveOn(side)
                        .findFirst()
                        .ifPresent(node -> send(node, new Push(name, content, /* isToBePassedOn= */ true)));
            }
        }
        return saved;
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
        byte[] bytes = members.sides().isRemote() ? kept.read(name, offset, length) : null;
        return bytes != null ? CompletableFuture.completedFuture(bytes) : store.get(name, offset, length, lane);
    }

    private boolean take(Push push) {
        if (!members.sides().isRemote()) {
            return false;
        }
        kept.keep(push.pack(), push.content());
        if (push.isToBePassedOn()) {
            liveOn(members.sides().of(calls.self()))
                    .forEach(node -> send(node, new Push(push.pack(), push.content(), /* isToBePassedOn= */ false)));
        }
        return true;
    }

    private Stream<String> liveOn(String side) {
        return members.with(Role.SERVE).stream()
                .filter(members.sides().isOn(side))
                .filter(node -> members.isLive(node) && !members.isLeaving(node) && !node.equals(calls.self()));
    }

    private void send(String node, Push push) {
        AtomicLong sending = sendingBytes.computeIfAbsent(node, _ -> new AtomicLong());
        if (sending.addAndGet(push.bytes()) > SENDING_BYTES) {
            sending.addAndGet(-push.bytes());
        } else {
            var _ = calls.send(node, push, CALL_MILLIS).whenComplete((_, _) -> sending.addAndGet(-push.bytes()));
        }
    }
}
