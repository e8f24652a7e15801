package almanac.server.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.port.MissingObjectException;
import almanac.server.store.ClosableObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

public final class MemoryStore implements ClosableObjectStore {
    private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

    @Override
    public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
        objects.put(name, content);
        return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
        return find(name).thenApply(bytes -> Arrays.copyOfRange(bytes, (int) offset, (int) offset + length));
    }

    @Override
    public CompletableFuture<Void> stream(String name, long length, Sink sink) {
        return find(name).thenAccept(bytes -> sink.accept(0, ByteBuffer.wrap(bytes)));
    }

    @Override
    public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
        return completedFuture(objects.tailMap(after, false).entrySet().stream()
                .filter(object -> object.getKey().startsWith(prefix))
                .limit(limit)
                .map(object -> new Listed(object.getKey(), object.getValue().length))
                .toList());
    }

    @Override
    public CompletableFuture<Void> delete(List<String> names) {
        names.forEach(objects::remove);
        return CompletableFuture.allOf();
    }

    @Override
    public boolean hasRoomForUploads() {
        return true;
    }

    @Override
    public void close() {}

    private CompletableFuture<byte[]> find(String name) {
        byte[] bytes = objects.get(name);
        return bytes != null
                ? completedFuture(bytes)
                : CompletableFuture.failedFuture(new MissingObjectException(name));
    }
}
