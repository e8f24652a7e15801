package almanac.engine.simulation;

import almanac.engine.clean.StoredMaps;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The object store. Besides saved objects it has frail ones, as if on one replica only: what a failed put left, or what
 * came back after its deletion. Those are listed, can't always be read, and may vanish.
 */
final class FakeObjects {
    private static final long TIMEOUT_MILLIS = 5000;
    private static final long HAUNT_MILLIS = 8000;
    private static final int BLOCK_BYTES = 4096;

    boolean hasRoom = true;
    /** While set, only the puts that free room are taken. */
    boolean isFull;

    /** While not set, it is too full even for the cleaner's map. */
    boolean takesMaps = true;

    /** A bucket is not probed, so it seems up to a node that is cut off until that has called it. */
    boolean isProbed = true;

    private boolean isDear;
    private final World world;
    private final Network network;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Set<String> frail = new HashSet<>();
    private final Set<String> rotten = new HashSet<>();
    private final Set<String> withBadBlock = new HashSet<>();
    private final Set<String> condemned = new HashSet<>();
    private final List<Runnable> deletionWatchers = new ArrayList<>();

    FakeObjects(World world, Network network) {
        this.world = world;
        this.network = network;
    }

    void afterEachDeletion(Runnable watcher) {
        deletionWatchers.add(watcher);
    }

    List<String> names(String prefix) {
        return objects.tailMap(prefix).keySet().stream()
                .takeWhile(name -> name.startsWith(prefix))
                .toList();
    }

    /** A file's bytes, at once. It is a violation if they aren't saved for good. */
    byte[] read(FileRef file) {
        byte[] bytes = switch (file.address()) {
            case Address.Inline _ -> throw new AssertionError("a saved snapshot names a file that was never stored");
            case Address.Stored stored -> saved(ObjectNames.of(stored), 0, file);
            case Address.Packed(long claim, int pack, int offset) ->
                isSaved(segmentOf(claim))
                        ? saved(segmentOf(claim), pack + offset, file)
                        : saved(ObjectNames.pack(claim, pack), offset, file);
        };
        file.verify(MemorySegment.ofArray(bytes));
        return bytes;
    }

    /** In its first form that is saved. */
    private String segmentOf(long claim) {
        String first = ObjectNames.segment(claim);
        return names(first).stream().filter(this::isSaved).findFirst().orElse(first);
    }

    /** Destroys one file. In a pack it leaves zeros, as a short segment would. */
    void lose(FileRef file) {
        world.hasDamage = true;
        if (file.address() instanceof Address.Packed(long claim, int pack, int offset)) {
            boolean folded = isSaved(ObjectNames.segment(claim));
            int from = folded ? pack + offset : offset;
            Arrays.fill(
                    objects.get(folded ? ObjectNames.segment(claim) : ObjectNames.pack(claim, pack)),
                    from,
                    from + file.length(),
                    (byte) 0);
        } else {
            loseObject(ObjectNames.of((Address.Stored) file.address()));
        }
    }

    /** As when a later put under the same name has won. */
    void overwrite(String name, byte[] content) {
        objects.put(name, content);
    }

    void loseObject(String object) {
        world.hasDamage = true;
        objects.remove(object);
    }

    /** Gives a file that is an object of its own a bad block in its middle, which only a read of that block finds. */
    void rot(FileRef file) {
        rot(ObjectNames.of((Address.Stored) file.address()));
    }

    void rot(String name) {
        world.hasDamage = true;
        rotten.add(name);
    }

    /** Fails the reads that touch the 4 KiB block in an object's middle. */
    void rotBlock(String name) {
        world.hasDamage = true;
        withBadBlock.add(name);
    }

    /** Fails every read of an object, as a store node does once it has found damage in it. */
    void condemn(String name) {
        world.hasDamage = true;
        condemned.add(name);
    }

    /** As when a disk's errors pass. */
    void mend(String name) {
        condemned.remove(name);
        withBadBlock.remove(name);
    }

    /** While set, every read is answered as if all copies were corrupt, as after long read errors. */
    boolean isUnreadable;

    /** The processes whose probes of the store go unanswered. */
    final Set<Life> outOfReachOf = new HashSet<>();

    /** A slow store needs longer for more than this than the prompt lane waits. */
    int mostPromptBytes = Integer.MAX_VALUE;

    ObjectStore portOf(Life life) {
        return new ObjectStore() {
            private boolean hasCalledInACut;

            @Override
            public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
                return transfer(lane, content.length, "put " + name, () -> {
                    if (isFull) {
                        throw ErrorCode.STORAGE_FULL.because("the disk is full");
                    }
                    return store(name, content);
                });
            }

            @Override
            public CompletableFuture<Void> putToFreeRoom(String name, byte[] content, Relief relief) {
                return call("put " + name, () -> {
                    if (!takesMaps && name.startsWith(StoredMaps.PREFIX)) {
                        throw ErrorCode.STORAGE_FULL.because("the disk is full");
                    }
                    return store(name, content);
                });
            }

            @Override
            public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
                return transfer(
                        lane,
                        length,
                        (length == 1 ? "probe " : "get ") + name,
                        () -> range(name, (int) offset, length));
            }

            @Override
            public CompletableFuture<Void> stream(String name, long length, Sink sink) {
                return call("stream " + name, () -> range(name, 0, (int) length))
                        .thenAccept(bytes -> sink.accept(0, ByteBuffer.wrap(bytes)));
            }

            @Override
            public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
                return call(
                        "list " + prefix,
                        () -> names(prefix).stream()
                                .filter(name -> name.compareTo(after) > 0 && (isSaved(name) || world.dice.chance(0.8)))
                                .limit(Math.min(limit, world.dice.oneOf(20, limit)))
                                .map(name -> new Listed(name, objects.get(name).length))
                                .toList());
            }

            @Override
            public CompletableFuture<Void> delete(List<String> names) {
                return call("delete " + String.join(" ", names), () -> remove(names));
            }

            @Override
            public boolean hasRoomForUploads() {
                return hasRoom;
            }

            @Override
            public boolean isDear() {
                return isDear;
            }

            @Override
            public boolean seemsWritable() {
                return !outOfReachOf.contains(life)
                        && !(network.far.contains(life.id)
                                && network.isCut(life.id, Network.STORE)
                                && (isProbed || hasCalledInACut));
            }

            private <T> CompletableFuture<T> transfer(Lane lane, int bytes, String what, Supplier<T> effect) {
                return lane == Lane.PROMPT && bytes > mostPromptBytes
                        ? network.call(life, Network.STORE, what, TIMEOUT_MILLIS, _ -> {})
                        : call(what, effect);
            }

            private <T> CompletableFuture<T> call(String what, Supplier<T> effect) {
                hasCalledInACut = network.isCut(life.id, Network.STORE);
                return network.call(life, Network.STORE, what, TIMEOUT_MILLIS, reply -> {
                    try {
                        reply.complete(effect.get());
                    } catch (AlmanacException | MissingObjectException e) {
                        reply.completeExceptionally(e);
                    }
                });
            }
        };
    }

    /** It is a violation unless the object is saved for good. */
    byte[] saved(String name) {
        if (!isSaved(name)) {
            throw new AssertionError("the object " + name + " is needed, but isn't saved");
        }
        return objects.get(name);
    }

    boolean isSaved(String name) {
        return objects.containsKey(name) && !frail.contains(name);
    }

    private byte[] saved(String name, int offset, FileRef file) {
        return Arrays.copyOfRange(saved(name), offset, offset + file.length());
    }

    private Void store(String name, byte[] content) {
        if (world.dice.chance(network.weather.lost())) {
            haunt(name, content);
            throw Network.unavailable("a replica");
        }
        if (!objects.containsKey(name) || world.dice.chance(0.5)) {
            objects.put(name, content);
        }
        frail.remove(name);
        return null;
    }

    private byte[] range(String name, int offset, int length) {
        byte[] content = objects.get(name);
        if (content == null || (frail.contains(name) && world.dice.chance(0.3))) {
            throw new MissingObjectException(name);
        }
        if (offset + length > content.length) {
            // What a segment that was folded anew from packs that came back does to a reader of expired history.
            throw new MissingObjectException(name);
        }
        int block = content.length / 2 / BLOCK_BYTES * BLOCK_BYTES;
        if (isUnreadable
                || (withBadBlock.contains(name) && offset < block + BLOCK_BYTES && block < offset + length)
                || condemned.contains(name)
                || (rotten.contains(name) && offset <= content.length / 2 && content.length / 2 < offset + length)) {
            throw Network.unavailable("a sound replica").with(ObjectStore.ALL_CORRUPT, true);
        }
        return Arrays.copyOfRange(content, offset, offset + length);
    }

    private Void remove(List<String> names) {
        for (String name : names) {
            byte[] content = objects.remove(name);
            frail.remove(name);
            if (content != null && world.dice.chance(network.weather.haunted())) {
                world.after(1000 * world.dice.spread(HAUNT_MILLIS), () -> haunt(name, content));
            }
        }
        deletionWatchers.forEach(Runnable::run);
        return null;
    }

    private void haunt(String name, byte[] content) {
        if (objects.putIfAbsent(name, content) != null) {
            return;
        }
        world.note(Network.STORE, "has one replica of " + name);
        frail.add(name);
        world.after(1000 * world.dice.spread(HAUNT_MILLIS), () -> {
            // It is either repaired or lost.
            if (frail.remove(name) && world.dice.chance(0.5)) {
                objects.remove(name);
            }
        });
    }

    /** Nodes heed that when they start, so they all start again. */
    void becomeBucket(Cluster cluster) {
        isDear = true;
        cluster.machines.forEach(Machine::crash);
        cluster.machines.forEach(Machine::start);
        cluster.within(
                15_000,
                "all nodes are ready",
                () -> cluster.machines.stream().allMatch(machine -> machine.engine.isReady()));
    }
}
