package almanac.engine.simulation;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.DiskWaits;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.MappedFiles.Route;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Shelf;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Output;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.rows.RowFile;
import almanac.format.snapshot.Kept;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A node's local files, as one process sees them. The map of files outlasts the process. */
final class FakeDisk implements MappedFiles {
    private final Life life;
    private final ObjectStore store;
    private final NavigableMap<String, byte[]> files;
    private final Set<String> opening = new HashSet<>();
    private final NavigableMap<String, byte[]> open = new TreeMap<>();
    /** Each read of a file asks for it, so it is not added up anew. */
    private long openBytes;

    final FakeMemory memory;
    Consumer<String> onLoad = _ -> {};

    /** What a neighbour has under a name, or null. */
    BiFunction<String, String, byte[]> neighbours = (_, _) -> null;

    long capacityBytes = Integer.MAX_VALUE;

    /** Which files are never finished. */
    Predicate<String> isStuck = _ -> false;

    /** Whether each read of a mapped file takes a millisecond more, and whether that is the disk's doing. */
    boolean slow;

    boolean evicted;
    final NavigableMap<Long, byte[]> shelved = new TreeMap<>();
    private boolean hasInherited;
    boolean losesShelved;
    final Set<Long> lostSlots = new HashSet<>();
    private long lastSlot;
    int readsElsewhere;
    int neighboursAsked;
    long spilledBytes;

    private long slowNanos;
    private boolean broken;
    private boolean hung;
    private boolean sound = true;

    FakeDisk(Life life, ObjectStore store, NavigableMap<String, byte[]> files) {
        this.life = life;
        this.store = store;
        this.files = files;
        this.memory = new FakeMemory(life, () -> openBytes);
    }

    /** Makes it fail from its next use on. */
    void breakDown() {
        broken = true;
    }

    /** Holds up each use until it is mended. As on a real node, the disk's watch finds that out. */
    void hang() {
        hung = true;
        sound = false;
    }

    void mend() {
        hung = false;
        broken = false;
        sound = true;
    }

    /** Damages the first block of each open row file. */
    void rotRows() {
        open.forEach((name, bytes) -> {
            if (name.startsWith("base/") && RowFile.startsWith(bytes[0])) {
                bytes[128] ^= 1;
                files.get(name)[128] ^= 1;
            }
        });
        life.world.hasDamage = true;
    }

    /** Damages a stretch of an open file, in its mapping and on the disk. */
    void rotOne() {
        if (!open.isEmpty()) {
            String name = life.world.dice.among(List.copyOf(open.keySet()));
            byte[] bytes = open.get(name);
            int from = (int) life.world.dice.between(0, bytes.length - 1);
            int to = (int) life.world.dice.between(from + 1, bytes.length);
            for (int at = from; at < Math.min(to, bytes.length); at++) {
                bytes[at] ^= (byte) life.world.dice.any();
            }
            System.arraycopy(bytes, 0, files.get(name), 0, bytes.length);
            life.world.hasDamage = true;
        }
    }

    @Override
    public CompletableFuture<KeyedFile> open(FileRef file, Route route) {
        return load(nameOf(file), () -> download(file, route)).thenApply(KeyedFile::new);
    }

    @Override
    public boolean wasLeft(FileRef file) {
        return files.containsKey(nameOf(file));
    }

    /** Null unless the file is open and sound. */
    byte[] offer(String name) {
        byte[] bytes = open.get(name);
        return bytes != null && Arrays.equals(files.get(name), sealed(bytes)) ? bytes.clone() : null;
    }

    @Override
    public CompletableFuture<MemorySegment> openRows(FileRef file, KeyHash hash, Route route) {
        neighboursAsked += route.neighbours().size();
        return load(nameOf(file), () -> {
            byte[] stored = download(file, RowFile.needsUpgrade(file) ? Route.STORE : route);
            file.verify(MemorySegment.ofArray(stored));
            return RowFile.needsUpgrade(file) ? written(output -> RowFile.upgrade(file, stored, hash, output)) : stored;
        });
    }

    @Override
    public CompletableFuture<MemorySegment> make(String name, long expectedBytes, Consumer<Output> content) {
        return load(name, () -> {
            try {
                return life.await(life.compute(() -> written(content)));
            } catch (CorruptFileException e) {
                throw ErrorCode.UNAVAILABLE.because(e.getMessage());
            }
        });
    }

    @Override
    public CompletableFuture<MemorySegment> makeWith(
            List<String> partners, String name, long expectedBytes, Consumer<Output> content) {
        return isStuck.test(name) ? new CompletableFuture<>() : make(name, expectedBytes, content);
    }

    @Override
    public CompletableFuture<MemorySegment> find(String name, List<String> neighbours, long expectedBytes) {
        neighboursAsked += neighbours.size();
        return load(name, () -> {
            return fromAny(neighbours, name).orElseThrow(() -> new MissingObjectException(name));
        });
    }

    @Override
    public void release(FileRef file) {
        release(nameOf(file));
    }

    @Override
    public void release(String name) {
        byte[] bytes = open.remove(name);
        if (bytes == null) {
            throw new AssertionError(name + " is released, but isn't open");
        }
        openBytes -= bytes.length;
        // Whoever reads on meets damage.
        Arrays.fill(bytes, (byte) 0x7f);
        files.remove(name);
    }

    @Override
    public CompletableFuture<MemorySegment> spill(byte[] bytes) {
        spilledBytes += bytes.length;
        return life.compute(() -> Arena.ofAuto().allocateFrom(ValueLayout.JAVA_BYTE, bytes));
    }

    @Override
    public DiskWaits waits() {
        return new DiskWaits() {
            @Override
            public long nanos() {
                slowNanos += slow ? 1_000_000 : 0;
                return life.world.nowMillis() * 1_000_000 + slowNanos;
            }

            @Override
            public boolean hasWaited() {
                return evicted;
            }

            @Override
            public <T> CompletableFuture<T> readElsewhere(boolean isBulk, Supplier<T> read) {
                readsElsewhere++;
                return hung ? new CompletableFuture<>() : life.compute(read);
            }
        };
    }

    @Override
    public FakeMemory memory() {
        return memory;
    }

    @Override
    public Shelf shelf() {
        return new Shelf() {
            @Override
            public CompletableFuture<List<Kept>> inherit() {
                return life.compute(() -> {
                    List<Kept> kept = new ArrayList<>();
                    if (!hasInherited) {
                        shelved.forEach((slot, thing) ->
                                kept.add(new Kept(slot, Arrays.copyOf(thing, Math.min(thing.length, HEAD_BYTES)))));
                        lastSlot = shelved.isEmpty() ? 0 : shelved.lastKey();
                    }
                    hasInherited = true;
                    return kept;
                });
            }

            @Override
            public CompletableFuture<long[]> put(List<byte[]> things) {
                return life.compute(() -> things.stream()
                        .mapToLong(thing -> {
                            shelved.put(++lastSlot, thing);
                            return lastSlot;
                        })
                        .toArray());
            }

            @Override
            public CompletableFuture<Set<Long>> lost() {
                return life.compute(() -> Set.copyOf(lostSlots));
            }

            @Override
            public CompletableFuture<byte[]> read(long slot) {
                return life.compute(() -> {
                    byte[] thing = shelved.get(slot);
                    if (thing == null) {
                        throw new AssertionError("slot " + slot + " is read after it was erased");
                    }
                    if (losesShelved || lostSlots.contains(slot)) {
                        throw new CorruptFileException("it fails its checksum");
                    }
                    return thing;
                });
            }

            @Override
            public void erase(long slot) {
                if (shelved.remove(slot) == null) {
                    throw new AssertionError("slot " + slot + " is erased twice");
                }
            }
        };
    }

    @Override
    public long usableBytes() {
        return capacityBytes
                - files.values().stream().mapToLong(bytes -> bytes.length).sum();
    }

    @Override
    public CompletableFuture<Boolean> hasRoomFor(long bytes) {
        return CompletableFuture.completedFuture(bytes <= usableBytes());
    }

    @Override
    public boolean isSound() {
        return sound;
    }

    @Override
    public void deleteLeftovers() {
        files.keySet().removeIf(name -> !open.containsKey(name) && !opening.contains(name));
    }

    /** A file on the disk is its content, then a hash of that. */
    private CompletableFuture<MemorySegment> load(String name, Supplier<byte[]> content) {
        onLoad.accept(name);
        if (open.containsKey(name) || !opening.add(name)) {
            throw new AssertionError(name + " is opened again before its release");
        }
        return life.spawn(() -> {
            try {
                while (hung) {
                    life.sleep(100);
                }
                if (broken) {
                    sound = false;
                    throw ErrorCode.UNAVAILABLE.because("The scratch disk has failed.");
                }
                byte[] kept = files.getOrDefault(name, new byte[Long.BYTES]);
                byte[] bytes = Arrays.copyOf(kept, kept.length - Long.BYTES);
                if (!Arrays.equals(kept, sealed(bytes))) {
                    bytes = content.get();
                    if (bytes.length > usableBytes()) {
                        throw MappedFiles.full("The disk is full.");
                    }
                    files.put(name, sealed(bytes));
                }
                open.put(name, bytes);
                openBytes += bytes.length;
                return MemorySegment.ofArray(bytes);
            } catch (RuntimeException e) {
                // Nobody releases a file that didn't open.
                files.remove(name);
                throw e;
            } finally {
                opening.remove(name);
            }
        });
    }

    private Optional<byte[]> fromAny(List<String> sources, String name) {
        return sources.stream()
                .map(source -> neighbours.apply(source, name))
                .filter(Objects::nonNull)
                .findFirst();
    }

    private byte[] download(FileRef file, Route route) {
        return fromAny(route.neighbours(), nameOf(file)).orElseGet(() -> download(file));
    }

    private byte[] download(FileRef file) {
        byte[] bytes = new byte[file.length()];
        life.await(store.stream(nameOf(file), bytes.length, (_, piece) -> piece.get(bytes)));
        return bytes;
    }

    private static byte[] written(Consumer<Output> content) {
        Encoder bytes = new Encoder();
        content.accept((piece, length) -> bytes.raw(piece, 0, length));
        return bytes.toBytes();
    }

    private static byte[] sealed(byte[] content) {
        return ByteBuffer.allocate(content.length + Long.BYTES)
                .put(content)
                .putLong(new KeyHash(1).of(content))
                .array();
    }

    private static String nameOf(FileRef file) {
        return ObjectNames.of((Address.Stored) file.address());
    }
}
