package almanac.engine.upload;

import almanac.engine.Node;
import almanac.format.FileRef;
import almanac.format.FileSet;
import almanac.format.KeyHash;
import almanac.format.Layer;
import almanac.format.Slice;
import almanac.format.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** An upload's data files while they are being saved, about in the order of their hashes. Tasks only. */
final class GrowingBase {
    private final Node node;
    private final int partitionBits;
    private final List<CompletableFuture<FileRef>> files;

    GrowingBase(Node node, int partitionBits) {
        this.node = node;
        this.partitionBits = partitionBits;
        this.files = Stream.generate(CompletableFuture<FileRef>::new)
                .limit(1L << partitionBits)
                .toList();
    }

    void add(int partition, FileRef file) {
        files.get(partition).complete(file);
    }

    /** Fails whoever waits for a file that isn't there yet. */
    void abandon() {
        files.forEach(file -> file.completeExceptionally(UploadWorkflow.overtaken()));
    }

    FileSet whole() {
        return new FileSet(files.stream().map(node::await).toList());
    }

    /** Waits for a slice's files. The layers are good only for keys in that slice. */
    List<Layer> layersFor(Slice slice) {
        int first = KeyHash.partition(slice.firstHash(), partitionBits);
        files.subList(first, KeyHash.partition(slice.lastHash(), partitionBits) + 1)
                .forEach(node::await);
        FileRef standIn = node.await(files.get(first));
        return Table.layers(
                List.of(),
                new FileSet(files.stream()
                        .map(file -> file.state() == Future.State.SUCCESS ? file.resultNow() : standIn)
                        .toList()));
    }
}
