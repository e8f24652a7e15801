package almanac.engine.commit;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Relief;
import almanac.engine.port.PointerStore.SwapResult;
import almanac.engine.port.Scheduler;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.storage.Damage;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Allowances;
import almanac.engine.tenant.Growth;
import almanac.format.keyed.FileRef;
import almanac.format.snapshot.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the writes to one table, a batch at a time. What happens to an edit:
 *
 * <ol>
 *   <li>{@link EarlyReads} fetches any row that it needs. It then waits until the next pack is about to
 *       leave, and forms a batch with the edits that wait with it.
 *   <li>{@link RowEdits} looks up its idempotency key, checks it, and enters it in a {@link Draft}.
 *   <li>The draft's files and snapshot join the open pack of {@link Packs}, beside those of other tables.
 *   <li>The pack is saved, then the table's pointer is swapped, and then the edit is answered.
 * </ol>
 *
 * <p>If the swap fails or gets no answer, the batch starts over. Either its next swap applies, which fences the first, or
 * it comes to read a snapshot in which it finds its own outcomes. So no outcome rests on a guess.
 *
 * <p>A batch of edits, or a merge, may <em>follow</em> one that is still in flight: it is drafted on that one's snapshot, and its swap
 * requires that one's pointer, which no other swap ever writes. So whatever fences a batch fences all that follow it. A
 * follower that meets any trouble goes back to the queue.
 *
 * <p>A costly write that runs out of time would do so on each retry. So it gets one more try, alone and in the bulk lane.
 */
final class TableWriter {
    private static final Logger LOG = LoggerFactory.getLogger(TableWriter.class);
    private static final long PATIENCE_MILLIS = 5000;
    private static final long BATCH_BYTES = 8 << 20;

    /** A table counts as busy for so long after a batch of edits. */
    private static final long BUSY_MILLIS = 20;

    private final Node node;
    private final Committer.Shared shared;
    private final Packs packs;
    private final TableName name;
    private final Deque<Waiting> queue = new ArrayDeque<>(2);
    private final Merges merges;
    private final Runnable afterTask;

    private final EarlyReads earlyReads;
    private int tasks;
    private long busyUntilMillis = Long.MIN_VALUE;
    /** The last commit in flight. */
    private @Nullable Flight newest;

    /** The same, while another may follow it. */
    private @Nullable Flight last;
    /** How many commits have failed. One that was drafted before the latest of those gets no follower. */
    private long failures;

    private @Nullable Committed state;
    /** Set while a write that a full store has refused is tried again. No other is under way then. */
    private @Nullable Relief relief;

    /** Of its last swap that changed the table's settings. The mirror shows them from there on. */
    private long settingsRevision;

    private long surveyedGeneration;
    private boolean surveyedLoss;

    /** The table as of a generation of its pointer. If it is in flight, the generation is an earlier one. */
    record Committed(Versioned<Pointer> pointer, Table table, boolean isInFlight) {
        Committed(Versioned<Pointer> pointer, Table table) {
            this(pointer, table, false);
        }
    }

    /** A placed draft. {@code generation} is its swap's revision, or 0 if that isn't known to have applied. */
    private record Flight(
            Committed next,
            List<FileRef> replaced,
            CompletableFuture<Boolean> left,
            PackedSwap swap,
            CompletableFuture<Long> generation) {}

    /** {@code node} is for the tasks of the table's partition. */
    TableWriter(Node node, Committer.Shared shared, TableName name, Runnable afterTask) {
        this.node = node;
        this.shared = shared;
        this.packs = shared.packs();
        this.name = name;
        this.merges = new Merges(node, name, shared.debt());
        this.afterTask = afterTask;
        this.earlyReads =
                new EarlyReads(node, shared.budget(), name, () -> current().table(), this::likelyTable, read -> {
                    queue.addAll(read);
                    carryOn();
                    if (isIdle()) {
                        afterTask.run();
                    }
                });
    }

    void add(Waiting waiting) {
        if (!earlyReads.offer(waiting, tasks > 0 || isBusy())) {
            queue.add(waiting);
            carryOn();
        }
    }

    /** About what it holds beyond what any writer does. */
    long baseHeapBytes() {
        return state == null ? 0 : state.table().baseHeapBytes();
    }

    boolean isIdle() {
        return tasks == 0 && earlyReads.isIdle() && merges.areIdle();
    }

    /** Whether a new writer would know all that this one does. */
    boolean isDispensable() {
        return !earlyReads.knowsSlowWrites()
                && (state == null
                        || node.catalog().revision() >= state.pointer().generation());
    }

    private void carryOn() {
        Flight ahead = last;
        if (ahead != null && mayNextFollow()) {
            last = null;
            start(() -> follow(ahead));
        } else if (tasks == 0 && !queue.isEmpty()) {
            start(this::drain);
        } else if (tasks == 0 && earlyReads.isIdle()) {
            earlyReads.forget();
        }
    }

    private void start(Runnable task) {
        tasks++;
        node.scheduler().start("commit", () -> {
            try {
                task.run();
            } finally {
                tasks--;
                carryOn();
                afterTask.run();
            }
        });
    }

    /** That on which the next draft will most likely be made. */
    private @Nullable Table likelyTable() {
        return newest != null ? newest.next().table() : state == null ? null : state.table();
    }

    private boolean isBusy() {
        return node.nowMillis() < busyUntilMillis;
    }

    private boolean isEditNext() {
        return !queue.isEmpty() && queue.element().isEdit();
    }

    private boolean mayNextFollow() {
        return !queue.isEmpty() && queue.element().mayFollow();
    }

    private void drain() {
        while (tasks == 1 && !queue.isEmpty()) {
            // A table has one draft in a pack, so an early one would leave its next edits to the pack after.
            if (isBusy() && isEditNext() && packs.areSpaced()) {
                packs.awaitLastCall(node.scheduler());
            }
            List<Waiting> batch = takeBatch();
            try {
                commitDespiteFullStore(batch);
            } catch (RuntimeException | Error e) {
                // A snapshot that is gone means only that this node's view of the table is too old.
                Throwable failure = e instanceof MissingObjectException ? tooSlow() : e;
                if (e instanceof AlmanacException known && known.code() == ErrorCode.UNAVAILABLE) {
                    moveToBulk(batch, _ -> true);
                }
                batch.forEach(waiting -> waiting.outcome().completeExceptionally(failure));
            }
        }
    }

    /** Takes the costly ones among some writes that were tried in vain, and puts them at the queue's front. */
    private void moveToBulk(List<Waiting> tried, Predicate<Waiting> which) {
        for (int index = tried.size() - 1; index >= 0; index--) {
            Waiting waiting = tried.get(index);
            if (waiting.isPrompt() && waiting.isCostly() && which.test(waiting) && !isBetterElsewhere()) {
                queue.addFirst(tried.remove(index).inBulk(node.nowMillis()));
            }
        }
    }

    private boolean isBetterElsewhere() {
        return !node.files().seemsUp() && node.members().isAnyCommitterFit();
    }

    /** While merges are behind, only what may overtake goes. */
    private List<Waiting> takeBatch() {
        while (areMergesBehind()) {
            boolean isBeyondMerging = queue.stream().anyMatch(Waiting::asksForSalvage) && isDamaged();
            // One that has waited too long is taken only to be failed.
            Optional<Waiting> next = queue.stream()
                    .filter(waiting -> waiting.mayOvertake()
                            || (isBeyondMerging && waiting.asksForSalvage())
                            || !isPatient(waiting))
                    .findFirst();
            if (next.isPresent()) {
                queue.remove(next.get());
                return new ArrayList<>(List.of(next.get()));
            }
            merges.startDue(
                    requireNonNull(state).table(),
                    CompletableFuture.completedFuture(state.pointer().generation()));
            node.scheduler().sleep(20);
        }
        return taken(Waiting.takeBatch(queue, BATCH_BYTES));
    }

    private List<Waiting> taken(List<Waiting> batch) {
        if (batch.getLast().isEdit()) {
            busyUntilMillis = node.nowMillis() + BUSY_MILLIS;
        }
        return batch;
    }

    private boolean areMergesBehind() {
        return Tasks.attempt("load", this::load)
                && merges.areBehind(requireNonNull(state).table().snapshot());
    }

    /** It looks once for each state of the table. */
    private boolean isDamaged() {
        long generation = requireNonNull(state).pointer().generation();
        if (surveyedGeneration != generation
                && Tasks.attempt("survey", () -> surveyedLoss = node.damage().survey(name) != null)) {
            surveyedGeneration = generation;
        }
        return surveyedLoss;
    }

    /** Like those that it calls, it leaves in the batch only the writes that are still to be answered. */
    private void commitDespiteFullStore(List<Waiting> batch) {
        try {
            commitDespiteDamage(batch);
        } catch (AlmanacException e) {
            if (e.code() != ErrorCode.STORAGE_FULL || batch.getFirst().relief() == null) {
                throw e;
            }
            relief = batch.getFirst().relief();
            try {
                commitDespiteDamage(batch);
            } finally {
                relief = null;
            }
        }
    }

    private void commitDespiteDamage(List<Waiting> batch) {
        Waiting first = batch.getFirst();
        Operation operation = first.write().operation();
        // This node may remember a table that the builder can't read. One that sends a small file has just read it.
        if (first.asksForSalvage()
                && operation instanceof Operation.OpenUpload open
                && open.file() == null
                && !node.damage().hasHead(name)) {
            salvage(first, node.damage().survey(name));
        }
        // Where the snapshot is left only in memory, it shows what else is lost once the first salvage has saved it
        // again.
        for (int salvages = 0; salvages < 2; salvages++) {
            try {
                commit(batch);
                return;
            } catch (RuntimeException e) {
                if (!Damage.isLoss(e) || !salvage(first, node.damage().survey(name))) {
                    throw e;
                }
            }
        }
        node.damage().explaining(name, () -> {
            commit(batch);
            return true;
        });
    }

    /** Returns whether there was a loss. Throws unless the write may go on over it. */
    private boolean salvage(Waiting waiting, Damage.@Nullable Loss loss) {
        if (loss == null) {
            return false;
        }
        Table known = loss.table() == null
                        && state != null
                        && state.pointer().generation() == loss.pointer().generation()
                ? state.table()
                : loss.table();
        Salvage.requireLeave(waiting.write().operation(), loss, known, node.catalog());
        Draft draft = shared.main()
                .scheduler()
                .call(() -> Salvage.draft(
                        loss,
                        known,
                        waiting.write().operation(),
                        node.settings().seed(),
                        node.catalog().get(Recovered.FAMILY, ""),
                        before -> draftOn(before, waiting.lane()),
                        this::operationsOn));
        if (!isPatient(waiting) || !swap(draft, List.of(), false)) {
            throw tooSlow();
        }
        return true;
    }

    private Draft draftOn(Committed before, Lane lane) {
        return new Draft(node, name, before, packs.lastRevision(), packs.outputs(), lane);
    }

    private void commit(List<Waiting> open) {
        while (dropOverdue(open)) {
            Committed before = load();
            earlyReads.takeBackOutdated(open, before.table());
            if (open.isEmpty()) {
                return;
            }
            try (Draft draft = draftOn(before, open.getFirst().lane());
                    Charge charge = chargeFor(open)) {
                if (draft.mustJump()) {
                    draft.jump();
                    swap(draft, List.of(), false);
                    continue;
                }
                List<Outcome> outcomes = prepare(draft, open, charge);
                boolean mayBeFollowed = open.getFirst().mayFollow() && outcomes.size() == open.size();
                if (!draft.hasChanges()
                        || swapWithinQuotas(before, merged(draft, open.getFirst()), open, mayBeFollowed)) {
                    answer(open, outcomes, charge);
                }
            }
            moveToBulk(open, waiting -> !isPatient(waiting));
        }
    }

    /** One try at the writes that are next, on top of a commit that may yet fail. */
    private void follow(Flight ahead) {
        long failuresBefore = failures;
        node.await(ahead.left());
        packs.awaitLastCall(node.scheduler());
        if (failures != failuresBefore || !mayNextFollow()) {
            return;
        }
        List<Waiting> open = taken(Waiting.takeFollowers(queue, BATCH_BYTES));
        try (Charge charge = chargeFor(open)) {
            Draft draft = draftOn(ahead.next(), Lane.PROMPT);
            earlyReads.takeBackOutdated(open, draft.table());
            if (dropOverdue(open) && !draft.mustJump()) {
                List<Outcome> outcomes = prepare(draft, open, charge);
                Flight flight = ahead;
                if (draft.hasChanges()) {
                    flight = launch(
                            merged(draft, open.getFirst()),
                            ahead.swap(),
                            failures == failuresBefore && outcomes.size() == open.size());
                    land(flight, open);
                }
                if (node.await(flight.generation()) != 0) {
                    answer(open, outcomes, charge);
                }
            }
        } catch (RuntimeException e) {
            // It may have asked for a file that isn't saved yet. A batch that goes alone meets and explains any real
            // fault.
            LOG.debug("Edits to {} could not follow a commit in flight", name, e);
        } finally {
            moveToBulk(open, waiting -> !isPatient(waiting));
            Waiting.putBack(open, queue);
        }
    }

    /** For what the writes read and write again. One of several that finds no room may well find it alone. */
    private Charge chargeFor(List<Waiting> batch) {
        return shared.budget()
                .openBeside(name.tenant(), batch.size() == 1 ? batch.getFirst().chargedBytes() : 0);
    }

    /** A sender's next write may come at once, on another thread, and must not find this one's charge in its way. */
    private static void answer(List<Waiting> open, List<Outcome> outcomes, Charge charge) {
        charge.close();
        for (int index = 0; index < outcomes.size(); index++) {
            open.get(index).outcome().complete(outcomes.get(index));
        }
        open.subList(0, outcomes.size()).clear();
    }

    /** The outcomes of the first writes, and usually of all. */
    private List<Outcome> prepare(Draft draft, List<Waiting> batch, Charge charge) {
        if (batch.getFirst().isSettlement()) {
            List<Operation.Settle> settlements = batch.stream()
                    .takeWhile(Waiting::isSettlement)
                    .map(waiting -> (Operation.Settle) waiting.write().operation())
                    .toList();
            List<Outcome> outcomes = new ArrayList<>(new Settlements(node, draft).apply(settlements));
            if (outcomes.size() == settlements.size() && outcomes.size() < batch.size()) {
                outcomes.addAll(prepare(draft, batch.subList(outcomes.size(), batch.size()), charge));
            }
            return outcomes;
        }
        if (!batch.getFirst().isEdit()) {
            return List.of(apply(batch.getFirst().write().operation(), draft));
        }
        // Settings change only with the table's pointer, so edits that meet older ones fail their swap.
        node.catalog().awaitRevision(settingsRevision);
        return new RowEdits(node, shared.main(), draft, earlyReads, charge, batch).apply();
    }

    /** Uploads and upkeep use much of the node, and may compute for long. A busy table's merges do neither, and edits follow them. */
    private Outcome apply(Operation operation, Draft draft) {
        Scheduler scheduler = (operation instanceof Operation.Compact ? node : shared.main()).scheduler();
        return scheduler.call(() -> operationsOn(draft).apply(operation));
    }

    private TableOperations operationsOn(Draft draft) {
        return new TableOperations(shared.main(), shared.history(), draft, merges);
    }

    /** A lost run stops edits, which no copy could show, but not the writes that lead to the table's replacement. */
    private Draft merged(Draft draft, Waiting first) {
        try {
            if (relief == null) {
                draft.mergeSmallRuns(merges);
            }
        } catch (RuntimeException e) {
            if (first.isEdit() || !Damage.isLoss(e)) {
                throw e;
            }
        }
        return draft;
    }

    private boolean swapWithinQuotas(Committed before, Draft draft, List<Waiting> writes, boolean mayBeFollowed) {
        Map<Growth, Long> growth = Growth.of(draft.generation() != 0, before.table(), draft.table());
        try (Allowances.Spending _ = shared.allowances().spend(name, draft.generation(), growth, draft.transaction())) {
            return swap(draft, writes, mayBeFollowed);
        }
    }

    /** Returns whether the draft is known to be committed. */
    private boolean swap(Draft draft, List<Waiting> writes, boolean mayBeFollowed) {
        switch (land(launch(draft, null, mayBeFollowed), writes)) {
            case SwapResult.Applied(long revision) -> {
                settingsRevision = draft.transaction().changes(Placement.FAMILY) ? revision : settingsRevision;
                return true;
            }
            case SwapResult.Conflict(long revision) -> node.catalog().awaitRevision(revision);
            case SwapResult.Unknown _ -> node.scheduler().sleep(20);
        }
        return false;
    }

    private Flight launch(Draft draft, @Nullable PackedSwap ahead, boolean mayBeFollowed) {
        Share share = draft.toShare();
        Function<Packs.Pack, Share.Placed> placing = pack -> share.placeIn(pack, ahead, /* isOfEdits= */ mayBeFollowed);
        Share.Placed placed =
                relief == null && draft.lane() == Lane.PROMPT ? packs.fill(placing) : packs.fillAlone(relief, placing);
        share.keepIn(node.files());
        Flight flight = new Flight(
                new Committed(pointer(draft.generation(), placed.pointer()), placed.table(), true),
                share.replaced(),
                placed.pack().left(),
                placed.swap(),
                new CompletableFuture<>());
        merges.startDue(placed.table(), flight.generation());
        newest = flight;
        last = mayBeFollowed && !merges.areBehind(placed.table().snapshot()) ? flight : null;
        carryOn();
        return flight;
    }

    private SwapResult land(Flight flight, List<Waiting> writes) {
        long generation = 0;
        try {
            SwapResult result = node.await(flight.swap().result);
            if (result instanceof SwapResult.Applied(long revision)) {
                generation = revision;
                flight.replaced().forEach(node.files()::forget);
                if (state == null || state.pointer().generation() < revision) {
                    state = new Committed(
                            pointer(revision, flight.next().pointer().get()),
                            flight.next().table());
                }
            } else if (result instanceof SwapResult.Unknown) {
                writes.forEach(waiting -> waiting.mayBeSaved().set(true));
            }
            return result;
        } finally {
            failures += generation == 0 ? 1 : 0;
            newest = flight.equals(newest) ? null : newest;
            last = generation == 0 || flight.equals(last) ? null : last;
            flight.generation().complete(generation);
        }
    }

    private Versioned<Pointer> pointer(long generation, Pointer value) {
        return new Versioned<>(Pointer.FAMILY, name.toString(), generation, value);
    }

    /** The newest state that this node knows of. If it is old, the swap says so. */
    private Committed load() {
        state = current();
        return state;
    }

    private Committed current() {
        // In this order, since the mirror may be moving on meanwhile.
        long mirrored = node.catalog().revision();
        Versioned<Pointer> pointer = node.pointer(name);
        // The cleaner deletes the pointer of a name that never became a table, so a newer generation may be 0.
        if (state == null
                || (mirrored >= state.pointer().generation()
                        && pointer.generation() != state.pointer().generation())) {
            // The table's settings may have come with it.
            node.catalog().awaitRevision(pointer.generation());
            return new Committed(pointer, node.snapshots().at(pointer.value()));
        }
        return state;
    }

    /**
     * Fails the writes that have waited too long, or were so long on their way that an outcome of theirs could have
     * expired. Returns whether any are left.
     */
    private boolean dropOverdue(List<Waiting> batch) {
        long expiredBefore = Horizon.of(node.catalog()).outcomes().expiredBefore();
        batch.removeIf(waiting -> (!isPatient(waiting) || waiting.write().revision() < expiredBefore)
                && waiting.outcome().completeExceptionally(tooSlow()));
        return !batch.isEmpty();
    }

    private boolean isPatient(Waiting waiting) {
        return node.nowMillis() - waiting.sinceMillis()
                < Math.min(PATIENCE_MILLIS, waiting.write().timeoutMillis());
    }

    private AlmanacException tooSlow() {
        return ErrorCode.UNAVAILABLE.because(
                "The write to " + name + " wasn't confirmed in time. Retry it with the same Idempotency-Key.");
    }
}
