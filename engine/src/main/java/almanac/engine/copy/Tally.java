package almanac.engine.copy;

import almanac.engine.storage.Residence.Place;
import almanac.format.rows.IndexedRows;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * What a node's copies that are awake were like a moment ago.
 *
 * @param hot how many were wholly in memory
 * @param cold how many were partly or wholly on the disk
 * @param codecBytes of the heap, for reading their row files
 * @param largestIdle the largest that nobody has used for a minute, from the largest down
 */
public record Tally(
        int hot,
        int cold,
        long cachedBytes,
        long heldBytes,
        long onDiskBytes,
        long codecBytes,
        List<Idle> largestIdle) {
    static final Tally NONE = new Tally(0, 0, 0, 0, 0, 0, List.of());

    private static final int LISTED = 10;
    private static final int IDLE_ROUNDS = 60;

    /** @param seconds since it was last read or written, or since this node loaded it */
    public record Idle(String table, long bytes, long seconds) {}

    public long bytes() {
        return cachedBytes + heldBytes + onDiskBytes;
    }

    /** Any thread. */
    static Tally of(Collection<Copy> copies) {
        int hot = 0;
        int cold = 0;
        long codecBytes = 0;
        long[] byPlace = new long[Place.values().length];
        Comparator<Idle> bySize = Comparator.comparingLong(Idle::bytes);
        Queue<Idle> largest = new PriorityQueue<>(bySize);
        for (Copy copy : copies) {
            CopyState.Loaded loaded = copy.loaded();
            if (loaded == null) {
                continue;
            }
            long bytes = loaded.heapBytes();
            IndexedRows rows = loaded.view().rows();
            codecBytes += rows == null ? 0 : rows.all().heapBytes();
            boolean isCold = false;
            for (Copy.Part part : loaded.parts()) {
                Place place = part.files().place();
                long heldBytes = part.files().bytesOfFirst(part.files().heldFiles());
                byPlace[Place.HELD.ordinal()] += heldBytes;
                byPlace[place.ordinal()] += part.files().bytes() - heldBytes;
                bytes += part.files().bytes();
                isCold |= place == Place.ON_DISK;
            }
            cold += isCold ? 1 : 0;
            hot += isCold ? 0 : 1;
            int rounds = copy.heat.idleRounds();
            if (rounds >= IDLE_ROUNDS
                    && (largest.size() < LISTED || bytes > largest.element().bytes())) {
                largest.add(new Idle(copy.name.toString(), bytes, rounds * Heat.ROUND_MILLIS / 1000));
                if (largest.size() > LISTED) {
                    largest.remove();
                }
            }
        }
        return new Tally(
                hot,
                cold,
                byPlace[Place.CACHED.ordinal()],
                byPlace[Place.HELD.ordinal()],
                byPlace[Place.ON_DISK.ordinal()],
                codecBytes,
                largest.stream().sorted(bySize.reversed()).toList());
    }
}
