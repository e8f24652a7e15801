package almanac.engine.storage;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Claims;
import almanac.engine.catalog.Versioned;
import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Members;
import almanac.engine.core.Limits;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import almanac.engine.port.ForwardingStore;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gets the bytes of new packs from the committer that saved them. Every copy and the cleaner read a pack soon after its
 * commit, and a bucket is slow, limits the rate of gets and bills each. Whatever a committer can't give comes from the store.
 */
public final class RecentPacks extends ForwardingStore {
    private static final long CALL_MILLIS = 200;
    private static final int CALL_BYTES = 1 << 20;
    private static final int CALL_RANGES = 1024;

    public record Range(String pack, int offset, int length) {}

    @JsonTypeName("read-packs")
    public record Read(List<Range> ranges) implements Call<Pieces> {
        @Override
        public Class<Pieces> replyType() {
            return Pieces.class;
        }
    }

    /** One for each range, and empty where the committer no longer has the pack. */
    public record Pieces(List<byte[]> pieces) {}

    private record Writer(String node, String claimKey, long closedAtMillis) {}

    private record Wanted(String writer, Range range, CompletableFuture<byte[]> piece) {}

    private static final byte[] NOT_KEPT = new byte[0];

    private final Scheduler scheduler;
    private final Members members;
    private final Catalog catalog;
    /** Until the cleaner's next round has read them. */
    private final long keptMillis;

    private final KeptPacks kept;
    private final Map<Long, Writer> writers = new ConcurrentHashMap<>();
    private final Queue<Wanted> wanted = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isDue = new AtomicBoolean();

    public RecentPacks(
            ObjectStore store, Scheduler scheduler, Calls calls, Members members, Catalog catalog, Settings settings) {
        super(store);
        this.scheduler = scheduler;
        this.members = members;
        this.catalog = catalog;
        this.keptMillis = 2 * settings.cleaningMillis();
        this.kept = new KeptPacks(scheduler, settings.cacheBytes() / 4, keptMillis);
        calls.answerLater(Read.class, read -> CompletableFuture.completedFuture(answer(read)));
        catalog.onChange(this::changed);
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
        CompletableFuture<Void> saved = store.put(name, content, lane);
        return name.startsWith(ObjectNames.PACKS) ? saved.thenRun(() -> kept.keep(name, content)) : saved;
    }

    /** Ranges that are asked for together share a call. */
    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
        Writer writer = name.startsWith(ObjectNames.PACKS) ? writers.get(ObjectNames.owner(name)) : null;
        if (writer == null
                || isOld(writer.closedAtMillis())
                || !members.isLive(writer.node())
                || length == 0
                || length > Limits.LIGHT_BYTES) {
            return store.get(name, offset, length, lane);
        }
        CompletableFuture<byte[]> piece = new CompletableFuture<>();
        wanted.add(new Wanted(writer.node(), new Range(name, Math.toIntExact(offset), length), piece));
        if (isDue.compareAndSet(false, true)) {
            scheduler.start("read packs", this::askAll);
        }
        return piece.thenCompose(bytes -> bytes.length == length
                ? CompletableFuture.completedFuture(bytes)
                : store.get(name, offset, length, lane));
    }

    private void askAll() {
        isDue.set(false);
        Map<String, Deque<Wanted>> byWriter = new TreeMap<>();
        for (Wanted next; (next = wanted.poll()) != null; ) {
            byWriter.computeIfAbsent(next.writer(), _ -> new ArrayDeque<>()).add(next);
        }
        byWriter.forEach((node, left) -> {
            while (!left.isEmpty()) {
                ask(node, left);
            }
        });
    }

    private void ask(String node, Deque<Wanted> left) {
        List<Wanted> asked = new ArrayList<>();
        for (int bytes = 0; !left.isEmpty() && bytes < CALL_BYTES && asked.size() < CALL_RANGES; ) {
            bytes += left.element().range().length();
            asked.add(left.remove());
        }
        members.callLive(node, new Read(asked.stream().map(Wanted::range).toList()), CALL_MILLIS)
                .whenComplete((reply, failure) -> {
                    for (int index = 0; index < asked.size(); index++) {
                        asked.get(index)
                                .piece()
                                .complete(failure == null ? reply.pieces().get(index) : NOT_KEPT);
                    }
                });
    }

    private Pieces answer(Read read) {
        return new Pieces(read.ranges().stream()
                .map(range -> requireNonNullElse(kept.read(range.pack(), range.offset(), range.length()), NOT_KEPT))
                .toList());
    }

    /** A claim's writer is remembered for a while after the claim has closed. */
    private void changed(String key) {
        kept.trim();
        if (!key.startsWith(Claims.Claim.FAMILY.prefix())) {
            return;
        }
        Versioned<Claims.Claim> claim = catalog.read(
                Claims.Claim.FAMILY, key.substring(Claims.Claim.FAMILY.prefix().length()));
        if (claim.value() != null
                && members.with(Role.COMMIT).contains(claim.get().node())) {
            writers.put(claim.generation(), new Writer(claim.get().node(), key, Long.MAX_VALUE));
        } else {
            writers.replaceAll((_, writer) -> writer.claimKey().equals(key)
                    ? new Writer(writer.node(), key, scheduler.monotonicMillis())
                    : writer);
        }
        writers.values().removeIf(writer -> isOld(writer.closedAtMillis()));
    }

    private boolean isOld(long millis) {
        return millis < scheduler.monotonicMillis() - keptMillis;
    }
}
