package almanac.engine.upload;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The files of uploads in review that this builder has at hand. Any of them can be built again from its parts. Tasks only. */
final class ReviewedFiles {

    /** They take this part of the node's cache. */
    private static final int CACHE_PARTS = 8;

    private record Held(ReviewedFile file, long bytes) {}

    private final Map<Long, Held> byUpload = new TreeMap<>();
    private final long mostBytes;
    private long bytes;

    ReviewedFiles(long cacheBytes) {
        this.mostBytes = cacheBytes / CACHE_PARTS;
    }

    @Nullable
    ReviewedFile get(long upload) {
        Held held = byUpload.get(upload);
        return held == null ? null : held.file();
    }

    /** The largest go first. Those are of small tables, whose rows are inline, and are the quickest to build. */
    void put(long upload, ReviewedFile file) {
        remove(upload);
        Held held = new Held(file, file.heapBytes());
        byUpload.put(upload, held);
        bytes += held.bytes();
        while (bytes > mostBytes) {
            remove(Collections.max(
                            byUpload.entrySet(),
                            Comparator.comparingLong(each -> each.getValue().bytes()))
                    .getKey());
        }
    }

    @Nullable
    ReviewedFile remove(long upload) {
        Held held = byUpload.remove(upload);
        if (held == null) {
            return null;
        }
        bytes -= held.bytes();
        return held.file();
    }

    void keepOnly(LongPredicate isOpen) {
        List.copyOf(byUpload.keySet()).stream()
                .filter(upload -> !isOpen.test(upload))
                .forEach(this::remove);
    }
}
