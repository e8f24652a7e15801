package almanac.engine.lookup;

import static java.util.Objects.requireNonNull;

import almanac.engine.copy.Copies;
import almanac.engine.copy.Head;
import almanac.engine.copy.Warmth;
import almanac.engine.core.Limits;
import almanac.engine.port.DiskWaits;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyKind;
import almanac.format.cells.Projection;
import almanac.format.keyed.FileLayout;
import almanac.format.view.MixedProbe;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Reads the keys of a {@link Pass} whose heads are {@linkplain Head#isDirect direct}, some at a time. One thread at a time. */
final class DirectReads {
    private final @Nullable Copies copies;

    /** Of all such reads of mapped files on this node. Once they wait for the disk, the views find out whose files those are. */
    private final Warmth mapped;

    private final MixedProbe probe;

    /** The queries that must be read through their views after all: for large rows, for damage, or for the disk. */
    private final BitSet givenUp;

    /** The stored form of a key that isn't one exact column. */
    private final Encoder stored = new Encoder(32);

    /** For each key in the probe, what turns its stored row into the shown one, if that takes anything. Null until one does. */
    private @Nullable Projection @Nullable [] projections;

    private boolean hasProjections;
    private final int keysAtOnce;
    private boolean hasMappedKeys;
    private boolean mayReadMapped;

    /** When that was decided, or 0 if it is yet to be. */
    private long decidedNanos;

    DirectReads(@Nullable Copies copies, Warmth mapped, int keysAtOnce, BitSet givenUp) {
        this.copies = copies;
        this.mapped = mapped;
        this.givenUp = givenUp;
        this.keysAtOnce = keysAtOnce;
        probe = new MixedProbe(keysAtOnce);
    }

    /** Whether it takes so many keys of that head. */
    boolean suits(Head head, int keys) {
        return head.isDirect && (!head.isMapped || suitsMapped(head.warmth, keys));
    }

    private boolean suitsMapped(@Nullable Warmth warmth, int keys) {
        if (decidedNanos == 0) {
            decidedNanos = requireNonNull(copies).diskWaits().nanos() | 1;
            mayReadMapped = copies.areAllInMemory() && mapped.allows(1, decidedNanos);
        }
        return mayReadMapped && (warmth == null || warmth.allows(keys, decidedNanos));
    }

    /** The keys between two numbers have their spans after {@link #finish}, unless their query has been given up. */
    void add(Queries queries, Head head, int firstKey, int endKey) {
        byte[] text = queries.keyBytes();
        int[] ends = queries.keyEnds();
        KeyKind kind = requireNonNull(head.shape).kind;
        for (int key = firstKey, start = queries.keyStart(firstKey); key < endKey; start = ends[key++]) {
            hasMappedKeys |= head.isMapped;
            if (!head.isPlain) {
                projections = projections != null ? projections : new Projection[keysAtOnce];
                projections[probe.count()] = head.view.projection();
                hasProjections = true;
            }
            if (kind != null) {
                kind.writeStored(text, start, ends[key], stored.cutTo(0));
            }
            if (kind == null
                    ? add(key, head, text, start, ends[key] - start)
                    : add(key, head, stored.array(), 0, stored.size())) {
                finish(queries);
            }
        }
    }

    private boolean add(int key, Head head, byte[] text, int from, int length) {
        long hash = head.hash.of(text, from, length);
        boolean mayBeEdited = FileLayout.passes(FileLayout.filterMask(hash), head.editWord(hash)) != 0;
        return probe.add(key, hash, text, from, length, head.base, mayBeEdited ? head.runs : null);
    }

    void finish(Queries queries) {
        DiskWaits disk = hasMappedKeys ? requireNonNull(copies).diskWaits() : null;
        long startNanos = disk == null ? 0 : disk.nanos();
        int count = probe.count();
        int done = 0;
        try {
            done = queries.room() < 0 ? 0 : probe.find(queries.spans, queries.found, queries.room());
            queries.spentBytes += done < count ? Limits.LIGHT_BYTES : 0;
        } catch (CorruptFileException | InternalError | IllegalStateException _) {
            // The error is how Java reports a mapped page that can't be read. Each view will tell whether it is at
            // fault.
        } finally {
            for (int left = done; left < count; left++) {
                givenUp.set(queries.queryOf(probe.key(left)));
            }
            if (hasProjections) {
                project(queries, done);
            }
            probe.clear();
            hasMappedKeys = false;
            decidedNanos = 0;
        }
        if (disk != null) {
            mapped.noteRead(disk, startNanos, count);
        }
    }

    /** The rows of the probe's first so many keys. */
    private void project(Queries queries, int count) {
        @Nullable Projection[] all = requireNonNull(projections);
        for (int place = 0; place < count; place++) {
            Projection projection = all[place];
            if (projection != null) {
                int key = probe.key(place);
                queries.spans[key] = queries.found.keepShown(queries.spans[key], projection);
            }
        }
        Arrays.fill(all, null);
        hasProjections = false;
    }
}
