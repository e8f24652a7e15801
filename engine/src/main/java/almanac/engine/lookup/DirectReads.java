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

    /** The stored forms of the probe's keys that aren't one exact column. */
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

    private boolean suitsMapped(@Nullable Warmth warmth, int keys) {
        if (decidedNanos == 0) {
            decidedNanos = requireNonNull(copies).diskWaits().nanos() | 1;
            mayReadMapped = copies.areAllInMemory() && mapped.allows(1, decidedNanos);
        }
        return mayReadMapped && (warmth == null || warmth.allows(keys, decidedNanos));
    }

    /** Gives the keys between two numbers their spans, if their queries are {@linkplain Query#isDirect direct} and aren't given up. */
    void read(Queries queries, @Nullable Head[] heads, int firstKey, int endKey) {
        for (int key = firstKey; key < endKey; ) {
            int end = Math.min(endKey, key + keysAtOnce);
            try {
                add(queries, heads, key, end);
            } finally {
                finish(queries);
            }
            key = end;
        }
    }

    private void add(Queries queries, @Nullable Head[] heads, int firstKey, int endKey) {
        byte[] text = queries.keyBytes();
        int[] ends = queries.keyEnds();
        int[] queryOfKey = queries.queryOfKey;
        Query[] all = queries.all;
        for (int key = firstKey, start = queries.keyStart(firstKey); key < endKey; start = ends[key++]) {
            Query query = all[queryOfKey[key]];
            if (query.isDirect) {
                Head head = requireNonNull(heads[queryOfKey[key]]);
                if (head.isMapped && key == query.firstKey && !suitsMapped(head.warmth, query.endKey - key)) {
                    query.isDirect = false;
                    givenUp.set(queryOfKey[key]);
                    continue;
                }
                hasMappedKeys |= head.isMapped;
                if (!head.isPlain) {
                    expectProjection(head);
                }
                KeyKind kind = query.shape().kind;
                if (kind == null) {
                    add(key, head, text, start, ends[key] - start);
                } else {
                    int from = stored.size();
                    kind.writeStored(text, start, ends[key], stored);
                    add(key, head, stored.array(), from, stored.size() - from);
                }
            }
        }
    }

    private void expectProjection(Head head) {
        projections = projections != null ? projections : new Projection[keysAtOnce];
        projections[probe.count()] = head.view.projection();
        hasProjections = true;
    }

    private void add(int key, Head head, byte[] text, int from, int length) {
        long hash = head.hash.of(text, from, length);
        boolean mayBeEdited = (FileLayout.filterMask(hash) & ~head.editWord(hash)) == 0;
        probe.add(key, hash, text, from, length, head.base, mayBeEdited ? head.runs : null);
    }

    private void finish(Queries queries) {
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
            stored.cutTo(0);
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
