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
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.storage.OpenRowSets;
import almanac.engine.tenant.Rates;
import almanac.engine.tenant.Tenant;
import almanac.format.cells.Keys;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers lookups from this node's copy, or from another node's if it has none. */
public final class Lookups {
    public static final long MAX_WAIT_MILLIS = 2000;
    /** A shard that is out of reach holds up the lookups that were gathered with its keys for no longer than this. */
    private static final long TOGETHER_MILLIS = 250;

    /** About what a task holds while it waits. */
    private static final int TASK_BYTES = 4 << 10;

    /** A copy short of {@code minVersion} waits up to {@code waitMillis}. */
    public record Lookup(TableName table, Keys keys, long minVersion, long waitMillis) {}

    private final Node node;
    private final @Nullable Copies copies;
    private final Floors floors;
    private final Rates rates;
    private final Budget budget;
    private final Losses losses;
    private final Elders elders;
    private final AbsentTables absent;
    private final @Nullable OwnCopies own;
    private final @Nullable OwnShards ownShards;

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
        this.budget = budget;
        this.losses = new Losses(node.catalog());
        this.absent = new AbsentTables(
                node.scheduler(),
                node.catalog(),
                node.directory(),
                floors,
                node.settings().cacheBytes() / 64);
        this.own = copies == null ? null : new OwnCopies(node, copies, budget);
        this.ownShards = copies == null || own == null ? null : new OwnShards(node, copies, own, sets, budget);
    }

    public void start() {
        absent.start();
        if (own != null) {
            own.start();
            requireNonNull(ownShards).start();
        }
    }

    public Losses losses() {
        return losses;
    }

    /**
     * The fast path: any thread, no lock. It answers only a light lookup, which the caller charges if it keeps the answer.
     * Null means that {@link #lookup} must do it.
     */
    public @Nullable Answer tryHere(TableName table, Keys keys, long minVersion) {
        Copy copy = copies == null ? null : copies.get(table);
        if (copy == null) {
            return null;
        }
        boolean stale = requireNonNull(copies).isStale(copy);
        TableView view = copy.view();
        if (view == null || !view.isWhole() || !admits(copy, view, keys, minVersion)) {
            return null;
        }
        Answer answer = requireNonNull(own).light(copy, view, stale, keys, Limits.LIGHT_BYTES);
        if (answer == null) {
            // The slow path counts these keys against the rate again.
            copy.prepaidKeys += keys.count();
        }
        return answer;
    }

    /** Whether the view is late enough to answer. If so, the keys count against the tenant's rate. */
    private boolean admits(Copy copy, TableView view, Keys keys, long minVersion) {
        if (view.version() < minVersion || view.version() < copy.relayedVersion) {
            return false;
        }
        losses.refuse(copy.name, minVersion);
        int left = copy.prepaidKeys - keys.count();
        copy.prepaidKeys = left >= 0 ? left : rates.prepayKeys(copy.name.tenant(), -left);
        return true;
    }

    /** After {@link #tryHere} has failed: the error for a missing table, if the node can say so at once. Any thread. */
    public @Nullable Problem tryAbsent(TableName table, int keys, long minVersion) {
        Problem problem = minVersion == 0 && shardedViewOf(table) == null ? absent.known(table) : null;
        if (problem != null) {
            rates.chargeKeys(table.tenant(), keys);
        }
        return problem;
    }

    /**
     * After {@link #tryHere} has failed: one quick try at other nodes' shards, for the keys of many lookups together. The answer
     * is empty if each must be submitted by itself after all. Null if this node has no copy that lacks only shards. Any thread.
     */
    public @Nullable CompletableFuture<Optional<Answer>> tryShards(TableName table, Keys keys, long minVersion) {
        Copy copy = copies == null ? null : copies.get(table);
        boolean stale = copy != null && requireNonNull(copies).isStale(copy);
        TableView view = copy == null ? null : copy.view();
        if (copy == null || view == null || view.isWhole() || !admits(copy, view, keys, minVersion)) {
            return null;
        }
        Charge charge = budget.open(table.tenant());
        CompletableFuture<Optional<Answer>> gathered = requireNonNull(own).gathered(copy, view, stale, keys, charge);
        if (gathered == null) {
            charge.close();
            copy.prepaidKeys += keys.count();
            return null;
        }
        CompletableFuture<Optional<Answer>> first = new CompletableFuture<>();
        CompletableFuture<Void> timer = node.scheduler().timer(TOGETHER_MILLIS);
        gathered.whenComplete((answer, failure) -> {
            charge.close();
            first.complete(failure == null ? answer : Optional.empty());
            timer.complete(null);
        });
        timer.thenRun(() -> first.complete(Optional.empty()));
        return first.thenApply(answer -> {
            copy.prepaidKeys += answer.isEmpty() ? keys.count() : 0;
            return answer;
        });
    }

    /** Null unless this node's copy is loaded, and lacks shards. */
    private @Nullable TableView shardedViewOf(TableName table) {
        Copy copy = copies == null ? null : copies.get(table);
        TableView view = copy == null ? null : copy.view();
        return view == null || view.isWhole() ? null : view;
    }

    /** For keys that {@link #tryHere} answered in vain, and that will be looked up again. Any thread. */
    public void giveBack(TableName table, int keys) {
        Copy copy = copies == null ? null : copies.get(table);
        if (copy != null) {
            copy.prepaidKeys += keys;
        }
    }

    /** Whether this node's copy has that version in memory, so that a lookup which missed the fast path is a heavy one. Any thread. */
    public boolean isHere(TableName table, long minVersion) {
        Copy copy = copies == null ? null : copies.get(table);
        TableView view = copy == null ? null : copy.view();
        return view != null
                && view.isWhole()
                && view.version() >= minVersion
                && !requireNonNull(own).isCold(requireNonNull(copy));
    }

    /** Pays for a lookup's task, before that is started. Any thread. */
    public static void chargeTask(Charge charge, Keys keys) {
        charge.add(TASK_BYTES + keys.bytes().length + (long) Integer.BYTES * keys.count());
    }

    /**
     * Runs {@link #lookup} as a task, which starts a little later if this node's copy should have the version by then. A light
     * lookup that lacks only other nodes' shards needs no task. Any thread.
     */
    public CompletableFuture<Answer> submit(Lookup lookup, Supplier<Allowance> allowance) {
        long arrivalMillis = node.nowMillis();
        CompletableFuture<Boolean> early = copies == null || lookup.waitMillis() < AwaitedVersions.MILLIS
                ? null
                : copies.whileShortOf(lookup.table(), lookup.minVersion());
        return early == null
                ? begin(lookup, allowance, arrivalMillis)
                : early.thenCompose(_ -> afterWait(lookup, allowance, arrivalMillis));
    }

    /** The version has nearly always come by now, and then the fast path will do. */
    private CompletableFuture<Answer> afterWait(Lookup lookup, Supplier<Allowance> allowance, long arrivalMillis) {
        Answer answer = tryHere(lookup.table(), lookup.keys(), lookup.minVersion());
        if (answer == null) {
            return begin(lookup, allowance, arrivalMillis);
        }
        Allowance room = allowance.get();
        return CompletableFuture.completedFuture(room.keep(lookup.table(), answer, room.charge::add));
    }

    private CompletableFuture<Answer> begin(Lookup lookup, Supplier<Allowance> allowance, long arrivalMillis) {
        Copy copy = copies == null ? null : copies.get(lookup.table());
        boolean stale = copy != null && requireNonNull(copies).isStale(copy);
        TableView view = copy == null ? null : copy.view();
        try {
            if (copy != null
                    && view != null
                    && !view.isWhole()
                    && admits(copy, view, lookup.keys(), lookup.minVersion())) {
                return gather(lookup, allowance.get(), arrivalMillis, copy, view, stale);
            }
        } catch (AlmanacException refused) {
            return CompletableFuture.failedFuture(refused);
        }
        return node.scheduler().spawn(() -> lookup(lookup, allowance.get(), arrivalMillis, true));
    }

    private CompletableFuture<Answer> gather(
            Lookup lookup, Allowance allowance, long arrivalMillis, Copy copy, TableView view, boolean stale) {
        Function<Boolean, CompletableFuture<Answer>> inTask = ownFirst -> {
            // The task counts these keys against the rate again.
            copy.prepaidKeys += lookup.keys().count();
            return node.scheduler().spawn(() -> lookup(lookup, allowance, arrivalMillis, ownFirst));
        };
        CompletableFuture<Optional<Answer>> gathered =
                requireNonNull(own).gathered(copy, view, stale, lookup.keys(), allowance.charge);
        if (gathered == null) {
            return inTask.apply(true);
        }
        return gathered.handle((answer, failure) -> failure == null && answer.isPresent()
                        ? CompletableFuture.completedFuture(
                                allowance.keep(lookup.table(), answer.get(), allowance.charge::add))
                        : inTask.apply(failure == null))
                .thenCompose(answer -> answer);
    }

    /** Waits and forwards as needed. Its rate is counted here, on the node that the client asked. Tasks only. */
    public Answer lookup(Lookup lookup, Allowance allowance) {
        return lookup(lookup, allowance, node.nowMillis(), true);
    }

    /** @param ownFirst false if this node's copy has just failed to reach a shard, which another may reach or no longer need */
    private Answer lookup(Lookup lookup, Allowance allowance, long arrivalMillis, boolean ownFirst) {
        Deadline deadline = Deadline.of(arrivalMillis, lookup.waitMillis());
        countKeys(lookup);
        if (!node.catalog().servesLookups()) {
            Answer forwarded = withoutMap(lookup, allowance, deadline);
            if (forwarded != null) {
                return forwarded;
            }
            absent.passBarrier(deadline);
        }
        losses.refuse(lookup.table(), lookup.minVersion());
        absent.require(lookup.table(), lookup.minVersion() > 0, deadline);
        if (own != null) {
            own.wake(lookup.table());
        }
        return requireNonNull(aboveFloor(lookup, raised -> fromAnyCopy(raised, allowance, deadline, ownFirst)));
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
        Collections.rotate(holders, node.id().hashCode());
        return aboveFloor(
                lookup,
                raised -> new OtherCopies(node, floors, raised, allowance, located.tenantGeneration())
                        .ask(holders, deadline.waitEndMillis(), deadline.endMillis()));
    }

    private void countKeys(Lookup lookup) {
        Copy copy = copies == null ? null : copies.get(lookup.table());
        if (copy != null && copy.prepaidKeys >= lookup.keys().count()) {
            copy.prepaidKeys -= lookup.keys().count();
        } else {
            rates.chargeKeys(lookup.table().tenant(), lookup.keys().count());
        }
    }

    private Answer fromAnyCopy(Lookup lookup, Allowance allowance, Deadline deadline, boolean ownFirst) {
        List<String> holders = holdersInOrder(lookup.table(), deadline);
        if (!ownFirst && holders.remove(node.id())) {
            holders.addLast(node.id());
        }
        if (own != null && !holders.isEmpty() && holders.getFirst().equals(node.id())) {
            long leftMillis = Math.max(0, deadline.waitEndMillis() - node.nowMillis());
            long headStartMillis = deadline.arrivalMillis() + OtherCopies.HEAD_START_MILLIS - node.nowMillis();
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
                    holders.addLast(node.id());
                }
            }
        }
        long tenantGeneration = Tenant.generation(node.catalog(), lookup.table().tenant());
        Answer answer = new OtherCopies(node, floors, lookup, allowance, tenantGeneration)
                .ask(holders, deadline.waitEndMillis(), deadline.endMillis());
        if (answer == null) {
            absent.require(lookup.table(), lookup.minVersion() > 0, deadline);
            throw ErrorCode.UNAVAILABLE.because("No copy of " + lookup.table() + " can answer. Try again.");
        }
        return answer;
    }

    /**
     * This node first if its copy is loaded or has only just begun to load, and otherwise last. Each node has its favourite among the
     * others that are fit.
     */
    private List<String> holdersInOrder(TableName table, Deadline deadline) {
        List<String> holders = new ArrayList<>(
                node.directory().find(table, deadline.endMillis()).holders());
        boolean holds = holders.remove(node.id()) || (copies != null && copies.get(table) != null);
        Collections.rotate(holders, node.id().hashCode());
        holders.sort(node.members().fitFirst(table.hashCode()));
        holders = node.members().liveFirst(holders);
        if (holds && copies != null) {
            Copy copy = copies.get(table);
            Pointer pointer = node.pointer(table).value();
            boolean loadsSoon = copies.isReady()
                    && pointer != null
                    && pointer.freshBytes() > 0
                    && (copy == null || node.nowMillis() - copy.behindSinceMillis < OtherCopies.HEAD_START_MILLIS);
            TableView view = copy == null ? null : copy.view();
            boolean first = view == null ? loadsSoon : view.version() >= requireNonNull(copy).relayedVersion;
            holders.add(first ? 0 : holders.size(), node.id());
        }
        return holders;
    }
}
