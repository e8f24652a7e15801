package almanac.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table at one version, merged on read. It is immutable, so any thread reads it without a lock. */
public final class TableView {
    private final long version;
    private final Schema schema;
    private final KeyHash hash;
    private final OpenLayer[] edits;
    private final @Nullable OpenLayer base;

    /** The layers come newest first. */
    public TableView(long version, Schema schema, KeyHash hash, List<OpenLayer> layers) {
        this.version = version;
        this.schema = schema;
        this.hash = hash;
        base = !layers.isEmpty() && layers.getLast().kind() == Layer.Kind.BASE ? layers.getLast() : null;
        edits = layers.subList(0, layers.size() - (base == null ? 0 : 1)).toArray(new OpenLayer[0]);
    }

    public long version() {
        return version;
    }

    public Schema schema() {
        return schema;
    }

    public KeyHash hash() {
        return hash;
    }

    public List<OpenLayer> layers() {
        List<OpenLayer> layers = new ArrayList<>(Arrays.asList(edits));
        if (base != null) {
            layers.add(base);
        }
        return layers;
    }

    /**
     * Finds the rows, or returns null if they hold more than {@code maxBytes}. Throws {@link CorruptFileException} if any
     * byte that the answer would rest on is damaged.
     */
    public @Nullable Rows lookup(Keys keys, int maxBytes) {
        Probe probe = new Probe(keys, hash, maxBytes);
        if (edits.length > 0) {
            probe.edits(edits);
        }
        if (base != null) {
            probe.base(base);
        }
        return probe.rows();
    }
}
