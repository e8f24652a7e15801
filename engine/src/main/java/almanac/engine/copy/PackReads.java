package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Pointer;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Scheduler;
import almanac.engine.storage.StoredFiles;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the commits that one answer of the feed brings. Those of one pack lie side by side, so they share a read. The thread that ends
 * the read also makes their views, and one task then publishes them all. A commit of edits costs the engine's thread no more than that.
 * Tasks only.
 */
final class PackReads {
    /** Reading so much for nothing costs about as much as a further read. */
    private static final int MOST_GAP_BYTES = 4 << 10;

    private static final int MOST_BYTES = 128 << 10;

    /** It is read for a workflow that has begun, or else for whoever waits for {@code result}. */
    private record Wanted(
            Pointer pointer,
            @Nullable PropagationWorkflow workflow,
            @Nullable CompletableFuture<Optional<CommitBytes>> result) {
        Address.Packed snapshot() {
            return (Address.Packed) pointer.snapshot().address();
        }

        int start() {
            return snapshot().offset() - pointer.freshBytes();
        }

        int end() {
            return snapshot().offset() + pointer.snapshot().length();
        }
    }

    private static final Comparator<Wanted> BY_PLACE = Comparator.<Wanted>comparingLong(
                    wanted -> wanted.snapshot().claim())
            .thenComparingInt(wanted -> wanted.snapshot().pack())
            .thenComparingInt(Wanted::start);

    private final Scheduler scheduler;
    private final StoredFiles store;
    private final Consumer<PropagationWorkflow> run;
    private List<Wanted> gathered = new ArrayList<>();

    /** {@code run} gets each workflow, and may wait. One whose read has failed then reads alone, and reports any failure. */
    PackReads(Scheduler scheduler, StoredFiles store, Consumer<PropagationWorkflow> run) {
        this.scheduler = scheduler;
        this.store = store;
        this.run = run;
    }

    /** Its target's snapshot must be in a pack. */
    void add(PropagationWorkflow workflow) {
        gather(new Wanted(workflow.target, workflow, null));
    }

    /** The same for a commit that no workflow has begun. Empty if the read fails. */
    CompletableFuture<Optional<CommitBytes>> read(Pointer pointer) {
        CompletableFuture<Optional<CommitBytes>> result = new CompletableFuture<>();
        gather(new Wanted(pointer, null, result));
        return result;
    }

    private void gather(Wanted wanted) {
        gathered.add(wanted);
        if (gathered.size() == 1) {
            scheduler.start("read commits", this::readGathered);
        }
    }

    private void readGathered() {
        List<Wanted> all = gathered;
        gathered = new ArrayList<>();
        all.sort(BY_PLACE);
        for (int from = 0, to = 1; from < all.size(); from = to++) {
            while (to < all.size() && joins(all.get(from), all.get(to - 1), all.get(to))) {
                to++;
            }
            read(all.subList(from, to));
        }
    }

    private static boolean joins(Wanted first, Wanted last, Wanted next) {
        return next.snapshot().claim() == first.snapshot().claim()
                && next.snapshot().pack() == first.snapshot().pack()
                && next.start() >= last.end()
                && next.start() - last.end() <= MOST_GAP_BYTES
                && next.end() - first.start() <= MOST_BYTES;
    }

    private void read(List<Wanted> neighbours) {
        Wanted first = neighbours.getFirst();
        Pointer leading = first.pointer();
        CompletableFuture.completedFuture(neighbours.getLast().end() - first.start())
                .thenCompose(length ->
                        store.range(leading.snapshot(), -leading.freshBytes(), length, ObjectStore.Lane.PROMPT))
                .whenComplete((bytes, _) -> {
                    ArrayDeque<PropagationWorkflow> ready = new ArrayDeque<>(neighbours.size());
                    for (Wanted wanted : neighbours) {
                        CommitBytes commit = bytes == null
                                ? null
                                : new CommitBytes(wanted.pointer(), bytes, wanted.start() - first.start());
                        if (wanted.workflow() == null) {
                            requireNonNull(wanted.result()).complete(Optional.ofNullable(commit));
                        } else {
                            wanted.workflow().prepare(commit == null ? List.of() : List.of(commit));
                            ready.add(wanted.workflow());
                        }
                    }
                    if (!ready.isEmpty()) {
                        Tasks.startEach(scheduler, "propagate", ready, run);
                    }
                });
    }
}
