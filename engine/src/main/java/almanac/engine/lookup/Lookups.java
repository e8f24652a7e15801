package almanac.engine.lookup;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.catalog.Pointer;
import almanac.engine.copy.AwaitedVersions;
import almanac.engine.copy.Copies;
import almanac.engine.copy.Copy;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.tenant.Rates;
import almanac.format.cells.Keys;
import almanac.format.view.TableView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers lookups from this node's copy, or from another node's if it has none. */
public final class Lookups {
    public static final long MAX_WAIT_MILLIS = 2000;
    /** More keys than this make a lookup heavy whatever their rows, since each may have to be read from the disk. */
    public static final int LIGHT_KEYS = 1024;

    /** About what a task holds while it waits. */
    private static final int TASK_BYTES = 4 << 10;

    /** A copy short of {@code minVersion} waits up to {@code waitMillis}. */
    public record Lookup(TableName table, Keys keys, long minVersion, long waitMillis) {}

    private final Node node;
    private final @Nullable Copies copies;
    private final Rates rates;
    private final Losses losses;
    private final AbsentTables absent;
    private final @Nullable OwnCopies own;

    /** {@code copies} is null on a node that doesn't serve. */
    public Lookups(Node node, @Nullable Copies copies, Rates rates, Budget budget) {
        this.node = node;
        this.copies = copies;
        this.rates = rates;
        this.losses = new Losses(node.catalog());
        this.absent = new AbsentTables(
                node.scheduler(),
                node.catalog(),
                node.directory(),
                node.settings().cacheBytes() / 64);
        this.own = copies == null ? null : new OwnCopies(node, copies, budget);
    }

    public void start() {
        absent.start();
        if (own != null) {
            own.start();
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
        if (view == null || view.version() < minVersion || view.version() < copy.relayedVersion) {
            return null;
        }
        losses.refuse(table, minVersion);
        int left = copy.prepaidKeys - keys.count();
        copy.prepaidKeys = left >= 0 ? left : rates.prepayKeys(table.tenant(), -left);
        Answer answer = requireNonNull(own).light(copy, view, stale, keys, Limits.LIGHT_BYTES);
        if (answer == null) {
            // The slow path counts these keys against the rate again.
            copy.prepaidKeys += keys.count();
        }
        return answer;
    }

    /** After {@link #tryHere} has failed: the error for a missing table, if the node can say so at once. Any thread. */
    public @Nullable Problem tryAbsent(TableName table, int keys, long minVersion) {
        Problem problem = minVersion == 0 ? absent.known(table) : null;
        if (problem != null) {
            rates.chargeKeys(table.tenant(), keys);
        }
        return problem;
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
                && view.version() >= minVersion
                && !requireNonNull(own).isCold(requireNonNull(copy));
    }

    /** Pays for a lookup's task, before that is started. Any thread. */
    public static void chargeTask(Charge charge, Keys keys) {
        charge.add(TASK_BYTES + keys.bytes().length + (long) Integer.BYTES * keys.count());
    }

    /** Runs {@link #lookup} as a task, which starts a little later if this node's copy should have the version by then. Any thread. */
    public CompletableFuture<Answer> submit(Lookup lookup, Supplier<Allowance> allowance) {
        long arrivalMillis = node.nowMillis();
        Supplier<Answer> task = () -> lookup(lookup, allowance.get(), arrivalMillis);
        CompletableFuture<Boolean> early = copies == null || lookup.waitMillis() < AwaitedVersions.MILLIS
                ? null
                : copies.whileShortOf(lookup.table(), lookup.minVersion());
        return early == null
                ? node.scheduler().spawn(task)
                : early.thenCompose(_ -> node.scheduler().spawn(task));
    }

    /** Waits and forwards as needed. Its rate is counted here, on the node that the client asked. Tasks only. */
    public Answer lookup(Lookup lookup, Allowance allowance) {
        return lookup(lookup, allowance, node.nowMillis());
    }

    private Answer lookup(Lookup lookup, Allowance allowance, long arrivalMillis) {
        Deadline deadline = Deadline.of(arrivalMillis, lookup.waitMillis());
        countKeys(lookup);
        if (!node.catalog().hasSynced()) {
            absent.passBarrier(deadline);
        }
        losses.refuse(lookup.table(), lookup.minVersion());
        absent.require(lookup.table(), lookup.minVersion() > 0, deadline);
        long floor = copies == null ? 0 : copies.floor(lookup.table());
        if (floor > lookup.minVersion()) {
            try {
                Lookup atFloor = new Lookup(lookup.table(), lookup.keys(), floor, 0);
                return fromAnyCopy(atFloor, allowance, deadline.halfWithoutWait(node.nowMillis()));
            } catch (AlmanacException e) {
                // With the copy that gave that version out of reach, an older answer is better than none.
                if (e.code() != ErrorCode.VERSION_NOT_REACHED && e.code() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
            }
        }
        return fromAnyCopy(lookup, allowance, deadline);
    }

    private void countKeys(Lookup lookup) {
        Copy copy = copies == null ? null : copies.get(lookup.table());
        if (copy != null && copy.prepaidKeys >= lookup.keys().count()) {
            copy.prepaidKeys -= lookup.keys().count();
        } else {
            rates.chargeKeys(lookup.table().tenant(), lookup.keys().count());
        }
    }

    private Answer fromAnyCopy(Lookup lookup, Allowance allowance, Deadline deadline) {
        List<String> holders = holdersInOrder(lookup.table(), deadline);
        if (own != null && !holders.isEmpty() && holders.getFirst().equals(node.id())) {
            long leftMillis = Math.max(0, deadline.waitEndMillis() - node.nowMillis());
            long headStartMillis = deadline.arrivalMillis() + OtherCopies.HEAD_START_MILLIS - node.nowMillis();
            long millis = holders.size() == 1 ? leftMillis : Math.clamp(headStartMillis, 0, leftMillis);
            try {
                return own.lookup(lookup, millis, allowance);
            } catch (AlmanacException e) {
                boolean mayYetAnswer = millis < leftMillis;
                if (e.code() != ErrorCode.UNAVAILABLE && !(e.code() == ErrorCode.VERSION_NOT_REACHED && mayYetAnswer)) {
                    throw e;
                }
                holders.removeFirst();
                if (mayYetAnswer) {
                    holders.addLast(node.id());
                }
            }
        }
        Answer answer =
                new OtherCopies(node, lookup, allowance).ask(holders, deadline.waitEndMillis(), deadline.endMillis());
        if (answer == null) {
            absent.require(lookup.table(), lookup.minVersion() > 0, deadline);
            throw ErrorCode.UNAVAILABLE.because("No copy of " + lookup.table() + " can answer. Try again.");
        }
        if (copies != null) {
            copies.noteAnswered(lookup.table(), answer.version());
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
        boolean holds = holders.remove(node.id());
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
