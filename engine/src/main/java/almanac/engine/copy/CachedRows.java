package almanac.engine.copy;

import static almanac.engine.port.RowCache.NO_ROW;
import static java.util.Objects.requireNonNullElse;

import almanac.engine.port.RowCache;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.view.TableView;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts the {@link RowCache} in front of an upload's data files that are on the disk. Edits and differences lie above it, so nothing
 * in it ever goes out of date. Any thread.
 */
public final class CachedRows {
    /** One row in so many, which is enough to notice when keys come again. */
    private static final int KEPT_OF_A_SCAN = 16;

    private final RowCache cache;
    private final LongAdder hits = new LongAdder();
    private final LongAdder misses = new LongAdder();

    CachedRows(RowCache cache) {
        this.cache = cache;
    }

    public long hits() {
        return hits.sum();
    }

    public long misses() {
        return misses.sum();
    }

    public long bytes() {
        return cache.bytes();
    }

    /** For a thread that may wait: the view, reading through the cache if its data files are on the disk. */
    public TableView over(Copy copy, TableView view) {
        CopyState.Loaded loaded = copy.loaded();
        if (loaded == null || !loaded.view().equals(view) || !loaded.isOnDisk(true)) {
            return view;
        }
        return view.through((keys, maxBytes, files) -> find(copy, fileOf(loaded), keys, maxBytes, files));
    }

    /** What a read of the view gives, or null if it needs the disk. */
    public <T> @Nullable T ifAllCached(Copy copy, TableView view, Function<TableView, @Nullable T> read) {
        CopyState.Loaded loaded = copy.loaded();
        if (loaded == null
                || !loaded.view().equals(view)
                || copy.isScanned()
                || loaded.isOnDisk(false)
                || !loaded.isOnDisk(true)) {
            return null;
        }
        boolean[] missed = {false};
        T result = read.apply(view.through((keys, maxBytes, _) -> {
            Rows rows = find(copy, fileOf(loaded), keys, maxBytes, null);
            missed[0] |= rows == null;
            return rows;
        }));
        return missed[0] ? null : result;
    }

    private static long fileOf(CopyState.Loaded loaded) {
        return loaded.parts().getLast().files().id;
    }

    private @Nullable Rows find(
            Copy copy, long file, Keys keys, int maxBytes, @Nullable Function<Keys, @Nullable Rows> files) {
        RowCache.Share share = cache.of(copy.name.tenant());
        byte[][] values = new byte[keys.count()][];
        for (int index = 0; index < values.length; index++) {
            values[index] = share.get(file, keyAt(keys, index));
            if (values[index] == null && files == null) {
                return null;
            }
        }
        int[] lacking = IntStream.range(0, values.length)
                .filter(index -> values[index] == null)
                .toArray();
        if (files != null && lacking.length > 0) {
            Rows read = files.apply(keys.at(lacking));
            if (read == null) {
                return null;
            }
            for (int at = 0; at < lacking.length; at++) {
                values[lacking[at]] = requireNonNullElse(read.stored(at), NO_ROW);
                if (++copy.heat.freshKeys % KEPT_OF_A_SCAN == 0 || !copy.heat.isScanned()) {
                    share.put(file, keyAt(keys, lacking[at]), values[lacking[at]]);
                }
            }
        }
        if (lacking.length < values.length) {
            copy.heat.freshKeys = 0;
        }
        hits.add(values.length - lacking.length);
        misses.add(lacking.length);
        return join(values, maxBytes);
    }

    /** Null if they hold too many bytes, as when one row is asked for many times. */
    @SuppressWarnings("ReferenceEquality") // A row of no cells is empty too.
    private static @Nullable Rows join(byte[][] values, int maxBytes) {
        Encoder bytes = new Encoder();
        long[] spans = new long[values.length];
        for (int index = 0; index < values.length; index++) {
            spans[index] = values[index] == NO_ROW ? Span.ABSENT : Span.of(bytes.size(), values[index].length);
            if (bytes.raw(values[index], 0, values[index].length).size() > maxBytes) {
                return null;
            }
        }
        return new Rows(bytes.array(), spans);
    }

    private static byte[] keyAt(Keys keys, int index) {
        return Arrays.copyOfRange(keys.bytes(), keys.start(index), keys.ends()[index]);
    }
}
