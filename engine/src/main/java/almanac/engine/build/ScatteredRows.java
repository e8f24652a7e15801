package almanac.engine.build;

import almanac.engine.port.Scheduler;
import java.nio.IntBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Adds rows' numbers to a bitmap in large batches, since each addition goes over all of the bitmap. Tasks only. */
final class ScatteredRows {
    private static final int BATCH_ROWS = 1 << 20;

    private static final int SORTED_AT_ONCE = 3;

    private final RoaringBitmap bitmap;
    private final List<int[]> gathered = new ArrayList<>();
    private int count;

    /** The last batches, which are sorted while the next is gathered. */
    private final Deque<CompletableFuture<RoaringBitmap>> sorting = new ArrayDeque<>();

    ScatteredRows(RoaringBitmap bitmap) {
        this.bitmap = bitmap;
    }

    void add(Scheduler scheduler, List<int[]> numbers) {
        gathered.addAll(numbers);
        count += numbers.stream().mapToInt(some -> some.length).sum();
        if (count >= BATCH_ROWS) {
            passOn(scheduler);
        }
    }

    /** Only after this does the bitmap have all of them. */
    void finish(Scheduler scheduler) {
        if (count > 0) {
            passOn(scheduler);
        }
        while (!sorting.isEmpty()) {
            bitmap.or(scheduler.await(sorting.remove()));
        }
    }

    private void passOn(Scheduler scheduler) {
        List<int[]> batch = List.copyOf(gathered);
        int rows = count;
        gathered.clear();
        count = 0;
        sorting.add(scheduler.compute(() -> {
            IntBuffer all = IntBuffer.allocate(rows);
            batch.forEach(all::put);
            return RoaringBitmap.bitmapOfUnordered(all.array());
        }));
        while (!sorting.isEmpty() && (sorting.element().isDone() || sorting.size() > SORTED_AT_ONCE)) {
            bitmap.or(scheduler.await(sorting.remove()));
        }
    }
}
