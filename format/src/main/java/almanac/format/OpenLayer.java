package almanac.format;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A layer whose files are all in memory or mapped. */
public record OpenLayer(Layer.Kind kind, KeyedFile[] files) {
    public static OpenLayer of(Layer layer, Function<FileRef, KeyedFile> open) {
        List<FileRef> refs = layer.files().files();
        KeyedFile[] files = new KeyedFile[refs.size()];
        Arrays.setAll(files, index -> open.apply(refs.get(index)));
        return new OpenLayer(layer.kind(), files);
    }

    public KeyedFile fileFor(long hash) {
        return files[KeyHash.partition(hash, Integer.numberOfTrailingZeros(files.length))];
    }

    /** The slice must lie within one file. */
    public Fragment fragment(Slice slice) {
        KeyedFile file = fileFor(slice.firstHash());
        int from = (int) file.bucketBounds(slice.firstHash());
        int to = (int) (file.bucketBounds(slice.lastHash()) >>> 32);
        return new Fragment(kind, file.copy(KeyedFile.span(from, to - from)), 0, to - from);
    }
}
