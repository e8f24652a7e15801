package almanac.server.identity;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import almanac.engine.catalog.Pointer;
import almanac.engine.clean.StoredMaps;
import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.storage.StoredFiles;
import almanac.format.bytes.CorruptFileException;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import almanac.server.store.ReplicatedObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads a store whose nodes vouch for no absence yet. An object is missing if no node that answers has it in its folder. */
final class Folders implements ObjectStore {
    private static final int TABLES_AT_ONCE = 32;

    private final ObjectStore store;
    private final ReplicatedObjectStore holders;

    Folders(ObjectStore store) {
        this.store = store;
        this.holders = (ReplicatedObjectStore) requireNonNull(store.nodes());
    }

    /** Blocks, and fails with {@code UNAVAILABLE} unless all store nodes answer. */
    void requireAll() {
        holders.requireAllFolders().join();
    }

    /** The latest of the {@link StoredMaps} after that revision. Blocks, and fails with {@code UNAVAILABLE} if silent nodes may hide it. */
    Optional<Changes> mapAfter(long revision) {
        holders.requireFoldersOfEveryObject().join();
        Optional<Changes> map = StoredMaps.latestAfter(revision, this, CompletableFuture::join);
        holders.requireFoldersOfEveryObject().join();
        return map;
    }

    /** One of those tables that names a missing file. Blocks. */
    Optional<String> findIncomplete(Stream<Map.Entry<String, Pointer>> tables) {
        StoredFiles files = new StoredFiles(this);
        return tables.map(table -> Map.entry(table.getKey(), lacksFiles(files, table.getValue())))
                .gather(Gatherers.windowFixed(TABLES_AT_ONCE))
                .flatMap(List::stream)
                .filter(table -> table.getValue().join())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private static CompletableFuture<Boolean> lacksFiles(StoredFiles files, Pointer pointer) {
        return files.readOnce(pointer.snapshot(), Lane.BULK)
                .thenApply(Snapshot::decode)
                .thenCompose(snapshot -> files.readOnce(snapshot.base(), Lane.BULK)
                        .thenApply(base -> new Table(snapshot, Base.decode(base))))
                .thenCompose(read -> CompletableFuture.allOf(read.files().stream()
                        .map(file -> files.range(file, 0, 1, Lane.BULK))
                        .toArray(CompletableFuture[]::new)))
                .handle((_, failure) -> switch (failure == null ? null : AlmanacException.unwrap(failure)) {
                    case MissingObjectException _ -> true;
                    case AlmanacException silence -> throw silence;
                    // Damage says nothing about whose the folders are.
                    case null, default -> false;
                });
    }

    /** A listed object gets a second read, since its node may have been starting during the first. */
    @Override
    public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
        return store.get(name, offset, length, lane)
                .exceptionallyCompose(_ -> list(name, "", 1)
                        .thenCompose(first -> first.stream().map(Listed::name).anyMatch(name::equals)
                                ? store.get(name, offset, length, lane)
                                        .exceptionallyCompose(
                                                _ -> failedFuture(new CorruptFileException(name + " can't be read")))
                                : failedFuture(new MissingObjectException(name))));
    }

    @Override
    public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
        return holders.listFolders(prefix, after, limit);
    }

    @Override
    public CompletableFuture<Void> stream(String name, long length, Sink sink) {
        return store.stream(name, length, sink);
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Void> delete(List<String> names) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasRoomForUploads() {
        return false;
    }
}
