package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.Scheduler;
import almanac.engine.port.Shelf;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes copies that are awake to the {@link Shelf}, where each stays until it changes. Tasks only. */
record Shelving(Scheduler scheduler, MappedFiles disk, Standstills standstills) {
    private static final int BATCH_COPIES = 500;
    private static final int BATCH_BYTES = 2 << 20;

    /**
     * Where the shelf has all that a copy holds.
     *
     * @param labelGeneration of the pointer that the copy was to be at, which a later process must find in its mirror
     * @param standstill if the copy is short of that pointer, voids its note in the {@link Standstills}
     */
    record Place(
            Shelf shelf,
            long slot,
            long labelGeneration,
            @Nullable Runnable standstill) {
        void clear() {
            if (standstill != null) {
                standstill.run();
            }
            shelf.erase(slot);
        }
    }

    private record Leaving(Copy copy, Versioned<Pointer> pointer, CopyState.Loaded loaded) {}

    /** Takes the next few copies that pass a test, and returns them. Those that have not changed meanwhile are then on the shelf. */
    List<Copy> putSome(Iterator<Copy> copies, Predicate<Copy> test) {
        List<Copy> taken = new ArrayList<>();
        List<Leaving> batch = new ArrayList<>();
        for (long bytes = 0; copies.hasNext() && taken.size() < BATCH_COPIES && bytes < BATCH_BYTES; ) {
            Copy copy = copies.next();
            CopyState.Loaded loaded = copy.loaded();
            if (loaded != null && copy.wanted != null && test.test(copy)) {
                taken.add(copy);
                if (!copy.isShelved()) {
                    batch.add(new Leaving(copy, requireNonNull(copy.wanted), loaded));
                    bytes += Bundles.bytesOf(loaded);
                }
            }
        }
        if (!batch.isEmpty()) {
            put(batch);
        }
        return taken;
    }

    @SuppressWarnings("ReferenceEquality")
    private void put(List<Leaving> batch) {
        List<byte[]> bundles = scheduler.await(disk.waits()
                .readElsewhere(true, () -> Bundles.ofAll(batch, one -> Bundles.of(one.pointer(), one.loaded()))));
        long[] slots = scheduler.await(disk.shelf().put(bundles));
        for (int index = 0; index < slots.length; index++) {
            Leaving one = batch.get(index);
            Copy copy = one.copy();
            if (copy.loaded() == one.loaded() && !copy.isShelved()) {
                long generation = one.loaded().generation();
                long label = one.pointer().generation();
                Runnable standstill = generation == label ? null : standstills.note(copy.name, generation);
                copy.shelveAt(new Place(disk.shelf(), slots[index], label, standstill));
            } else {
                disk.shelf().erase(slots[index]);
            }
        }
    }
}
