package almanac.format.view;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Span;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.Found;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Prefetch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds some keys, each of any {@linkplain TableView#isKeyed keyed} view that is in memory. It takes one step for all keys before
 * the next, in a loop that does little but load, so that the cache misses of different tables overlap. It allocates nothing. One
 * thread at a time.
 */
public final class MixedProbe {
    private static final int LIKELY_PER_KEY = 3;
    private static final byte[] NO_TEXT = {};

    /** One key. The probe uses the object again. */
    private static final class Sought {
        int number;
        long hash;
        byte[] text = NO_TEXT;
        int from;
        int length;

        @Nullable
        KeyedFile base;

        /** The layers above its base, or null if they are known to lack it. */
        OpenLayer @Nullable [] runs;

        /** If it has a base, its entry in the index there, and the span of its bucket. */
        int entry;

        long bucket;
    }

    private final Sought[] keys;
    private int count;

    /** The keys that have such layers. */
    private final int[] edited;

    private int editedCount;

    /** The files of those layers whose {@linkplain OpenLayer#word words} the keys pass, as far as there is room, with the keys' hashes. */
    private final @Nullable KeyedFile[] likelyFiles;

    private final long[] likelyHashes;
    private int likelyCount;

    private final Prefetch ahead;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    public MixedProbe(int mostKeys) {
        keys = new Sought[mostKeys];
        Arrays.setAll(keys, _ -> new Sought());
        edited = new int[mostKeys];
        likelyFiles = new KeyedFile[LIKELY_PER_KEY * mostKeys];
        likelyHashes = new long[likelyFiles.length];
        ahead = new Prefetch(2 * mostKeys);
    }

    /**
     * Takes a key in its stored form, which must stay as it is until {@link #clear}.
     *
     * @param number where {@link #find} puts its span
     */
    public void add(
            int number,
            long hash,
            byte[] text,
            int from,
            int length,
            @Nullable KeyedFile base,
            OpenLayer @Nullable [] layers) {
        Sought key = keys[count];
        key.number = number;
        key.hash = hash;
        key.text = text;
        key.from = from;
        key.length = length;
        key.base = base;
        if (layers != null) {
            key.runs = layers;
            edited[editedCount++] = count;
        }
        count++;
    }

    public int count() {
        return count;
    }

    /** The number of the key that came after so many others. */
    public int key(int place) {
        return keys[place].number;
    }

    /**
     * Adds the keys' cells to those found, and sets each key's span there, or {@link Span#ABSENT}. Returns for how many, which is fewer
     * than came if they hold more than so many bytes.
     */
    public int find(long[] spans, Found found, int mostBytes) {
        loadFiles();
        loadIndexes();
        loadBuckets();
        int limit = found.size() + mostBytes;
        for (int place = 0; place < count; place++) {
            Sought key = keys[place];
            int before = found.size();
            spans[key.number] =
                    key.runs == null ? found.keepUnder(Span.ABSENT, findInBase(key, found)) : findInAll(key, found);
            if (found.size() > limit) {
                found.truncate(before);
                return place;
            }
        }
        return count;
    }

    private static long findInBase(Sought key, Found found) {
        KeyedFile base = key.base;
        return base == null ? Span.ABSENT : base.findAt(key.entry, key.bucket, key.text, key.from, key.length, found);
    }

    private static long findInAll(Sought key, Found found) {
        long hash = key.hash;
        OpenLayer[] layers = requireNonNull(key.runs);
        long entry = Span.ABSENT;
        long mask = FileLayout.filterMask(hash);
        for (OpenLayer in : layers) {
            if (FileLayout.passes(mask, in.word()) == 0
                    || (entry != Span.ABSENT && !in.kind().isOfFile())) {
                continue;
            }
            KeyedFile file = in.fileFor(hash);
            long value =
                    isWorthReading(file, hash) ? file.find(hash, key.text, key.from, key.length, found) : Span.ABSENT;
            if (value == Span.ABSENT) {
                continue;
            }
            if (in.kind().deletes()) {
                return Span.ABSENT;
            }
            if (in.kind().isOfFile()) {
                return found.keepUnder(entry, value);
            }
            if (EntryBytes.isWhole(found.array(), Span.start(value))) {
                return found.keepCellsOf(value);
            }
            entry = found.keep(value);
        }
        return found.keepUnder(entry, findInBase(key, found));
    }

    /** Forgets the keys, and lets go of their files. */
    public void clear() {
        for (int place = 0; place < count; place++) {
            keys[place].base = null;
            keys[place].text = NO_TEXT;
        }
        for (int at = 0; at < editedCount; at++) {
            keys[edited[at]].runs = null;
        }
        Arrays.fill(likelyFiles, 0, likelyCount, null);
        ahead.clear();
        likelyCount = 0;
        count = 0;
        editedCount = 0;
    }

    private void loadFiles() {
        int sum = 0;
        for (int at = 0; at < editedCount; at++) {
            sum += runsOf(at).length;
        }
        for (int at = 0; at < editedCount; at++) {
            // Most tables have no more than these.
            OpenLayer[] layers = runsOf(at);
            int last = layers.length - 1;
            sum += last < 0 ? 0 : (int) (layers[0].word() + layers[last >> 1].word() + layers[last].word());
        }
        for (int key = 0; key < count; key++) {
            KeyedFile base = keys[key].base;
            sum += base == null ? 0 : base.loadFields();
        }
        listLikelyFiles();
        for (int at = 0; at < likelyCount; at++) {
            sum += requireNonNull(likelyFiles[at]).loadFields();
        }
        loaded += sum;
    }

    private void listLikelyFiles() {
        for (int at = 0; at < editedCount; at++) {
            long hash = keys[edited[at]].hash;
            long mask = FileLayout.filterMask(hash);
            for (OpenLayer layer : runsOf(at)) {
                if (FileLayout.passes(mask, layer.word()) != 0 && likelyCount < likelyFiles.length) {
                    likelyFiles[likelyCount] = layer.fileFor(hash);
                    likelyHashes[likelyCount++] = hash;
                }
            }
        }
    }

    private void loadIndexes() {
        for (int place = 0; place < count; place++) {
            Sought key = keys[place];
            KeyedFile base = key.base;
            if (base != null) {
                key.entry = base.expectIndex(key.hash, ahead);
            }
        }
        for (int at = 0; at < likelyCount; at++) {
            KeyedFile file = requireNonNull(likelyFiles[at]);
            if (hasFewKeys(file)) {
                var _ = file.expectIndex(likelyHashes[at], ahead);
            } else {
                file.expectFilter(likelyHashes[at], ahead);
            }
        }
        ahead.load();
    }

    private void loadBuckets() {
        for (int place = 0; place < count; place++) {
            Sought key = keys[place];
            KeyedFile base = key.base;
            if (base != null) {
                key.bucket = base.expectBucket(key.entry, ahead);
            }
        }
        for (int at = 0; at < likelyCount; at++) {
            KeyedFile file = requireNonNull(likelyFiles[at]);
            if (isWorthReading(file, likelyHashes[at])) {
                var _ = file.expectBucket(file.entryOf(likelyHashes[at]), ahead);
            }
        }
        ahead.load();
    }

    /** For a key that has passed its layer's word. With few keys, the file's own filter would say little more. */
    private static boolean isWorthReading(KeyedFile file, long hash) {
        return hasFewKeys(file) || file.mayHave(hash);
    }

    private static boolean hasFewKeys(KeyedFile file) {
        return file.layout().rows() <= OpenLayer.KEYS_OF_ONE_WORD;
    }

    private OpenLayer[] runsOf(int place) {
        return requireNonNull(keys[edited[place]].runs);
    }
}
