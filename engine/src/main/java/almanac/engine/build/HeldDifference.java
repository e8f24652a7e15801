package almanac.engine.build;

import almanac.engine.admit.Workspace;
import almanac.engine.node.Node;
import almanac.engine.protocol.Received;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.RecordSorter;
import almanac.format.keyed.Slice;
import almanac.format.rows.PackedFrame;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.Table;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What the comparison of a file in one request has found. No other builder can take such an upload over, so its {@link Repeats} are
 * not written down, and its new rows are sorted as they come, while the {@link Outbox} has room for that. Tasks only.
 */
public final class HeldDifference implements AutoCloseable {
    /** It practises when the new rows reach this part of the most that it sorts, and again at twice as many. */
    private static final int PRACTICE_SHARE = 8;

    private static final int PRACTICE_BITS = 2;

    /** The rows that are gone are named whenever the file has passed this part of the previous one. */
    private static final int NAMING_SHARE = 32;

    private final Node node;
    private final PreviousFile previous;
    private final Outbox outbox;
    private final KeyHash hash;
    private final long mostBytes;
    private final Repeats repeats = new Repeats();
    private final Deque<CompletableFuture<Boolean>> sorting = new ArrayDeque<>();
    private @Nullable RecordSorter sorter;
    private @Nullable FileRef token;
    private boolean hasBegun;
    private long sorterBytes;
    private long rowSetId;
    private int practices;
    private int namedFiles;
    private CompletableFuture<Boolean> naming = CompletableFuture.completedFuture(true);

    /** @param mostBytes of new rows' records that it sorts */
    HeldDifference(Node node, PreviousFile previous, Outbox outbox, KeyHash hash, long mostBytes) {
        this.previous = previous;
        this.node = node;
        this.outbox = outbox;
        this.hash = hash;
        this.mostBytes = mostBytes;
    }

    public Repeats repeats() {
        return repeats;
    }

    /** As {@link Repeats#of}. */
    public Repeats repeats(Table compared) {
        Repeats.requireRowSet(compared, rowSetId);
        return repeats;
    }

    /** Takes the new rows of every chunk. */
    public void sort(Matched chunk) {
        if (!hasBegun && chunk.repeated() != null) {
            sorter = Difference.sorterFor(node, hash, mostBytes);
        }
        hasBegun |= chunk.repeated() != null || chunk.fresh().rows() > 0;
        RecordSorter target = sorter;
        if (target == null) {
            return;
        }
        long bytes = Workspace.sorterBytes(chunk.fresh().recordBytes());
        sorterBytes += bytes;
        outbox.gather(bytes);
        if (sorterBytes > Workspace.sorterBytes(mostBytes) || outbox.isCrowded()) {
            close();
            return;
        }
        while (!sorting.isEmpty() && sorting.element().isDone()) {
            node.await(sorting.remove());
        }
        // The frames themselves may have been saved and released by then.
        List<PackedFrame> frames =
                chunk.fresh().frames().stream().map(PackedFrame::copy).toList();
        sorting.add(node.scheduler().compute(() -> {
            frames.forEach(frame -> frame.read(target::addAll));
            return true;
        }));
        if (practices < 2 && sorterBytes >= Workspace.sorterBytes(mostBytes / PRACTICE_SHARE) << practices) {
            Slice slice = new Slice(Math.min(PRACTICE_BITS + practices++, target.bits()), 0);
            node.scheduler()
                    .start(
                            "practise a difference",
                            () -> Tasks.attempt("practise a difference", () -> practise(target, slice)));
        }
    }

    /** Follows each chunk into the {@link #repeats}. It gives up once the file proves to be in another order, or a call fails. */
    public void nameGone(Matched chunk) {
        PreviousFile.Open open = previous.openSoFar();
        RoaringBitmap latest = chunk.repeated();
        if (open == null || sorter == null || latest == null || latest.isEmpty() || !naming.getNow(false)) {
            return;
        }
        RowSet set = open.file().rowSet();
        int from = namedFiles;
        int to = from + Math.ceilDiv(set.files().size(), NAMING_SHARE);
        if (set.firstRow(to) > Integer.toUnsignedLong(latest.first())) {
            return;
        }
        namedFiles = to;
        repeats.finish(node.scheduler());
        RoaringBitmap repeated = repeats.rows().selectRange(set.firstRow(from), set.firstRow(to));
        RoaringBitmap replaced = repeats.replacedSoFar().selectRange(set.firstRow(from), set.firstRow(to));
        naming = node.scheduler()
                .spawn(() -> previous.nameGoneAhead(open, from, to, repeated, replaced))
                .exceptionally(_ -> false);
    }

    private void practise(RecordSorter rows, Slice slice) {
        PreviousFile.Open open = previous.openedAhead();
        if (open != null && sorter != null) {
            Difference.practise(node, open, node.compute(() -> rows.copyOf(slice)), slice);
        }
    }

    /** Stands for the file of its {@link #repeats}, and can't be read as one. */
    public FileRef token(long comparedSet) {
        rowSetId = comparedSet;
        token = FileRef.seal(new Encoder().number(0).word(node.scheduler().random()));
        return token;
    }

    boolean isOf(List<Received> parts) {
        return token != null
                && parts.size() == 1
                && token.equals(parts.getFirst().repeated());
    }

    /** All the new rows, or null if they have yet to be sorted. The caller counts their memory from now on. */
    @Nullable
    RecordSorter takeSorted() {
        while (!sorting.isEmpty()) {
            node.await(sorting.remove());
        }
        RecordSorter sorted = sorter;
        close();
        return sorted;
    }

    /** Lets go of the sorted rows. */
    @Override
    public void close() {
        outbox.gather(-sorterBytes);
        sorterBytes = 0;
        sorter = null;
        hasBegun = true;
    }
}
