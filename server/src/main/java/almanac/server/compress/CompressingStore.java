package almanac.server.compress;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.ForwardingStore;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.rows.RowFile;
import almanac.server.config.ClusterConfig;
import almanac.server.disk.ObjectRules;
import almanac.server.disk.Threads;
import almanac.server.store.ClosableObjectStore;
import almanac.server.store.Fetched;
import almanac.server.store.Frames;
import almanac.server.store.UnpackingStore;
import com.github.benmanes.caffeine.cache.Cache;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;

/**
 * A store whose data files may be compressed. An object's first byte says whether it is, so the choice can change at any
 * time. The files of differences always are, since they are few and small. So are segments' later forms, whose erased
 * shares are zeros. Offsets and lengths are those of the plain bytes, except in listings of files.
 */
public final class CompressingStore extends ForwardingStore implements ClosableObjectStore {
    public static final String SETTING = "compress_data_files";

    private static final String DATA_FILES = ObjectNames.prefix(Address.Kind.BASE);
    /** Smaller files are read whole, or often. */
    private static final int LEAST_FILE_BYTES = 1 << 20;
    /** Unpacking this much takes too little time to be worth a change of thread. */
    private static final int LIGHT_BYTES = Frames.BLOCK_BYTES;

    /** Up to here the plain bytes are fewer than a frame's. */
    private static final int FEW_BYTES = Frames.BLOCK_BYTES / 4;

    private final ClosableObjectStore plain;
    private final boolean compresses;
    private final Fetched fetched = new Fetched();
    private final ExecutorService packers =
            Threads.pool(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 16), Threads.bulk("store-pack"));
    private final ExecutorService unpackers = Threads.pool("store-unpack", 2);
    /** Not Caffeine's asynchronous cache, which logs every load that fails. */
    private final Map<Reading, CompletableFuture<Frames>> reading = new ConcurrentHashMap<>();

    private final Cache<String, Frames> tables = Frames.newCache();

    private record Reading(String name, Lane lane) {}

    /** It reads compressed files even if it {@code compresses} none. */
    public CompressingStore(ClosableObjectStore store, boolean compresses) {
        super(store);
        plain = store;
        this.compresses = compresses;
    }

    /** Compression pays where files cross a network. On one machine it takes cores from the lookups. */
    public static boolean isWanted(ClusterConfig cluster, boolean remoteStore) {
        return cluster.settings().containsKey(SETTING) ? cluster.isOn(SETTING) : remoteStore || cluster.spansHosts();
    }

    /** The store underneath. */
    public ClosableObjectStore plain() {
        return plain;
    }

    /** Streams an object that is never compressed here. */
    public CompletableFuture<Void> streamPlain(String name, long length, Sink sink) {
        return store.stream(name, length, fetched.counting(sink));
    }

    public Fetched fetched() {
        return fetched;
    }

    public boolean compresses() {
        return compresses;
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
        return compressed(name, content, bytes -> store.put(name, bytes, lane));
    }

    @Override
    public CompletableFuture<Void> putToFreeRoom(String name, byte[] content, Relief relief) {
        return compressed(name, content, bytes -> store.putToFreeRoom(name, bytes, relief));
    }

    private CompletableFuture<Void> compressed(
            String name, byte[] content, Function<byte[], CompletableFuture<Void>> put) {
        boolean isWorthIt = isAlwaysPacked(name)
                ? content.length >= Frames.BLOCK_BYTES
                : compresses
                        && name.startsWith(DATA_FILES)
                        && content.length >= LEAST_FILE_BYTES
                        && !RowFile.startsWith(content[0]);
        if (!isWorthIt) {
            return put.apply(content);
        }
        ObjectRules.checkRange(name, 0, content.length);
        return Threads.submit(packers, () -> Frames.compress(content)).thenCompose(put);
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
        if (!mayBePacked(name)) {
            return fetched.counting(store.get(name, offset, length, lane));
        }
        ObjectRules.checkRange(name, offset, length);
        if ((compresses || isAlwaysPacked(name)) && length <= FEW_BYTES && store instanceof UnpackingStore nodes) {
            // Reading the frames here tells a bad range from a damaged file.
            return fetched.counting(nodes.getUnpacked(name, (int) offset, length, lane))
                    .exceptionallyCompose(
                            failure -> AlmanacException.unwrap(failure) instanceof IllegalArgumentException
                                    ? unpackHere(name, offset, length, lane)
                                    : failedFuture(failure));
        }
        return unpackHere(name, offset, length, lane);
    }

    private CompletableFuture<byte[]> unpackHere(String name, long offset, int length, Lane lane) {
        return withTable(name, lane, frames -> {
            if (frames.equals(Frames.NONE)) {
                return fetched.counting(store.get(name, offset, length, lane));
            }
            if (offset + length > frames.plainBytes()) {
                throw ObjectRules.outside(name, offset, length);
            }
            int from = (int) offset;
            int start = frames.start(from);
            int end = frames.end(from + length);
            return fetched.counting(store.get(name, start, end - start, lane))
                    .thenCompose(bytes -> Threads.submit(
                            length <= LIGHT_BYTES ? Runnable::run : unpackers,
                            () -> frames.range(bytes, from, length)));
        });
    }

    @Override
    public CompletableFuture<Void> stream(String name, long length, Sink sink) {
        if (!mayBePacked(name)) {
            return store.stream(name, length, fetched.counting(sink));
        }
        ObjectRules.checkRange(name, 0, length);
        return streamAsStored(name, length, new Unpacker((int) length, sink));
    }

    /** A packed file is unpacked here, which a store node's checksums don't vouch for. */
    @Override
    public CompletableFuture<Void> check(String name, long length) {
        if (!mayBePacked(name)) {
            return store.check(name, length);
        }
        return withTable(
                name,
                Lane.BULK,
                frames -> frames.equals(Frames.NONE) ? store.check(name, length) : stream(name, length, (_, _) -> {}));
    }

    /** Streams an object of that plain length without unpacking it. */
    public CompletableFuture<Void> streamAsStored(String name, long length, Sink sink) {
        if (!mayBePacked(name)) {
            return store.stream(name, length, fetched.counting(sink));
        }
        return withTable(name, Lane.BULK, frames -> {
            if (frames.equals(Frames.NONE)) {
                return store.stream(name, length, fetched.counting(sink));
            }
            if (length != frames.plainBytes()) {
                throw ObjectRules.outside(name, 0, length);
            }
            return store.stream(name, frames.offset(frames.blocks()), fetched.counting(sink));
        });
    }

    @Override
    public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
        return store.list(prefix, after, limit)
                .thenApply(page ->
                        page.stream().map(CompressingStore::withPlainLength).toList());
    }

    private static Listed withPlainLength(Listed stored) {
        String name = stored.name();
        return ObjectNames.tellsLength(name) ? new Listed(name, ObjectNames.lengthIn(name)) : stored;
    }

    @Override
    public void learn(ClusterConfig cluster) {
        plain.learn(cluster);
    }

    @Override
    public void close() {
        packers.shutdown();
        unpackers.shutdown();
        plain.close();
    }

    private static boolean mayBePacked(String name) {
        return name.startsWith(DATA_FILES) || isAlwaysPacked(name);
    }

    private static boolean isAlwaysPacked(String name) {
        return ObjectNames.isDifference(name) || ObjectNames.tellsLength(name);
    }

    private <T> CompletableFuture<T> withTable(String name, Lane lane, Function<Frames, CompletableFuture<T>> read) {
        return table(name, lane).thenCompose(read).exceptionallyCompose(failure -> {
            tables.invalidate(name);
            Throwable cause = AlmanacException.unwrap(failure);
            return failedFuture(
                    cause instanceof CorruptFileException
                            ? ErrorCode.UNAVAILABLE.because(name + " can't be read: " + cause.getMessage())
                            : cause);
        });
    }

    /** Readers in one lane share a read of the table. A prompt one never waits for a bulk one. */
    private CompletableFuture<Frames> table(String name, Lane lane) {
        Frames known = tables.getIfPresent(name);
        if (known != null) {
            return completedFuture(known);
        }
        Reading key = new Reading(name, lane);
        CompletableFuture<Frames> table = reading.computeIfAbsent(key, _ -> readTable(name, lane));
        return table.whenComplete((_, _) -> reading.remove(key, table));
    }

    private CompletableFuture<Frames> readTable(String name, Lane lane) {
        return fetched.counting(store.get(name, 0, Frames.HEADER_BYTES, lane))
                .thenApply(Frames::prefixBytes)
                .thenCompose(prefixBytes -> prefixBytes == 0
                        ? completedFuture(Frames.NONE)
                        : fetched.counting(store.get(name, 0, prefixBytes, lane))
                                .thenApply(Frames::read))
                .thenApply(frames -> {
                    tables.put(name, frames);
                    return frames;
                });
    }
}
