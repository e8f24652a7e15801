package almanac.engine.admit;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Signal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The memory that a node's requests may hold, and each tenant's share of it. Work takes a {@link Charge} before it starts.
 *
 * <p>A tenant gets more for heavy work only while its other work holds less than would stay free. So one tenant stops at
 * about half, n busy ones tend to 1/(n+1) each, and whoever comes next finds room. Light work may go further, so that
 * heavy work doesn't shut out even its own tenant's small lookups and edits. Any thread, unless a method says otherwise.
 */
public final class Budget {
    /** The share of work that is done for many tenants at once, with a token for all. */
    public static final String ALL_TENANTS = "(all tenants)";
    /** The share of work for those whose token isn't known yet. */
    public static final String STRANGERS = "(strangers)";

    /** The share of what this node holds for other nodes. */
    public static final String NODES = "(nodes)";

    /** Heavy work waits this long for its turn, and this long again for room. */
    static final long PATIENCE_MILLIS = 1000;

    private static final int TURNS_PER_TENANT = 4;
    /** Half of the threads that wait for the disk. */
    private static final int DISK_TURNS_PER_TENANT = 16;
    /** This part of the budget is for light work alone. */
    private static final int RESERVED_PART = 16;
    /** Even a lone request has small charges around it, for its connection, its head and its slot. They fit in this part. */
    private static final int SURROUNDING_PART = 64;

    /** A sender that holds under this part leaves its own writes room by the rule of shares. */
    private static final int SENDER_PART = 4;

    private final Scheduler scheduler;
    private final String node;
    private volatile long bytes;
    private final AtomicLong free;
    /** Only tenants that hold something. */
    private final Map<String, Long> held = new ConcurrentHashMap<>();

    /** The part of that which waits for committers. */
    private final Map<String, Long> sending = new ConcurrentHashMap<>();

    private final FairQueue heavyWork;
    private final FairQueue diskReads;
    private final Signal freed = new Signal();
    private final AtomicBoolean wantsWaking = new AtomicBoolean();

    public Budget(Scheduler scheduler, String node, long bytes) {
        this.scheduler = scheduler;
        this.node = node;
        this.bytes = bytes;
        this.free = new AtomicLong(bytes);
        this.heavyWork = new FairQueue(scheduler, (_, own, _) -> own < TURNS_PER_TENANT, PATIENCE_MILLIS, refusal());
        this.diskReads =
                new FairQueue(scheduler, (_, own, _) -> own < DISK_TURNS_PER_TENANT, PATIENCE_MILLIS, refusal());
    }

    /** A payer's second share, for what its connections hold beside its requests. */
    public static String connectionsOf(String payer) {
        return payer + " (connections)";
    }

    /** Its third, for the tables that it follows. They stay, and in its own share would leave no room for its requests. */
    public static String followsOf(String payer) {
        return payer + " (follows)";
    }

    public long bytes() {
        return bytes;
    }

    /** Work that has been let in keeps what it holds, even past a smaller size. Tasks only. */
    public void resize(long newBytes) {
        long more = newBytes - bytes;
        bytes = newBytes;
        free.addAndGet(more);
        if (more > 0) {
            freed.raise();
        }
    }

    public long usedBytes() {
        return bytes - free.get();
    }

    /** The bytes of so many shares, the largest first. */
    public Map<String, Long> largestShares(int most) {
        Map<String, Long> largest = new LinkedHashMap<>();
        held.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(most)
                .forEachOrdered(share -> largest.put(share.getKey(), share.getValue()));
        return largest;
    }

    /** The work that has a turn, or waits for one. */
    int turns() {
        return heavyWork.requests() + diskReads.requests();
    }

    /** What heavy work leaves free, for light work. */
    public long reservedBytes() {
        return bytes / RESERVED_PART;
    }

    /** A charge of nothing yet. Whatever isn't one tenant's goes under a name that no tenant can have. */
    public Charge open(String tenant) {
        return openBeside(tenant, 0);
    }

    /** For a request that holds so many bytes under other charges. They are its own, so it must not wait for them. */
    public Charge openBeside(String tenant, long heldBytes) {
        return new Charge(this, tenant, heldBytes, /* isOfCommit= */ false);
    }

    /** The same at a committer, where it doesn't wait for a {@linkplain Charge#whileSending sender} on this node either. */
    public Charge openForCommit(String tenant, long heldBytes) {
        return new Charge(this, tenant, heldBytes, /* isOfCommit= */ true);
    }

    /** Throws 429 unless there is room now. */
    public Charge charge(String tenant, long amount) {
        Charge charge = open(tenant);
        charge.add(amount);
        return charge;
    }

    /** Runs a tenant's heavy work a few at a time, in order. Throws 429 if its turn came too late. Tasks only. */
    public <T> T inTurn(String tenant, Supplier<T> work) {
        return heavyWork.inTurn(scheduler, tenant, work);
    }

    /** The same for light lookups that wait for the disk, which does more the more it is asked at once. */
    public <T> T inDiskTurn(String tenant, Supplier<T> work) {
        return diskReads.inTurn(scheduler, tenant, work);
    }

    public AlmanacException refusal() {
        return ErrorCode.TOO_MANY_REQUESTS.because(
                "Node " + node
                        + " has as much of this tenant's work in hand as its share allows. Send less at a time, and try again.");
    }

    /** For what is bounded by a count that the API promises. */
    public static AlmanacException tooMany(String message) {
        return ErrorCode.TOO_MANY_REQUESTS.because(message);
    }

    /** Whether work failed for want of room, or of its turn. */
    public static boolean isOverload(AlmanacException failure) {
        return failure.code() == ErrorCode.TOO_MANY_REQUESTS;
    }

    /** {@code own} is what the asking request holds already, under all its charges. */
    boolean tryTake(String tenant, long own, long amount, boolean light) {
        long others = Math.max(0, heldBy(tenant) - own);
        long leastLeft = light ? others / 2 : Math.max(others, bytes / RESERVED_PART);
        for (long was = free.get(); was - amount >= leastLeft; was = free.get()) {
            if (free.compareAndSet(was, was - amount)) {
                note(held, tenant, amount);
                return true;
            }
        }
        return false;
    }

    /** Takes whether or not there is room. A negative amount gives back. */
    void take(String tenant, long amount) {
        if (amount == 0) {
            return;
        }
        note(held, tenant, amount);
        free.addAndGet(-amount);
        if (amount < 0 && wantsWaking.get() && wantsWaking.getAndSet(false)) {
            scheduler.start("room", freed::raise);
        }
    }

    /** Throws 413 if even an idle node has no room for work of this size, since trying again would never help. */
    void requireEverFits(long amount) {
        if (amount > mostForOne()) {
            throw tooLarge(amount);
        }
    }

    /** For a request that needs so much in all and has found no room: 413 if it might find none on an idle node either. */
    AlmanacException refusalOf(long amount) {
        long surrounded = amount + bytes / SURROUNDING_PART;
        return surrounded > mostForOne() ? tooLarge(surrounded) : refusal();
    }

    long mostForOne() {
        return bytes - bytes / RESERVED_PART;
    }

    private AlmanacException tooLarge(long amount) {
        return NodeLimit.exceeded(
                mostForOne(),
                "This request needs " + Math.ceilDiv(amount, 1 << 20)
                        + " MiB of memory, and node " + node + " has " + (mostForOne() >> 20)
                        + " for one. Split it into several, or ask the operator for a larger heap.");
    }

    boolean awaitRoom(Charge charge, long amount) {
        if (!scheduler.isCurrent()) {
            return charge.tryAdd(amount) || scheduler.call(() -> awaitRoom(charge, amount));
        }
        boolean[] added = {false};
        // A closed charge gives back what it takes, which would wake every waiter again, without end.
        freed.awaitUntil(
                scheduler,
                () -> {
                    if (!added[0] && !charge.isClosed()) {
                        wantsWaking.set(true);
                        added[0] = charge.tryAdd(amount);
                    }
                    return added[0] || charge.isClosed();
                },
                PATIENCE_MILLIS);
        return added[0];
    }

    long heldBy(String tenant) {
        return held.getOrDefault(tenant, 0L);
    }

    long senderBytes(String tenant) {
        return sending.getOrDefault(tenant, 0L);
    }

    <T> T whileSending(String tenant, long heldBytes, Supplier<T> work) {
        if (heldBytes <= bytes / SENDER_PART) {
            return work.get();
        }
        note(sending, tenant, heldBytes);
        try {
            return work.get();
        } finally {
            note(sending, tenant, -heldBytes);
        }
    }

    private static void note(Map<String, Long> byTenant, String tenant, long amount) {
        byTenant.merge(tenant, amount, (was, more) -> was + more == 0 ? null : was + more);
    }
}
