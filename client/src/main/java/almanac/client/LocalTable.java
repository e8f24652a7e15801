package almanac.client;

import java.util.BitSet;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A table that is local, or may become so. It turns the frames of its link into images. Only the volatile fields are for other threads. */
final class LocalTable extends Followed {
    /** Longer than a node waits between two sendings. */
    private static final long CATCH_UP_MILLIS = 40;

    private static final long CATCH_UP_GAP_MILLIS = 1000;

    final TableName table;

    /** Null while it isn't local. */
    volatile @Nullable LocalImage image;

    /**
     * While a table is edited all the time, each answer from the network is newer than what is here, and so sends the next lookup there
     * too. Now and then, those lookups wait for this instead, which completes once the image has caught up.
     */
    volatile @Nullable CompletableFuture<Void> catchingUp;

    /** Rises whenever an image is not made of the last one, so that the folder stops writing that. */
    volatile int generation;

    /** The keys that were looked up over the network since the last review. Any thread adds to it without a lock. */
    int remoteKeys;

    /** Its lookups, of which the older count for less. */
    double score;

    /** What it would take, or 0 if that isn't known. */
    long expectedBytes;

    long sizedAtMillis;
    boolean isWanted;

    /** Whether its size was known at the last choice. If not, it displaces no other. */
    boolean hasRank;

    /** Whether nodes refuse it whatever room there is, as when it is over their limit. */
    boolean isRefused;

    /** Whether the folder names it, and no node has refused it since. */
    boolean isKnownToExist;

    /** The newest version that the client had seen when a node last said that there is no such table. */
    long missingAtSeen;

    /** The most that its last {@code FOLLOW} would take. */
    long askedBytes;

    /** What has changed since the folder was last handed an image, or null if the present one is not made of that. */
    private FolderFiles.@Nullable Changes unsaved;

    private final LocalTables owner;
    private @Nullable ImageBuilder builder;
    private long reservedBytes;
    private boolean isConfirmed;
    private long caughtUpAtMillis = LocalClock.NEVER;

    LocalTable(LocalTables owner, TableName table) {
        super(table.toString());
        this.owner = owner;
        this.table = table;
    }

    /** What it holds of the budget. */
    long heldBytes() {
        LocalImage held = image;
        return reservedBytes + (held == null ? 0 : held.bytes);
    }

    /** Whether it is known not to become local for now. */
    boolean isLeftOut() {
        return image == null && (isRefused || (hasRank && !isWanted));
    }

    /** Adds the lookups since the last time to what is kept of its score. */
    void rescore(double kept) {
        LocalImage held = image;
        score = score * kept + remoteKeys + (held == null ? 0 : held.keys);
        remoteKeys = 0;
        if (held != null && held.keys != 0) {
            held.keys = 0;
        }
    }

    /** Takes an image from the folder, which is stale until a node has vouched for it. */
    void restore(LocalImage saved, long asOfMillis) {
        currentAsOfMillis = asOfMillis;
        owner.room.count(saved.bytes);
        publish(saved);
        unsaved = new FolderFiles.Changes(saved.version, new BitSet(0));
        isWanted = true;
    }

    /** For when the folder is handed the present image. Returns what has changed since the last, or null if that is everything. */
    FolderFiles.@Nullable Changes takeUnsaved() {
        FolderFiles.Changes taken = unsaved;
        unsaved = new FolderFiles.Changes(Objects.requireNonNull(image).version, new BitSet(0));
        return taken;
    }

    /** Its rows leave the process and the folder. */
    void erase() {
        detached();
        dropImage();
    }

    /** As {@link #erase}, but a table that is arriving stays. */
    void dropImage() {
        LocalImage held = image;
        if (held != null) {
            show(null);
            owner.room.count(-held.bytes);
            beginGeneration();
            isInStep = false;
            currentAsOfMillis = LocalClock.NEVER;
            owner.folder.delete(table);
        }
    }

    @Override
    TableName routeName() {
        return table;
    }

    @Override
    RespCommand command() {
        LocalImage held = image;
        String version = Long.toString(held == null ? 0 : held.version);
        askedBytes = owner.room.mostBytesFor(this);
        return RespCommand.of("FOLLOW", name, version, "MAXBYTES", Long.toString(askedBytes));
    }

    @Override
    void take(FollowFrame frame) {
        switch (frame.kind()) {
            case "table" -> {
                Match match = Match.valueOf(frame.text(3).toUpperCase(Locale.ROOT));
                begin(ImageBuilder.ofWhole(LocalShape.of(frame.texts(5), match, frame.numbers(4)), frame.number(2)));
                noteSize(frame.number(2));
            }
            case "from" -> {
                RespCursor.check(Objects.requireNonNull(image).version == frame.number(2));
                begin(ImageBuilder.ofChanges(Objects.requireNonNull(image)));
            }
            case "rows", "deleted" -> add(frame.records(2), frame.kind().equals("deleted"));
            case "at" -> reach(frame.number(2));
            case "forget" -> erase();
            default -> RespCursor.check(false);
        }
    }

    @Override
    boolean refused(FollowFrame.Refusal refusal) {
        if (refusal.problem().isPassing()) {
            return true;
        }
        if (refusal.bytes() > 0) {
            noteSize(refusal.bytes());
        }
        owner.giveUp(this, refusal);
        return false;
    }

    @Override
    void noteCurrent(long asOfMillis) {
        LocalImage held = image;
        if (held != null && asOfMillis > currentAsOfMillis) {
            currentAsOfMillis = asOfMillis;
            isConfirmed = true;
            date(held);
            owner.noteCurrent(table, held.version, asOfMillis);
            if (probe != null) {
                probe = null;
            }
        }
    }

    @Override
    void detached() {
        builder = null;
        owner.room.count(-reservedBytes);
        reservedBytes = 0;
    }

    /** A node's estimate counts an index and the rows that edits hide, and leaves out what a table takes here besides its rows. */
    private void noteSize(long estimate) {
        expectedBytes = estimate + LocalImage.TABLE_BYTES;
        sizedAtMillis = LocalClock.now();
    }

    private void begin(ImageBuilder next) {
        detached();
        builder = next;
    }

    private void add(BinaryReader records, boolean areDeleted) {
        ImageBuilder filling = Objects.requireNonNull(builder);
        filling.add(records, areDeleted);
        if (filling.isWhole()) {
            Objects.requireNonNull(link).loadedAtMillis = LocalClock.now();
        }
        reserve(filling.bytes(), filling.isWhole());
    }

    /** Returns false if the table has had to go. */
    private boolean reserve(long bytes, boolean isWhole) {
        long more = bytes - reservedBytes;
        if (more > 0 && !owner.room.make(this, more, isWhole)) {
            expectedBytes = Math.max(expectedBytes, isWhole ? bytes : 0);
            sizedAtMillis = LocalClock.now();
            owner.release(this);
            return false;
        }
        owner.room.count(more);
        reservedBytes = bytes;
        return true;
    }

    private void reach(long version) {
        ImageBuilder filled = Objects.requireNonNull(builder);
        LocalImage before = image;
        if (before == null || before.version != version || filled.isWhole()) {
            LocalImage next = filled.build(version, owner.shared(filled.shape()));
            long sharedBytes = filled.isWhole() || before == null ? 0 : before.bytes;
            if (!reserve(next.bytes - sharedBytes, filled.isWhole())) {
                return;
            }
            replace(next, filled.isWhole() ? null : filled.touched);
        }
        detached();
        isInStep = true;
        LocalImage held = Objects.requireNonNull(image);
        if (ImageBuilder.needsMoreSegments(held) && owner.room.hasFree(held.bytes * 5 / 4)) {
            replace(ImageBuilder.resegmented(held), null);
        }
        catchUpIfShort(version);
    }

    /** @param touched the segments in which it differs from the last, or null if it shares none */
    private void replace(LocalImage next, @Nullable BitSet touched) {
        LocalImage before = image;
        owner.room.count(next.bytes - (before == null ? 0 : before.bytes));
        if (touched == null) {
            beginGeneration();
        } else if (unsaved != null) {
            unsaved.segments().or(touched);
        }
        publish(next);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes it.
    private void beginGeneration() {
        generation++;
        unsaved = null;
    }

    private void publish(LocalImage next) {
        LocalImage before = image;
        next.keys = before == null ? 0 : before.keys;
        expectedBytes = next.bytes;
        date(next);
        show(next);
    }

    private void show(@Nullable LocalImage next) {
        image = next;
        owner.show(table, next);
    }

    private void date(LocalImage held) {
        held.usableUntilMillis = currentAsOfMillis + owner.leaseMillis;
        held.freshUntilMillis = isConfirmed
                ? currentAsOfMillis + Math.min(owner.leaseMillis, LocalClock.STALE_MILLIS)
                : LocalClock.NEVER;
    }

    private void catchUpIfShort(long version) {
        CompletableFuture<Void> waited = catchingUp;
        if (version >= owner.seenVersion(table)) {
            endCatchingUp(waited);
        } else if (waited == null && LocalClock.now() - caughtUpAtMillis > CATCH_UP_GAP_MILLIS) {
            CompletableFuture<Void> next = new CompletableFuture<>();
            caughtUpAtMillis = LocalClock.now();
            catchingUp = next;
            owner.loop.schedule(() -> endCatchingUp(next), CATCH_UP_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Those who waited go on in a task of their own, since their callers' code runs in it. */
    @SuppressWarnings("ReferenceEquality")
    private void endCatchingUp(@Nullable CompletableFuture<Void> waited) {
        if (waited != null && waited == catchingUp) {
            catchingUp = null;
            owner.loop.execute(() -> waited.complete(null));
        }
    }
}
