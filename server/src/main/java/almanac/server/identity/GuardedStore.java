package almanac.server.identity;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.StoreNodes;
import almanac.format.bytes.BufferList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A store that only a node with a vetted map can change. It is no ForwardingStore, so that a new way to write cannot pass unguarded. */
record GuardedStore(ObjectStore store, VettedMap map) implements ObjectStore {
    @Override
    public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
        AlmanacException obstacle = map.obstacle();
        return obstacle == null ? store.put(name, content, lane) : CompletableFuture.failedFuture(obstacle);
    }

    @Override
    public CompletableFuture<Boolean> putInPieces(String name, BufferList content) {
        AlmanacException obstacle = map.obstacle();
        return obstacle == null ? store.putInPieces(name, content) : CompletableFuture.failedFuture(obstacle);
    }

    @Override
    public int quickestOf(List<String> names, int bytes) {
        return store.quickestOf(names, bytes);
    }

    @Override
    public CompletableFuture<Void> putToFreeRoom(String name, byte[] content, Relief relief) {
        AlmanacException obstacle = map.obstacle();
        return obstacle == null ? store.putToFreeRoom(name, content, relief) : CompletableFuture.failedFuture(obstacle);
    }

    /** The mark goes first, so that no map which still names these objects can ever start on this store. */
    @Override
    public CompletableFuture<Void> delete(List<String> names) {
        AlmanacException obstacle = map.obstacle();
        return obstacle == null
                ? map.confirm(requireNonNull(map.followed())).thenCompose(_ -> store.delete(names))
                : CompletableFuture.failedFuture(obstacle);
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
        return store.get(name, offset, length, lane);
    }

    @Override
    public CompletableFuture<Void> stream(String name, long length, Sink sink) {
        return store.stream(name, length, sink);
    }

    @Override
    public CompletableFuture<Void> check(String name, long length) {
        return store.check(name, length);
    }

    @Override
    public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
        return store.list(prefix, after, limit);
    }

    @Override
    public @Nullable StoreNodes nodes() {
        return store.nodes();
    }

    @Override
    public boolean hasRoomForUploads() {
        return store.hasRoomForUploads();
    }

    @Override
    public boolean seemsWritable() {
        return store.seemsWritable();
    }

    @Override
    public boolean isDear() {
        return store.isDear();
    }
}
