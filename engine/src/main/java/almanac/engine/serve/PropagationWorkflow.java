package almanac.engine.serve;

import static java.util.Objects.requireNonNull;

import almanac.engine.Node;
import almanac.engine.catalog.Pointer;
import almanac.engine.port.ObjectStore;
import almanac.format.Address;
import almanac.format.Base;
import almanac.format.FileRef;
import almanac.format.KeyedFile;
import almanac.format.Layer;
import almanac.format.OpenLayer;
import almanac.format.Snapshot;
import almanac.format.Table;
import almanac.format.TableView;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes a copy to the snapshot that its pointer names. The diff between two snapshots is the files that one has and the
 * other lacks, so a copy jumps over any number of versions, and repeats and reordering can't happen. Each large file is
 * a checkpoint of its own on the node's disk: after a crash, only those that are missing are fetched.
 */
final class PropagationWorkflow {
    enum Step {
        PLAN,
        FETCH,
        APPLY
    }

    private final Node node;
    private final OpenFiles openFiles;
    private final Copy copy;
    private final Pointer target;
    /** The snapshot and the files that were committed with it. */
    private byte[] fresh = new byte[0];

    PropagationWorkflow(Node node, OpenFiles openFiles, Copy copy, Pointer target) {
        this.node = node;
        this.openFiles = openFiles;
        this.copy = copy;
        this.target = target;
    }

    void run() {
        copy.step = Step.PLAN;
        Table table = plan();
        copy.step = Step.FETCH;
        List<Layer> layers = table.layers();
        Map<FileRef, KeyedFile> files = fetchAndVerify(layers);
        copy.step = Step.APPLY;
        publish(table, apply(table, layers, files), files);
    }

    private Table plan() {
        FileRef stored = target.snapshot();
        int before = target.freshBytes();
        fresh = node.await(node.files().range(stored, -before, before + stored.length(), ObjectStore.Lane.PROMPT));
        Snapshot snapshot = Snapshot.decode(requireNonNull(fromFresh(stored)));
        if (snapshot.base().equals(copy.baseFile)) {
            return new Table(snapshot, copy.base);
        }
        byte[] base = fromFresh(snapshot.base());
        return new Table(
                snapshot,
                Base.decode(
                        base != null
                                ? base
                                : node.await(node.files().readOnce(snapshot.base(), ObjectStore.Lane.PROMPT))));
    }

    private Map<FileRef, KeyedFile> fetchAndVerify(List<Layer> layers) {
        Map<FileRef, KeyedFile> files = new HashMap<>();
        Map<FileRef, CompletableFuture<KeyedFile>> fetches = new LinkedHashMap<>();
        try {
            for (Layer layer : layers) {
                for (FileRef file : layer.files().files()) {
                    KeyedFile held = copy.files.get(file);
                    byte[] bytes = held == null ? fromFresh(file) : null;
                    if (held != null || bytes != null) {
                        files.put(file, held != null ? held : KeyedFile.of(requireNonNull(bytes)));
                    } else {
                        fetches.computeIfAbsent(file, openFiles::acquire);
                    }
                }
            }
            fetches.forEach((file, fetch) -> files.put(file, node.await(fetch)));
            return files;
        } catch (RuntimeException e) {
            // Kept a while, so that the next try finds the files that did arrive.
            node.scheduler().start("release", () -> {
                node.scheduler().sleep(Copies.RETRY_MILLIS * 50);
                fetches.keySet().forEach(openFiles::release);
            });
            throw e;
        }
    }

    private TableView apply(Table table, List<Layer> layers, Map<FileRef, KeyedFile> files) {
        List<OpenLayer> open = new ArrayList<>(layers.size());
        for (Layer layer : layers) {
            open.add(OpenLayer.of(layer, file -> requireNonNull(files.get(file))));
        }
        TableView last = copy.view;
        return new TableView(table.version(), table.schema(), last != null ? last.hash() : table.hash(), open);
    }

    private void publish(Table table, TableView view, Map<FileRef, KeyedFile> files) {
        Map<FileRef, KeyedFile> before = copy.files;
        copy.view = copy.damaged ? null : view;
        copy.files = Map.copyOf(files);
        copy.base = table.base();
        copy.baseFile = table.snapshot().base();
        for (FileRef file : before.keySet()) {
            if (!files.containsKey(file)) {
                openFiles.release(file);
            }
        }
    }

    private byte @Nullable [] fromFresh(FileRef file) {
        if (!(file.address() instanceof Address.Packed at
                && target.snapshot().address() instanceof Address.Packed end)) {
            return null;
        }
        int start = at.offset() - end.offset() + target.freshBytes();
        if (at.claim() != end.claim() || at.pack() != end.pack() || start < 0 || start + file.length() > fresh.length) {
            return null;
        }
        byte[] bytes = Arrays.copyOfRange(fresh, start, start + file.length());
        file.verify(MemorySegment.ofArray(bytes));
        return bytes;
    }
}
