package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.Damage;
import almanac.engine.task.Permits;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a copy's {@link PropagationWorkflow} again and again, until the copy is where it should be. Tasks only. */
final class Loads {
    static final long RETRY_MILLIS = 200;

    private static final int MIN_AT_ONCE = 16;
    private static final int MAX_AT_ONCE = 256;

    /** About what the load of a small table with the longest header takes of the heap. */
    private static final int LOAD_BYTES = 2 << 20;

    /** The same for one that is read ahead. */
    private static final int READ_AHEAD_BYTES = 4 << 10;

    private static final int MOST_READ_AHEAD = 3000;

    private static final String TROUBLE = "load a copy";

    private final Scheduler scheduler;
    private final CopyFiles files;
    private final Freshness freshness;
    private final AwaitedVersions awaited;
    private final HotFiles hot;
    private final Damage damage;
    private final Consumer<Copy> loadShards;
    private final Permits firstLoads;
    private final long queuedBytes;

    /** How many copies may {@link PropagationWorkflow#readAhead} at once. */
    final int mostReadAhead;

    Loads(
            CopyFiles files,
            Freshness freshness,
            AwaitedVersions awaited,
            HotFiles hot,
            Damage damage,
            long cacheBytes,
            Consumer<Copy> loadShards) {
        this.loadShards = loadShards;
        this.scheduler = files.scheduler();
        this.files = files;
        this.freshness = freshness;
        this.awaited = awaited;
        this.hot = hot;
        this.damage = damage;
        this.queuedBytes = cacheBytes / 16;
        this.mostReadAhead = Math.clamp(cacheBytes / READ_AHEAD_BYTES, MIN_AT_ONCE, MOST_READ_AHEAD);
        this.firstLoads = new Permits(scheduler, Math.clamp(cacheBytes / LOAD_BYTES, MIN_AT_ONCE, MAX_AT_ONCE));
    }

    /** Returns once the copy is at the pointer that it wants, or wants none and holds nothing. A workflow that was {@code begun} comes first. */
    void catchUp(Copy copy, @Nullable PropagationWorkflow begun, CommitQueues queues) {
        if (begun != null && !attempt(copy, begun)) {
            scheduler.sleep(RETRY_MILLIS);
        }
        for (Versioned<Pointer> target = copy.wanted; target != null; target = copy.wanted) {
            if (copy.state() instanceof CopyState.Withdrawn) {
                files.unload(copy);
            }
            if (target.generation() == copy.generation() && !copy.hasNewShare) {
                copy.setCurrentAsOf(Copy.CURRENT);
                copy.step = null;
                return;
            }
            boolean done = copy.view() == null
                    ? firstLoads.with(copy.name.tenant(), () -> attempt(copy, null))
                    : attempt(copy, begin(copy, queues.take(copy)));
            if (!done) {
                scheduler.sleep(RETRY_MILLIS);
            }
        }
        scheduler.troubles().ended(TROUBLE, copy.name);
        files.unload(copy);
    }

    PackReads packReads(Consumer<PropagationWorkflow> run) {
        return new PackReads(scheduler, files.store(), run);
    }

    CommitQueues queues(PackReads reads) {
        return new CommitQueues(scheduler, reads, queuedBytes);
    }

    PropagationWorkflow begin(Copy copy) {
        return new PropagationWorkflow(files, hot, copy, requireNonNull(copy.wanted), freshness.mirrorAsOfMillis());
    }

    /** The copy may have been withdrawn, or been given other shards, while those commits were awaited. */
    private @Nullable PropagationWorkflow begin(Copy copy, CommitQueues.@Nullable Arrived arrived) {
        if (arrived == null || copy.view() == null || copy.hasNewShare) {
            return null;
        }
        PropagationWorkflow workflow =
                new PropagationWorkflow(files, hot, copy, arrived.target(), arrived.asOfMillis());
        workflow.prepare(arrived.commits());
        return workflow;
    }

    private boolean attempt(Copy copy, @Nullable PropagationWorkflow begun) {
        return copy.wanted == null
                || scheduler.troubles().attempt(TROUBLE, copy.name, () -> {
                    try {
                        if (begun == null && !copy.floors.isInMirror(copy.name)) {
                            throw ErrorCode.UNAVAILABLE.because(
                                    "The borrowed map lacks a version that this node has forwarded.");
                        }
                        PropagationWorkflow workflow = begun != null ? begun : begin(copy);
                        workflow.run();
                        if (workflow.hasPutOffShards()) {
                            loadShards.accept(copy);
                        }
                        awaited.published(copy);
                    } catch (RuntimeException e) {
                        noteFailure(copy, e);
                        throw e;
                    }
                });
    }

    private void noteFailure(Copy copy, RuntimeException failure) {
        Setback setback = Setback.after(copy.setback, failure, scheduler.monotonicMillis());
        copy.setback = setback;
        copy.isHeldUp = true;
        // A failed load doesn't tell: the mirror may be behind the cleaner, or this node's own disk at fault.
        if (Damage.isLoss(failure) && copy.view() == null && !copy.isDamaged(0)) {
            Damage.Loss loss = damage.survey(copy.name);
            copy.setback = setback.damagedAt(loss == null ? 0 : loss.pointer().generation());
        }
    }
}
