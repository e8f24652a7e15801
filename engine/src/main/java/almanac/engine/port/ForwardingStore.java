package almanac.engine.port;

import almanac.format.bytes.BufferList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A store that leaves all to another. A subclass overrides what it does differently. */
public abstract class ForwardingStore implements ObjectStore {
    protected final ObjectStore store;

    protected ForwardingStore(ObjectStore store) {
        this.store = store;
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
        return store.put(name, content, lane);
    }

    @Override
    public CompletableFuture<Boolean> putInPieces(String name, BufferList content) {
        return store.putInPieces(name, content);
    }

    @Override
    public int quickestOf(List<String> names, int bytes) {
        return store.quickestOf(names, bytes);
    }

    @Override
    public CompletableFuture<Void> putToFreeRoom(String name, byte[] content, Relief relief) {
        return store.putToFreeRoom(name, content, relief);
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
    public CompletableFuture<Void> delete(List<String> names) {
        return store.delete(names);
    }

    @Override
    public boolean hasRoomForUploads() {
        return store.hasRoomForUploads();
    }

    @Override
    public boolean isDear() {
        return store.isDear();
    }

    @Override
    public @Nullable StoreNodes nodes() {
        return store.nodes();
    }

    @Override
    public boolean seemsWritable() {
        return store.seemsWritable();
    }
}
