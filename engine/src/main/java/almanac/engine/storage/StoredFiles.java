package almanac.engine.storage;

import almanac.engine.AlmanacException;
import almanac.engine.Settings;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.Address;
import almanac.format.FileRef;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Gets the bytes of files wherever they are, and caches the small ones. */
public final class StoredFiles {
    private static final int PAGE_BYTES = 16 << 10;
    private static final int FOLDED_CLAIMS = 16_384;

    private record PageOf(Address file, int offset) {}

    private final ObjectStore store;
    private final ByteCache cache;
    private final int smallBytes;
    /** Claims whose packs were found to be folded. Only a hint as to where to look first. */
    private final Set<Long> folded = ConcurrentHashMap.newKeySet();

    public StoredFiles(ObjectStore store, Settings settings, LongSupplier clockMillis) {
        this(
                store,
                new ByteCache(settings.cacheBytes(), clockMillis),
                settings.sizes().inlineBytes());
    }

    /** Caches nothing. */
    public StoredFiles(ObjectStore store) {
        this(store, new ByteCache(0, () -> 0), 0);
    }

    private StoredFiles(ObjectStore store, ByteCache cache, int smallBytes) {
        this.store = store;
        this.cache = cache;
        this.smallBytes = smallBytes;
    }

    /** Small files are read whole, and cached. */
    public boolean isSmall(FileRef file) {
        return file.length() <= smallBytes || file.address() instanceof Address.Inline;
    }

    /** The whole file, verified. */
    public CompletableFuture<byte[]> read(FileRef file, Lane lane) {
        return isSmall(file) && !(file.address() instanceof Address.Inline)
                ? cache.get(file.address(), file.length(), () -> readOnce(file, lane))
                : readOnce(file, lane);
    }

    /** The whole file, verified, past the cache. */
    public CompletableFuture<byte[]> readOnce(FileRef file, Lane lane) {
        if (file.address() instanceof Address.Inline(byte[] bytes)) {
            return CompletableFuture.completedFuture(bytes);
        }
        return range(file, 0, file.length(), lane).thenApply(bytes -> {
            file.verify(MemorySegment.ofArray(bytes));
            return bytes;
        });
    }

    /** Eight aligned bytes of a stored file, by way of a cached page. */
    public CompletableFuture<Long> word(FileRef file, int offset, Lane lane) {
        int start = offset - offset % PAGE_BYTES;
        int length = Math.min(PAGE_BYTES, file.length() - start);
        return cache.get(new PageOf(file.address(), start), length, () -> range(file, start, length, lane))
                .thenApply(page -> littleEndian(page).getLong(offset - start));
    }

    /** Part of a stored file, verified by the store. In a pack, the range may reach into the files around it. */
    public CompletableFuture<byte[]> range(FileRef file, int offset, int length, Lane lane) {
        if (length == 0) {
            return CompletableFuture.completedFuture(new byte[0]);
        }
        return switch (file.address()) {
            case Address.Inline(byte[] bytes) ->
                CompletableFuture.completedFuture(Arrays.copyOfRange(bytes, offset, offset + length));
            case Address.Stored stored -> store.get(ObjectNames.of(stored), offset, length, lane);
            case Address.Packed packed -> packed(packed, packed.offset() + offset, length, lane);
        };
    }

    /** Caches a file that this node has just written. */
    public void keep(FileRef file, byte[] bytes) {
        if (isSmall(file)) {
            cache.get(file.address(), bytes.length, () -> CompletableFuture.completedFuture(bytes));
        }
    }

    public void forget(FileRef file) {
        cache.remove(file.address());
    }

    static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** A segment is saved before its packs are deleted, so looking in this order can't miss both. */
    private CompletableFuture<byte[]> packed(Address.Packed at, int offset, int length, Lane lane) {
        Supplier<CompletableFuture<byte[]>> fromSegment =
                () -> store.get(ObjectNames.segment(at.claim()), (long) at.pack() + offset, length, lane)
                        .thenApply(bytes -> unlessGap(at, bytes));
        if (folded.contains(at.claim())) {
            return fromSegment.get();
        }
        return store.get(ObjectNames.pack(at.claim(), at.pack()), offset, length, lane)
                .exceptionallyCompose(failure -> fromSegment.get().handle((bytes, second) -> {
                    boolean packIsGone = AlmanacException.unwrap(failure) instanceof MissingObjectException;
                    if (second != null) {
                        throw new CompletionException(AlmanacException.unwrap(packIsGone ? second : failure));
                    }
                    if (packIsGone) {
                        noteFolded(at.claim());
                    }
                    return bytes;
                }));
    }

    /**
     * A pack that comes back after its segment was swept is folded into a new one, with zeros for all the others. No
     * range that is ever read of a file is all zeros.
     */
    private static byte[] unlessGap(Address.Packed at, byte[] bytes) {
        for (byte next : bytes) {
            if (next != 0) {
                return bytes;
            }
        }
        throw new MissingObjectException(ObjectNames.pack(at.claim(), at.pack()));
    }

    private void noteFolded(long claim) {
        if (folded.size() >= FOLDED_CLAIMS) {
            folded.clear();
        }
        folded.add(claim);
    }
}
