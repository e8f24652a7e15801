package almanac.server.identity;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import almanac.engine.catalog.Pointer;
import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.storage.StoredFiles;
import almanac.format.bytes.CorruptFileException;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import almanac.server.store.ReplicatedObjectStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Neither a recovery nor the first releases leave a record of which store folders they filled. A folder that stands in for an
 * unmounted volume then differs from the real one only by the objects that it lacks. So the first start looks for every table's files.
 */
final class Inheritance {
    private static final int TABLES_AT_ONCE = 32;

    private Inheritance() {}

    /** Whether the map has tables, but names no folder yet. Until it does, only the operator's force makes a folder settled. */
    static boolean isInDoubt(Changes map, List<Testimony> words) {
        return FolderTag.FAMILY.in(map).isEmpty()
                && words.stream().noneMatch(word -> word.standing() == Standing.SETTLED)
                && Pointer.FAMILY.in(map).values().stream().anyMatch(Pointer::exists);
    }

    /** Blocks. Fails with a {@link Refusal} if a file is in no folder, and with {@code UNAVAILABLE} unless all store nodes answer. */
    static void check(Changes map, ObjectStore store) {
        ReplicatedObjectStore nodes = (ReplicatedObjectStore) requireNonNull(store.nodes());
        // Or a node that is still starting would make its objects look damaged.
        nodes.listFolders("", "", 1).join();
        StoredFiles files = new StoredFiles(new Folders(store, nodes));
        Pointer.FAMILY.in(map).entrySet().stream()
                .filter(table -> table.getValue().exists())
                .gather(Gatherers.windowFixed(TABLES_AT_ONCE))
                .forEach(some -> all(some.stream().map(table -> check(files, table.getKey(), table.getValue())))
                        .join());
    }

    private static CompletableFuture<?> check(StoredFiles files, String table, Pointer pointer) {
        return files.readOnce(pointer.snapshot(), Lane.BULK)
                .thenApply(Snapshot::decode)
                .thenCompose(snapshot -> files.readOnce(snapshot.base(), Lane.BULK)
                        .thenApply(base -> new Table(snapshot, Base.decode(base))))
                .thenCompose(read -> all(read.files().stream().map(file -> files.range(file, 0, 1, Lane.BULK))))
                .handle((_, failure) -> switch (failure == null ? null : AlmanacException.unwrap(failure)) {
                    case MissingObjectException _ ->
                        throw new Refusal(
                                "No store node has some files of %s, as when volumes aren't mounted, or weren't under an earlier release. Put back the disks that belong together. If the files are lost, give them up with `almanac cluster force --store` on any store node. After a recovery, recover again, or force all store nodes but two, and at least one"
                                        .formatted(table));
                    case AlmanacException silence -> throw silence;
                    // Damage says nothing about whose the folders are.
                    case null, default -> true;
                });
    }

    private static CompletableFuture<Void> all(Stream<CompletableFuture<?>> calls) {
        return CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
    }

    /** Reads a store whose nodes vouch for no absence yet. An object is missing if no folder has it. */
    private record Folders(ObjectStore store, ReplicatedObjectStore holders) implements ObjectStore {
        @Override
        public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
            return store.get(name, offset, length, lane)
                    .exceptionallyCompose(_ -> list(name, "", 1)
                            .thenCompose(first -> failedFuture(
                                    first.stream().map(Listed::name).anyMatch(name::equals)
                                            ? new CorruptFileException(name + " can't be read")
                                            : new MissingObjectException(name))));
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
}
