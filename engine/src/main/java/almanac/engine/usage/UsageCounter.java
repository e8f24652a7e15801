package almanac.engine.usage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Pointer;
import almanac.engine.cluster.Call;
import almanac.engine.copy.KeyUsage;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Tenant;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Counts what clients use through this node, and keeps a day of that. Nothing is decided by it. Any thread. */
public final class UsageCounter implements KeyUsage {
    private static final long SLICE_MILLIS = 10_000;
    private static final long LEAST_BYTES = 1 << 20;
    private static final long MOST_BYTES = 64 << 20;

    /** For this node's counts of the last so many milliseconds, of one tenant or with null of all. */
    @JsonTypeName("usage")
    public record Ask(long millis, @Nullable String tenant) implements Call<Counts> {
        @Override
        public Class<Counts> replyType() {
            return Counts.class;
        }
    }

    private final Node node;
    private final Runnable gather;
    private final Map<Account, long[]> open = new ConcurrentHashMap<>();
    private final Set<Arrival> arrivals = ConcurrentHashMap.newKeySet();
    private Slices slices = Slices.NONE;
    private long openSinceMillis;

    /** @param gather has the counts that are kept elsewhere told to this */
    public UsageCounter(Node node, Runnable gather) {
        this.node = node;
        this.gather = gather;
        openSinceMillis = node.scheduler().wallMillis();
    }

    public void start() {
        node.calls().answerLater(Ask.class, ask -> node.scheduler().compute(() -> answer(ask)));
        Tasks.repeat(node.scheduler(), "count usage", SLICE_MILLIS, () -> node.compute(this::endSlice));
    }

    /** @param table null for what belongs to none of the tenant's */
    public void count(String tenant, @Nullable String table, Use use, long amount) {
        long generation = Tenant.generation(node.catalog(), tenant);
        if (generation > 0 && amount > 0) {
            open.compute(new Account(tenant, generation, requireNonNullElse(table, "")), (_, before) -> {
                long[] counts = before == null ? new long[Use.COUNTED] : before;
                counts[use.ordinal()] += amount;
                return counts;
            });
        }
    }

    @Override
    public void count(String tenant, @Nullable String table, long keys) {
        count(tenant, table, Use.KEYS, keys);
    }

    /** For a request that may name any table. One that this node doesn't know of counts for the tenant alone. */
    @Override
    public void refused(String tenant, @Nullable String table) {
        boolean isKnown = table != null && node.catalog().has(Pointer.FAMILY.key(tenant + "/" + table));
        count(tenant, isKnown ? table : null, Use.THROTTLED, 1);
    }

    /** Counts an upload's bytes as they arrive, until the result is run. */
    public Runnable countUpload(TableName table, LongSupplier bytesSoFar) {
        Arrival arrival = new Arrival(table, bytesSoFar);
        arrivals.add(arrival);
        return () -> {
            arrivals.remove(arrival);
            arrival.catchUp();
        };
    }

    /** For a planned stop. */
    public byte[] save() {
        return endSlice().encode();
    }

    /** Before the start. */
    public synchronized void restore(byte[] saved) {
        slices = Slices.decode(saved);
    }

    private Counts answer(Ask ask) {
        return endSlice()
                .since(node.scheduler().wallMillis() - ask.millis(), ask.tenant() == null ? "" : ask.tenant() + "/");
    }

    private synchronized Slices endSlice() {
        gather.run();
        arrivals.forEach(Arrival::catchUp);
        Map<String, long[]> counts = new HashMap<>();
        for (Account account : Set.copyOf(open.keySet())) {
            counts.put(account.name(), requireNonNull(open.remove(account)));
        }
        long nowMillis = node.scheduler().wallMillis();
        long fromMillis = Math.clamp(openSinceMillis, nowMillis - SLICE_MILLIS, nowMillis);
        long mostBytes = Math.clamp(node.settings().cacheBytes() / 8, LEAST_BYTES, MOST_BYTES);
        slices = slices.with(new Slices.Slice(fromMillis, nowMillis, Counts.of(counts)), mostBytes);
        openSinceMillis = nowMillis;
        return slices;
    }

    private final class Arrival {
        private final TableName table;
        private final LongSupplier bytesSoFar;
        private final long revision = node.catalog().revision();
        private long counted;

        Arrival(TableName table, LongSupplier bytesSoFar) {
            this.table = table;
            this.bytesSoFar = bytesSoFar;
        }

        synchronized void catchUp() {
            long more = Math.max(0, bytesSoFar.getAsLong() - counted);
            counted += more;
            if (!Tenant.isMadeAgainSince(node.catalog(), table.tenant(), revision)) {
                count(table.tenant(), table.table(), Use.UPLOAD_BYTES, more);
            }
        }
    }
}
