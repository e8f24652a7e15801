package almanac.engine.build;

import almanac.engine.admit.Workspace;
import almanac.engine.core.Settings;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.task.Tasks;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Joins the row files of small parts into full ones, without unpacking them. A file costs each copy a fetch, a file of its
 * own and a mapping, however few its rows. Tasks only.
 */
public record RowFileJoiner(Node node, KeyHash hash, Supplier<RowFileWriter> writers) {
    private static final int SMALL_SHARE = 16;
    private static final int JOINS_AT_ONCE = 4;
    private static final int READS_AT_ONCE = 8;

    /** Whether a file is joined with its small neighbours, and so isn't worth fetching ahead. */
    public static boolean isSmall(FileRef file, Settings.Sizes sizes) {
        return file.recordBytes() < sizes.rowFileBytes() / SMALL_SHARE;
    }

    /** The same rows in the same order. */
    public List<FileRef> join(List<FileRef> files) {
        List<List<FileRef>> groups = groups(files);
        Tasks.forEach(node.scheduler(), groups.size(), JOINS_AT_ONCE, index -> {
            if (groups.get(index).size() > 1) {
                List<FileRef> group = groups.get(index);
                long bytes = group.stream().mapToLong(FileRef::length).sum();
                groups.set(index, node.workspace().with(Workspace.ROW_FILES, 2 * bytes, () -> rewrite(group)));
            }
        });
        return groups.stream().flatMap(List::stream).toList();
    }

    /** Small neighbours go together until they fill a file. Any other file is alone. */
    private List<List<FileRef>> groups(List<FileRef> files) {
        List<List<FileRef>> groups = new ArrayList<>();
        long roomBytes = 0;
        for (FileRef file : files) {
            boolean isSmall = isSmall(file, node.sizes());
            if (!isSmall || roomBytes <= 0) {
                groups.add(new ArrayList<>());
                roomBytes = isSmall ? node.sizes().rowFileBytes() : 0;
            }
            groups.getLast().add(file);
            roomBytes -= file.recordBytes();
        }
        return groups;
    }

    private List<FileRef> rewrite(List<FileRef> group) {
        RowFile.Frames[] frames = new RowFile.Frames[group.size()];
        Tasks.forEach(node.scheduler(), frames.length, READS_AT_ONCE, index -> {
            FileRef file = group.get(index);
            byte[] bytes = node.await(node.files().readOnce(file, Lane.BULK));
            frames[index] = node.compute(() -> RowFile.unseal(file, bytes, hash));
        });
        try (RowFileWriter writer = writers.get()) {
            List.of(frames).forEach(writer::add);
            return writer.finish();
        }
    }
}
