package almanac.engine.serve;

import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.ObjectStore;
import almanac.format.Address;
import almanac.format.FileRef;
import almanac.format.KeyedFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The files that a serving node has at hand, each for as long as some view or staging uses it. */
final class OpenFiles {
    /** A process may have only some 65,000. Files beyond these live on the heap, as small ones do. */
    private static final int MAX_MAPS = 40_000;

    private static final class Open {
        final CompletableFuture<KeyedFile> file;
        final boolean mapped;
        int users;

        Open(CompletableFuture<KeyedFile> file, boolean mapped) {
            this.file = file;
            this.mapped = mapped;
        }
    }

    private final Node node;
    private final MappedFiles disk;
    /** Only objects of their own. A file in a pack is small, and belongs to the one view that read it. */
    private final Map<FileRef, Open> open = new HashMap<>();

    private int maps;

    OpenFiles(Node node, MappedFiles disk) {
        this.node = node;
        this.disk = disk;
    }

    /** Each call is matched by one {@link #release}, even if the future fails. */
    CompletableFuture<KeyedFile> acquire(FileRef file, MappedFiles.Route route) {
        if (!(file.address() instanceof Address.Stored)) {
            return read(file);
        }
        Open entry = open.get(file);
        if (entry == null || entry.file.isCompletedExceptionally()) {
            int users = entry == null ? 0 : entry.users;
            maps -= entry != null && entry.mapped ? 1 : 0;
            entry = load(file, route);
            entry.users = users;
            open.put(file, entry);
        }
        entry.users++;
        return entry.file;
    }

    /** Acquires those of a table's files that aren't in the map yet, and adds them to it. */
    void acquireAll(TableName table, List<FileRef> files, Map<FileRef, CompletableFuture<KeyedFile>> into) {
        List<String> holders = files.stream().anyMatch(LateRoutes::isData)
                ? node.placement(table).holders()
                : List.of();
        LateRoutes.plan(files, node.id(), holders, node.members()::isLive, node.scheduler()::random)
                .forEach((file, route) -> into.computeIfAbsent(file, _ -> acquire(file, route)));
    }

    /** Onto the heap, with nothing to release. Any thread may call this. */
    CompletableFuture<KeyedFile> read(FileRef file) {
        return node.files().readOnce(file, ObjectStore.Lane.PROMPT).thenApply(KeyedFile::of);
    }

    void release(FileRef file) {
        Open entry = open.get(file);
        if (entry == null || --entry.users > 0) {
            return;
        }
        if (entry.file.isDone()) {
            close(file, entry);
        } else {
            node.scheduler().start("release", () -> {
                node.await(entry.file.handle((_, _) -> true));
                if (entry.users == 0 && entry.equals(open.get(file))) {
                    close(file, entry);
                }
            });
        }
    }

    private Open load(FileRef file, MappedFiles.Route route) {
        // ZGC keeps arrays over 256 KiB in pages of 32 MiB, and a lookup that has to move one may wait for such a page.
        if (file.length() < node.sizes().inlineBytes() || maps >= MAX_MAPS) {
            return new Open(read(file), false);
        }
        maps++;
        return new Open(disk.open(file, route), true);
    }

    private void close(FileRef file, Open entry) {
        open.remove(file);
        if (entry.mapped) {
            maps--;
            if (!entry.file.isCompletedExceptionally()) {
                disk.release(file);
            }
        }
    }
}
