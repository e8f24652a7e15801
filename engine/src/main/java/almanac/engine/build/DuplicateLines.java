package almanac.engine.build;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.admit.Workspace;
import almanac.engine.core.AlmanacException;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.Received;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds the lines of two differing rows with one key, by reading an upload's row files again. */
public final class DuplicateLines {
    private static final int FILES_AT_ONCE = 4;

    /** A row of the key, by its number in its file. */
    private record Hit(int row, byte[] cells) {}

    private record Located(int part, long firstRow, FileRef file) {}

    private DuplicateLines() {}

    /** The same refusal, with the lines if both are known. */
    public static AlmanacException locate(Node node, AlmanacException refusal, List<Received> parts) {
        if (parts.stream().anyMatch(part -> part.repeated() != null)) {
            // The rows that were only marked have left no trace of their lines.
            return refusal;
        }
        String key = String.valueOf(refusal.problem().details().get("key"));
        byte[] wanted = key.getBytes(UTF_8);
        byte[] firstCells = null;
        Duplicates.Place first = null;
        Deque<CompletableFuture<List<Hit>>> ahead = new ArrayDeque<>();
        List<Located> files = withKnownLines(parts);
        for (int index = 0; index < files.size(); index++) {
            while (ahead.size() < FILES_AT_ONCE && index + ahead.size() < files.size()) {
                FileRef file = files.get(index + ahead.size()).file();
                ahead.add(node.scheduler()
                        .spawn(() -> node.workspace().with(Workspace.ROW_FILES, file.length(), () -> {
                            byte[] bytes = node.await(node.files().readOnce(file, ObjectStore.Lane.BULK));
                            return node.compute(() -> hits(file, bytes, wanted));
                        })));
            }
            Located file = files.get(index);
            for (Hit hit : node.await(ahead.remove())) {
                Duplicates.Place place = new Duplicates.Place(
                        file.part(), parts.get(file.part() - 1).lines().lineOf(file.firstRow() + hit.row()));
                if (first == null) {
                    first = place;
                    firstCells = hit.cells();
                } else if (!Arrays.equals(firstCells, hit.cells())) {
                    return first.line() == 0 || place.line() == 0 ? refusal : Duplicates.refusal(key, first, place);
                }
            }
        }
        return refusal;
    }

    private static List<Located> withKnownLines(List<Received> parts) {
        List<Located> files = new ArrayList<>();
        for (int part = 1; part <= parts.size(); part++) {
            long row = 0;
            for (FileRef file : parts.get(part - 1).files()) {
                if (row < parts.get(part - 1).lines().rows()) {
                    files.add(new Located(part, row, file));
                }
                row += file.rows();
            }
        }
        return files;
    }

    /** The key's first row in the file, and the first that differs from that. */
    private static List<Hit> hits(FileRef file, byte[] bytes, byte[] key) {
        List<Hit> hits = new ArrayList<>();
        int[] row = {0};
        RowFile.read(file, bytes, at -> {
            for (; at.next(); row[0]++) {
                if (hits.size() < 2
                        && at.hasKey(key)
                        && (hits.isEmpty() || !Arrays.equals(hits.getFirst().cells(), at.value()))) {
                    hits.add(new Hit(row[0], at.value()));
                }
            }
        });
        return hits;
    }
}
