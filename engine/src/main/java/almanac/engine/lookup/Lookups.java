package almanac.engine.lookup;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.catalog.Pointer;
import almanac.engine.copy.AwaitedVersions;
import almanac.engine.copy.Copies;
import almanac.engine.copy.Copy;
import almanac.engine.copy.FloorNotes;
import almanac.engine.copy.Floors;
import almanac.engine.copy.Head;
import almanac.engine.copy.KeyCounts;
import almanac.engine.copy.KeyUsage;
import almanac.engine.copy.Warmth;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.storage.OpenRowSets;
import almanac.engine.tenant.Rates;
import almanac.engine.tenant.Tenant;
import almanac.format.cells.Keys;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers lookups from this node's copy, or from another node's if it has none. Each goes through a {@link Pass}, and one that is told
 * to wait there is then {@linkplain #submit submitted}. Its keys are charged once, on the node that the client asked.
 */
public final class Lookups {
    public static final long MAX_WAIT_MILLIS = 2000;
    /** About what a task holds while it waits. */
    private static final int TASK_BYTES = 4 << 10;

    /**
     * A copy short of {@code minVersion} waits up to {@code waitMillis}.
     *
     * @param paidKeys how many of its keys a {@link Pass} has charged
     */
    public record Lookup(TableName table, Keys keys, long minVersion, long waitMillis, int paidKeys) {
        public Lookup(TableName table, Keys keys, long minVersion, long waitMillis) {
            this(table, keys, minVersion, waitMillis, 0);
        }

        public Lookup paid() {
            return new Lookup(table, keys, minVersion, waitMillis, keys.count());
        }

        boolean isPaid() {
            return paidKeys > 0 && paidKeys == keys.count();
        }
    }

    private final Node node;
    private final @Nullable Copies copies;
    private final Floors floors;
    private final Rates rates;
    private final KeyCharges charges;
    private final Losses losses;
    private final Elders elders;
    private final AbsentTables absent;
    private final @Nullable OwnCopies own;
    private final @Nullable OwnShards ownShards;
    private final Pass.Shared ofPasses;
    private final AtomicInteger loops = new AtomicInteger();

    /** {@code copies} is null on a node that doesn't serve. */
    public Lookups(
            Node node,
            @Nullable Copies copies,
            FloorNotes notes,
            OpenRowSets sets,
            Rates rates,
            Budget budget,
            Elders elders) {
        this.elders = elders;
        this.node = node;
        this.copies = copies;
        this.floors = copies == null ? new Floors(node.catalog(), node.settings(), notes) : copies.floors();
        this.rates = rates;
        this.charges = new KeyCharges(rates, node.directory());
        this.losses = new Losses(node.catalog());
        this.absent = new AbsentTables(
                node.scheduler(),
                node.catalog(),
                node.directory(),
                floors,
                node.settings().cacheBytes() / 64);
        this.own = copies == null ? null : new OwnCopies(node, copies, budget);
        this.ownShards = copies == null || own == null ? null : new OwnShards(node, copies, own, sets, budget);
        this.ofPasses = new Pass.Shared(copies, own, absent, losses, charges, new Warmth());
    }

    public void start() {
        absent.start();
        if (own != null) {
            own.start();
            requireNonNull(ownShards).start();
        }
    }

    /** For one event loop to keep. Any thread. */
    public Pass newPass() {
        return new Pass(ofPasses, loops.incrementAndGet() % KeyCounts.STRIPES, Limits.LIGHT_KEYS);
    }

    /** {@link Pass#answer}, for a caller that keeps no pass. Any thread. */
    public void answer(Queries queries) {
        new Pass(ofPasses, 0, queries.keyCount()).answer(queries);
    }

    /** Takes the place of any earlier listener. */
    public void reportKeysTo(KeyUsage usage) {
        charges.reportTo(usage);
        if (copies != null) {
            copies.reportKeysTo(usage);
        }
    }

    /** Gives each tenant whose keys have been asked for, with its {@link Queries#tenant} number. Any thread. */
    public void forEachTenant(ObjIntConsumer<String> tenant) {
        rates.forEachNumbered(tenant);
    }

    /** Pays for a lookup's task, before that is started. Any thread. */
    public static void chargeTask(Charge charge, Keys keys) {
        charge.add(TASK_BYTES + keys.bytes().length + (long) Integer.BYTES * keys.count());
    }

    /**
     * Waits and forwards as needed, in a task. That starts a little later if this node's copy should have the version by then. A light
     * lookup that lacks only other nodes' shards needs none. Any thread.
     */
    public CompletableFuture<Answer> submit(Lookup lookup, Supplier<Allowance> allowance) {
        int unpaid = lookup.keys().count() - lookup.paidKeys();
        if (unpaid == 0) {
            return awaitVersion(lookup, allowance);
        }
        try {
            charges.charge(lookup.table(), unpaid);
        } catch (AlmanacException overRate) {
            return CompletableFuture.failedFuture(overRate);
        }
        return awaitVersion(lookup.paid(), allowance).whenComplete((_, failure) -> {
            if (failure == null
                    || (AlmanacException.unwrap(failure) instanceof AlmanacException refusal
                            && refusal.code() == ErrorCode.TABLE_NOT_FOUND)) {
                charges.count(lookup.table(), failure == null, unpaid);
            }
        });
    }

    /** Holds a lookup that no copy answers to its tenant's rate, and counts its keys. Tasks only, on a node with the whole map. */
    public <T> T charged(TableName table, int keys, Supplier<T> lookup) {
        charges.charge(table, keys);
        T found = lookup.get();
        charges.count(table, node.hasTable(table), keys);
        return found;
    }

    private CompletableFuture<Answer> awaitVersion(Lookup lookup, Supplier<Allowance> allowance) {
        long arrivalMillis = node.nowMillis();
        CompletableFuture<Boolean> early = copies == null || lookup.waitMillis() < AwaitedVersions.MILLIS
                ? null
                : copies.whileShortOf(lookup.table(), lookup.minVersion(), lookup.waitMillis() / 2);
        return early == null
                ? begin(lookup, allowance, arrivalMillis)
                : node.scheduler().onCallersLoop(early).thenCompose(_ -> afterWait(lookup, allowance, arrivalMillis));
    }

    /** The version has nearly always come by now, and then a pass will do. */
    private CompletableFuture<Answer> afterWait(Lookup lookup, Supplier<Allowance> allowance, long arrivalMillis) {
        Queries one = Queries.of(lookup);
        answer(one);
        if (!one.hasRows(0)) {
            return begin(lookup, allowance, arrivalMillis);
        }
        Allowance room = allowance.get();
        return CompletableFuture.completedFuture(room.keep(lookup.table(), one.answer(0, node.id()), room.charge::add));
    }

    private CompletableFuture<Answer> begin(Lookup lookup, Supplier<Allowance> allowance, long arrivalMillis) {
        Copy copy = copies == null ? null : copies.get(lookup.table());
        long staleUntilMillis = copy == null ? 0 : requireNonNull(copies).staleUntilMillis();
        Head head = copy == null ? null : copy.head();
        if (head == null || head.view.isWhole() || head.version < lookup.minVersion()) {
            return node.scheduler().spawn(() -> lookup(lookup, allowance.get(), arrivalMillis, true));
        }
        try {
            losses.refuse(lookup.table(), lookup.minVersion());
            return gather(lookup, allowance.get(), arrivalMillis, head, head.isStale(staleUntilMillis));
        } catch (AlmanacException refused) {
            return CompletableFuture.failedFuture(refused);
        }
    }

    private CompletableFuture<Answer> gather(
            Lookup lookup, Allowance allowance, long arrivalMillis, Head head, boolean stale) {
        Function<Boolean, CompletableFuture<Answer>> inTask =
                ownFirst -> node.scheduler().spawn(() -> lookup(lookup, allowance, arrivalMillis, ownFirst));
        CompletableFuture<Optional<Answer>> gathered =
                requireNonNull(own).gathered(head, stale, lookup.keys(), allowance.charge);
        if (gathered == null) {
            return inTask.apply(true);
        }
        return gathered.handle((answer, failure) -> failure == null && answer.isPresent()
                        ? CompletableFuture.completedFuture(
                                allowance.keep(lookup.table(), answer.get(), allowance.charge::add))
                        : inTask.apply(failure == null))
                .thenCompose(answer -> answer);
    }

    /** @param ownFirst false if this node's copy has just failed to reach a shard, which another may reach or no longer need */
    private Answer lookup(Lookup lookup, Allowance allowance, long arrivalMillis, boolean ownFirst) {
        Deadline deadline = Deadline.of(arrivalMillis, lookup.waitMillis());
        elders.requireRun();
        if (!node.catalog().servesLookups()) {
            Answer forwarded = withoutMap(lookup, allowance, deadline);
            if (forwarded != null) {
                return forwarded;
            }
            absent.passBarrier(deadline);
            elders.requireRun();
        }
        losses.refuse(lookup.table(), lookup.minVersion());
        absent.require(lookup.table(), lookup.minVersion() > 0, deadline);
        if (own != null) {
            own.wake(lookup.table());
        }
        return requireNonNull(
                aboveFloor(lookup, raised -> fromAnyCopy(raised, orderFor(lookup), allowance, deadline, ownFirst)));
    }

    private HolderOrder orderFor(Lookup asked) {
        return new HolderOrder(node.members(), asked.minVersion() > 0);
    }

    /** Asks for no version below one that this node has given. */
    private @Nullable Answer aboveFloor(Lookup lookup, Function<Lookup, @Nullable Answer> ask) {
        long floor = floors.of(lookup.table()).version();
        if (floor <= lookup.minVersion()) {
            return ask.apply(lookup);
        }
        try {
            return ask.apply(new Lookup(lookup.table(), lookup.keys(), floor, lookup.waitMillis()));
        } catch (AlmanacException e) {
            // The client didn't ask for that version.
            throw e.code() != ErrorCode.VERSION_NOT_REACHED
                    ? e
                    : ErrorCode.UNAVAILABLE.because("This node has answered from version " + floor + " of "
                            + lookup.table() + ", and reaches no copy that has it. Try again, or ask another node.");
        }
    }

    /** Null if it takes a barrier, or no copy is within reach. */
    private @Nullable Answer withoutMap(Lookup lookup, Allowance allowance, Deadline deadline) {
        Elders.Located located = elders.find(lookup.table(), lookup.minVersion());
        if (located == null) {
            return null;
        }
        if (!located.whereabouts().exists()) {
            throw ErrorCode.UNAVAILABLE.because(
                    "This node has no map yet, and the others know of no " + lookup.table() + ". Ask another.");
        }
        Long barrier = elders.barrier();
        if (barrier == null) {
            throw ErrorCode.UNAVAILABLE.because(
                    "This node has started while the pointer service is down. Ask another.");
        }
        floors.noteBarrier(barrier);
        List<String> holders = new ArrayList<>(located.whereabouts().holders());
        holders.remove(node.id());
        HolderOrder order = orderFor(lookup);
        return aboveFloor(
                lookup,
                raised -> new OtherCopies(node, floors, raised, allowance, located.tenantGeneration(), order)
                        .ask(
                                order.of(holders, lookup.table(), node.id()),
                                deadline.waitEndMillis(),
                                deadline.endMillis()));
    }

    private Answer fromAnyCopy(
            Lookup lookup, HolderOrder order, Allowance allowance, Deadline deadline, boolean ownFirst) {
        List<String> holders = holdersInOrder(lookup.table(), order, deadline);
        if (!ownFirst && holders.remove(node.id())) {
            holders.addLast(node.id());
        }
        if (own != null && !holders.isEmpty() && holders.getFirst().equals(node.id())) {
            long leftMillis = Math.max(0, deadline.waitEndMillis() - node.nowMillis());
            long headStartMillis =
                    deadline.arrivalMillis() + ownHeadStartMillis(lookup.table(), holders, order) - node.nowMillis();
            long millis = holders.size() == 1 ? leftMillis : Math.clamp(headStartMillis, 0, leftMillis);
            long diskMillis = holders.size() == 1 ? MAX_WAIT_MILLIS : ColdReads.BESIDE_OTHERS_MILLIS;
            try {
                return own.lookup(lookup, millis, diskMillis, allowance);
            } catch (AlmanacException e) {
                boolean mayYetAnswer = millis < leftMillis;
                if (e.code() != ErrorCode.UNAVAILABLE && !(e.code() == ErrorCode.VERSION_NOT_REACHED && mayYetAnswer)) {
                    throw e;
                }
                if (lookup.keys().count() > Limits.LIGHT_KEYS
                        && e.problem().details().containsKey(OtherShards.OUT_OF_REACH)
                        && node.nowMillis() + OtherCopies.HEAVY_FAILURE_MILLIS > deadline.endMillis()) {
                    throw e;
                }
                holders.removeFirst();
                if (mayYetAnswer) {
                    holders.add(
                            e.code() == ErrorCode.VERSION_NOT_REACHED && order.hasToken()
                                    ? order.endOfSide(holders)
                                    : holders.size(),
                            node.id());
                }
            }
        }
        long tenantGeneration = Tenant.generation(node.catalog(), lookup.table().tenant());
        Answer answer;
        try {
            answer = new OtherCopies(node, floors, lookup, allowance, tenantGeneration, order)
                    .ask(holders, deadline.waitEndMillis(), deadline.endMillis());
        } catch (AlmanacException e) {
            if (e.code() == ErrorCode.VERSION_NOT_REACHED) {
                // No copy reaches the version of a drop, of which this node may have heard meanwhile.
                absent.require(lookup.table(), true, deadline.withBarrierFrom(node.nowMillis()));
            }
            throw e;
        }
        if (answer == null) {
            absent.require(lookup.table(), lookup.minVersion() > 0, deadline);
            throw ErrorCode.UNAVAILABLE.because("No copy of " + lookup.table() + " can answer. Try again.");
        }
        return answer;
    }

    private long ownHeadStartMillis(TableName table, List<String> holders, HolderOrder order) {
        return holders.size() > 1 && isWorthWaitingFor(requireNonNull(copies).get(table), holders.get(1), order)
                ? HolderOrder.NEAR_MILLIS
                : HolderOrder.HEAD_START_MILLIS;
    }

    /** Whether this node's copy, if it is short of a version, is to be preferred to the best of the others. */
    private boolean isWorthWaitingFor(@Nullable Copy copy, String other, HolderOrder order) {
        return copy != null
                && copy.view() != null
                && order.isFarther(other, node.id())
                && (order.isOnOtherSide(other)
                        || (node.catalog().isFollowing()
                                && !requireNonNull(copies).isStale(copy)));
    }

    /** This node first if its copy is loaded or has only just begun to load, and otherwise last. */
    private List<String> holdersInOrder(TableName table, HolderOrder order, Deadline deadline) {
        List<String> holders = new ArrayList<>(
                node.directory().find(table, deadline.endMillis()).holders());
        boolean holds = holders.remove(node.id()) || (copies != null && copies.get(table) != null);
        holders = order.of(holders, table, node.id());
        if (holds && copies != null) {
            Copy copy = copies.get(table);
            Pointer pointer = node.pointer(table).value();
            boolean loadsSoon = copies.isReady()
                    && pointer != null
                    && pointer.freshBytes() > 0
                    && (copy == null || node.nowMillis() - copy.behindSinceMillis < HolderOrder.HEAD_START_MILLIS);
            TableView view = copy == null ? null : copy.view();
            boolean first = view == null
                    ? loadsSoon
                    : view.version() >= requireNonNull(copy).relayedVersion()
                            || (!holders.isEmpty() && isWorthWaitingFor(copy, holders.getFirst(), order));
            holders.add(first ? 0 : view == null ? holders.size() : order.endOfSide(holders), node.id());
        }
        return holders;
    }
}
