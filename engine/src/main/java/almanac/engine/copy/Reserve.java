package almanac.engine.copy;

import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Versioned;
import almanac.engine.port.MappedFiles;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * While the store is down, keeps the copies that are awake on the shelf too. Their small files are otherwise only on the heap, and a
 * next process could get them nowhere. No pointer moves meanwhile, so each is written once. Tasks only.
 */
final class Reserve {
    private static final long PAUSE_MILLIS = 500;

    /** A store that is starting, or late for a moment, seems down too. */
    private static final int LOOKS_DOWN = 5;

    private record Held(Copy copy, Versioned<Pointer> pointer, CopyState.Loaded loaded) {}

    private record Kept(long generation, long wantedGeneration, long slot) {
        boolean isOf(Copy copy) {
            return copy.generation() == generation
                    && copy.wanted != null
                    && copy.wanted.generation() == wantedGeneration;
        }
    }

    private final MappedFiles disk;
    private final CopyFiles files;
    private final HeldCopies copies;
    private final Standstills standstills;
    private final Map<Copy, Kept> kept = new LinkedHashMap<>();
    private long looksDown;

    Reserve(MappedFiles disk, CopyFiles files, HeldCopies copies, Standstills standstills) {
        this.standstills = standstills;
        this.disk = disk;
        this.files = files;
        this.copies = copies;
    }

    /** After the shelf has given what it inherited. */
    void start() {
        Tasks.repeat(files.scheduler(), "keep copies for a restart", PAUSE_MILLIS, () -> {
            boolean isDown = !files.store().seemsUp();
            looksDown = isDown ? looksDown + 1 : 0;
            kept.entrySet().removeIf(entry -> {
                boolean isOver = !isDown || !entry.getValue().isOf(entry.getKey());
                if (isOver) {
                    entry.getKey().setStandstill(null);
                    disk.shelf().erase(entry.getValue().slot());
                }
                return isOver;
            });
            if (looksDown >= LOOKS_DOWN) {
                keepTheRest();
            }
        });
    }

    private void keepTheRest() {
        List<Held> batch = new ArrayList<>();
        long bytes = 0;
        for (Copy copy : List.copyOf(copies.all())) {
            CopyState.Loaded loaded = copy.loaded();
            if (loaded != null
                    && copy.wanted != null
                    && !kept.containsKey(copy)
                    && Bundles.fitsButForMappedFiles(loaded)) {
                batch.add(new Held(copy, copy.wanted, loaded));
                bytes += Bundles.bytesOf(loaded);
            }
            if (batch.size() == Dormancy.BATCH_COPIES || bytes >= Dormancy.BATCH_BYTES) {
                keep(batch);
                batch = new ArrayList<>();
                bytes = 0;
                if (files.store().seemsUp()) {
                    return;
                }
            }
        }
        if (!batch.isEmpty()) {
            keep(batch);
        }
    }

    private void keep(List<Held> batch) {
        List<byte[]> bundles = files.scheduler()
                .await(disk.waits()
                        .readElsewhere(
                                true, () -> Bundles.ofAll(batch, held -> Bundles.of(held.pointer(), held.loaded()))));
        long[] slots = files.scheduler().await(disk.shelf().put(bundles));
        for (int index = 0; index < slots.length; index++) {
            Held held = batch.get(index);
            Copy copy = held.copy();
            long generation = held.loaded().generation();
            kept.put(copy, new Kept(generation, held.pointer().generation(), slots[index]));
            if (generation != held.pointer().generation() && copy.view() != null && copy.generation() == generation) {
                copy.setStandstill(standstills.note(copy.name, generation));
            }
        }
    }
}
