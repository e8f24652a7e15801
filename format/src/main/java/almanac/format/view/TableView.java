package almanac.format.view;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.KeyHash;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Keys;
import almanac.format.cells.Projection;
import almanac.format.cells.Rows;
import almanac.format.cells.Schema;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.StripeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table at one version, merged on read. It is immutable, so any thread reads it without a lock. A read throws {@link
 * CorruptFileException} if any byte that it would rest on is damaged, and {@link MissingShardException} if it needs rows that other
 * nodes hold.
 */
public final class TableView {
    private static final OpenLayer[] NO_RUNS = {};

    private final long version;
    private final Supplier<Schema> schema;
    private final Projection projection;
    private final KeyHash hash;
    private final OpenLayer[] runs;
    private final @Nullable OpenLayer base;
    private final @Nullable IndexedRows rows;
    private final boolean mapped;
    private final @Nullable RangeFilter ranges;
    private final @Nullable BaseReads baseReads;

    /** It has the keys of the newest {@link #filteredRuns}. */
    private final @Nullable EditFilter editFilter;

    private final int filteredRuns;

    /** Of rows that are stored as they are shown. The layers come newest first, and the row files, if there are any, lie beneath them. */
    public TableView(long version, Schema schema, KeyHash hash, List<OpenLayer> layers, @Nullable IndexedRows rows) {
        this(version, () -> schema, Projection.NONE, hash, layers, rows);
    }

    /** For columns that may have to be read again. */
    public TableView(
            long version,
            Supplier<Schema> schema,
            Projection projection,
            KeyHash hash,
            List<OpenLayer> layers,
            @Nullable IndexedRows rows) {
        baseReads = null;
        ranges = null;
        editFilter = null;
        filteredRuns = 0;
        this.version = version;
        this.schema = schema;
        this.projection = projection;
        this.hash = hash;
        this.rows = rows;
        base = !layers.isEmpty() && layers.getLast().kind() == Layer.Kind.BASE ? layers.getLast() : null;
        runs = layers.subList(0, layers.size() - (base == null ? 0 : 1)).toArray(NO_RUNS);
        boolean anyMapped = rows != null;
        for (OpenLayer layer : layers) {
            anyMapped |= layer.onHeap() == null && layer.files()[0].bytes().isMapped();
        }
        mapped = anyMapped;
    }

    private TableView(
            TableView same,
            @Nullable RangeFilter ranges,
            @Nullable BaseReads baseReads,
            @Nullable EditFilter editFilter,
            int filteredRuns) {
        this.ranges = ranges;
        this.baseReads = baseReads;
        this.editFilter = editFilter;
        this.filteredRuns = filteredRuns;
        version = same.version;
        schema = same.schema;
        projection = same.projection;
        hash = same.hash;
        runs = same.runs;
        base = same.base;
        rows = same.rows;
        mapped = same.mapped;
    }

    public long version() {
        return version;
    }

    public Schema schema() {
        return schema.get();
    }

    /** {@link #find} and {@link #begin} apply it. All other reads give rows as they are stored. */
    public Projection projection() {
        return projection;
    }

    /** Whether a read may have to wait for the disk. */
    public boolean isMapped() {
        return mapped;
    }

    public KeyHash hash() {
        return hash;
    }

    /** Its keyed files. */
    public List<OpenLayer> layers() {
        List<OpenLayer> layers = new ArrayList<>(Arrays.asList(runs));
        if (base != null) {
            layers.add(base);
        }
        return layers;
    }

    public @Nullable IndexedRows rows() {
        return rows;
    }

    /** The same without so many of its newest layers. */
    public TableView below(int layers) {
        List<OpenLayer> all = layers();
        TableView lower = new TableView(version, schema, projection, hash, all.subList(layers, all.size()), rows);
        return baseReads == null ? lower : lower.through(baseReads);
    }

    /** Finds the rows of as many of the first keys as hold about so many bytes, and of one at least. */
    public Rows lookupFirst(Keys keys, int maxBytes) {
        for (int count = keys.count(); ; count = Math.max(1, count / 4)) {
            Rows found = lookup(keys.first(count), count <= 1 ? Integer.MAX_VALUE : maxBytes);
            if (found != null) {
                return found;
            }
        }
    }

    public @Nullable RangeFilter ranges() {
        return ranges;
    }

    /** The filter has all of its ranges. Without one, a lookup of an address tries every length. */
    public TableView withRanges(RangeFilter filter) {
        return new TableView(this, filter, baseReads, editFilter, filteredRuns);
    }

    /** The filter has all the keys of its newest so many runs. */
    public TableView withEditFilter(EditFilter filter, int ofRuns) {
        return new TableView(this, ranges, baseReads, filter, ofRuns);
    }

    public @Nullable EditFilter editFilter() {
        return editFilter;
    }

    public int filteredRuns() {
        return filteredRuns;
    }

    /** The place of that very layer among the runs that its filter has, from one place on, or -1. A copy's views share their layers. */
    @SuppressWarnings("ReferenceEquality")
    public int placeAmongFiltered(OpenLayer layer, int from) {
        for (int place = from; place < filteredRuns; place++) {
            if (runs[place] == layer) {
                return place;
            }
        }
        return -1;
    }

    /** What its filters take of the heap. */
    public long filterBytes() {
        return (ranges == null ? 0 : ranges.bytes()) + (editFilter == null ? 0 : editFilter.bytes());
    }

    /** One filter's word for all of its runs. */
    public long editWord() {
        long word = 0;
        for (int run = runs.length - 1; run >= 0 && word != OpenLayer.ANY_KEY; run--) {
            word |= runs[run].word();
        }
        return word;
    }

    /** The layers above its base, newest first. The caller leaves the array as it is. */
    public OpenLayer[] runs() {
        return runs;
    }

    /** Whether it is no more than its {@link #runs} over its {@link #onlyBaseFile}, if it has one. */
    public boolean isKeyed() {
        return rows == null && baseReads == null && (base == null || base.files().length == 1);
    }

    public @Nullable KeyedFile onlyBaseFile() {
        return base != null && base.files().length == 1 ? base.fileFor(0) : null;
    }

    /** The same, whose lookups reach its upload's data files only that way. */
    public TableView through(BaseReads reads) {
        return new TableView(this, ranges, reads, editFilter, filteredRuns);
    }

    /** As {@link #lookup}, for keys as users write them, and with rows as the table shows them. */
    public @Nullable Rows find(Keys keys, int maxBytes) {
        KeyKind kind = schema().kind();
        Rows found = kind == null
                ? lookup(keys, maxBytes)
                : kind.match() == KeyKind.Match.CIDR
                        ? new RangeLookup(this, keys).run(maxBytes)
                        : lookup(kind.stored(keys), maxBytes);
        return found == null ? null : projection.shown(found);
    }

    /** Those in which it can answer for any key. */
    public StripeSet stripes() {
        return rows == null ? StripeSet.ALL : rows.stripes();
    }

    /** Whether it has every shard of its file. */
    public boolean isWhole() {
        return rows == null || rows.stripes().isAll();
    }

    /** Begins a {@link #find} in a view that isn't whole. A table of ranges always is. */
    public PartialLookup begin(Keys keys, int maxBytes) {
        KeyKind kind = schema().kind();
        return begin(kind == null ? keys : kind.stored(keys), maxBytes, projection);
    }

    /** The same for a {@link #lookup}. */
    public PartialLookup beginStored(Keys keys, int maxBytes) {
        return begin(keys, maxBytes, Projection.NONE);
    }

    private PartialLookup begin(Keys keys, int maxBytes, Projection shown) {
        IndexedRows held = requireNonNull(rows);
        Probe probe = new Probe(keys, hash, maxBytes, rows == null ? 0 : rows.usualRowBytes());
        probe.runs(runs, editFilter, filteredRuns);
        int[] missing = probe.keepOnly(held.stripes());
        findInBase(probe, keys, maxBytes);
        return new PartialLookup(probe, held.set(), missing, keys, hash, shown);
    }

    /** Finds the rows of stored keys, or returns null if they hold more than {@code maxBytes}. */
    public @Nullable Rows lookup(Keys keys, int maxBytes) {
        Probe probe = new Probe(keys, hash, maxBytes, rows == null ? 0 : rows.usualRowBytes());
        probe.runs(runs, editFilter, filteredRuns);
        findInBase(probe, keys, maxBytes);
        return probe.rows();
    }

    private void findInBase(Probe probe, Keys keys, int maxBytes) {
        if (baseReads != null) {
            int[] places = probe.keepOnly(StripeSet.NONE);
            Rows found = baseReads.find(
                    keys.at(places),
                    maxBytes,
                    some -> new TableView(
                                    version, schema, projection, hash, base == null ? List.of() : List.of(base), rows)
                            .lookup(some, maxBytes));
            if (found == null) {
                probe.giveUp();
            } else {
                probe.takeFileRows(places, found);
            }
        } else if (base != null) {
            probe.base(base, hash);
        } else if (rows != null) {
            probe.base(rows);
        }
    }
}
