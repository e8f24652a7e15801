package almanac.readers.gzip;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import almanac.readers.gzip.Stretch.MemberEnd;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Inflates gzip data as its pieces are handed in, by the scheme of pugz (Kerbiriou and Chikhi, 2019) and rapidgzip (Knespel and Brunst,
 * 2023). Other threads each search a range of the input for a block, and inflate from there into a {@link Stretch}. Such a
 * <em>guess</em> is used only if the decoder that began at the first byte arrives at just that block. So the outcome is always that of
 * one decoder alone. One thread at a time.
 */
public final class GzipStream implements AutoCloseable {
    private static final byte[] NOTHING = new byte[0];

    /** So much is inflated without help. It also tells how much the data swells. */
    private static final int ALONE_BYTES = 1 << 20;

    private static final int OWN_STRETCH_BYTES = 128 << 10;

    /** In less input, a block seldom starts. */
    private static final int LEAST_RANGE_BYTES = 16 << 10;

    /** Usual blocks are shorter. Data that is only stored has none to find, and takes longer to search than to copy. */
    private static final int MOST_SEARCHED_BYTES = 128 << 10;

    private static final int MOST_OUTPUTS = 32;

    /** The decoder began at the position {@code start}. */
    private record Guess(long start, Inflation decoder, Stretch stretch) {}

    /** Its search begins at the position {@code from}. */
    private record Range(long from, CompletableFuture<Optional<Guess>> guess) {}

    private record Output(CompletableFuture<byte[]> bytes, List<MemberEnd> memberEnds, boolean isReserved) {}

    private final Inflaters inflaters;
    private final Pieces pieces = new Pieces();
    private final Deque<Range> ranges = new ArrayDeque<>();
    private final Deque<Output> outputs = new ArrayDeque<>();

    /** The offset in the input up to which ranges were given out. */
    private long sharedOut;

    /** Bytes of output for each of input, lately. */
    private double swelling = 1;

    // As of the last output that was queued.
    private Inflation decoder = new Inflation();
    private byte[] legend = Stretch.firstLegend();
    private long decodedBytes;
    private long memberStart;
    private @Nullable Stretch own;

    // As of the last that was taken.
    private final CRC32 checksum = new CRC32();
    private long summedBytes;
    private boolean failsChecksum;

    public GzipStream(Inflaters inflaters) {
        this.inflaters = inflaters;
    }

    /** Nobody may change the piece afterwards. */
    public void feed(byte[] piece) {
        pieces.add(piece);
        shareOut();
    }

    /** Whether threads could work ahead on a further piece. */
    public boolean hasRoom() {
        return !ranges.isEmpty() && sharedOut == pieces.end() && inflaters.room() > 0;
    }

    /** The next bytes, or none if it needs more input or {@link #isDamaged}. All that precedes a flaw comes out. It may wait for other threads. */
    public byte[] poll() {
        while (!failsChecksum) {
            shareOut();
            boolean mayWorkAhead = outputs.isEmpty()
                    || (!ranges.isEmpty()
                            && outputs.size() < MOST_OUTPUTS
                            && !outputs.getFirst().bytes().isDone());
            if (mayWorkAhead && advance()) {
                continue;
            }
            if (outputs.isEmpty()) {
                own = null;
                break;
            }
            byte[] bytes = take();
            if (bytes.length > 0) {
                return bytes;
            }
        }
        return NOTHING;
    }

    /** Asked once {@link #poll} has come back empty. */
    public boolean isDamaged() {
        return failsChecksum || decoder.isDamaged();
    }

    /** Whether the data may end here. Asked once {@link #poll} has come back empty. */
    public boolean isWhole() {
        return decoder.isBetweenMembers();
    }

    @Override
    public void close() {
        ranges.forEach(this::drop);
        ranges.clear();
        outputs.stream()
                .filter(Output::isReserved)
                .forEach(output -> output.bytes().whenComplete((_, _) -> inflaters.release()));
        outputs.clear();
        pieces.clear();
    }

    private void shareOut() {
        // A guess runs past its range, and the data may swell more than it did.
        int most = (int) (0.6 * Inflaters.STRETCH_BYTES / swelling);
        if (decodedBytes < ALONE_BYTES || most < 2 * LEAST_RANGE_BYTES) {
            return;
        }
        long offset = Math.max(sharedOut, decoder.position() / Byte.SIZE);
        for (Piece next; (next = pieces.at(offset)) != null; ) {
            Piece piece = next;
            int from = (int) (offset - piece.start());
            int left = piece.length() - from;
            int length = Math.ceilDiv(left, Math.ceilDiv(left, most));
            if (length >= LEAST_RANGE_BYTES) {
                if (!inflaters.tryReserve()) {
                    return;
                }
                ranges.add(new Range(
                        Byte.SIZE * offset, supplyAsync(() -> guess(piece, from, from + length), inflaters.threads)));
                sharedOut = offset + length;
            }
            offset += length;
        }
    }

    /** Runs on any thread. */
    private Optional<Guess> guess(Piece piece, int from, int to) {
        return Optional.ofNullable(Inflation.search(piece, from, Math.min(to, from + MOST_SEARCHED_BYTES)))
                .map(found -> {
                    Guess guess = new Guess(found.position(), found, inflaters.borrow());
                    found.fill(guess.stretch(), Byte.SIZE * (piece.start() + to));
                    return guess;
                });
    }

    /** Takes a guess, drops one, or decodes up to the next. False if nothing can be done. */
    private boolean advance() {
        if (decoder.isDamaged()) {
            return false;
        }
        Range range = ranges.peek();
        long position = decoder.position();
        if (range == null || position < range.from()) {
            return decodeUpTo(range == null ? Long.MAX_VALUE : range.from());
        }
        Guess guess = range.guess().join().orElse(null);
        if (guess != null && position < guess.start()) {
            return decodeUpTo(guess.start());
        }
        ranges.remove();
        if (guess != null
                && position == guess.start()
                && decoder.isBetweenBlocks()
                && guess.decoder().windowNeeded() <= decodedBytes - memberStart) {
            adopt(guess);
        } else {
            drop(range);
        }
        return true;
    }

    private void adopt(Guess guess) {
        Stretch stretch = guess.stretch();
        byte[] itsLegend = legend;
        decoder = guess.decoder();
        List<MemberEnd> memberEnds = pass(stretch, guess.start());
        CompletableFuture<byte[]> bytes = supplyAsync(() -> stretch.resolve(itsLegend), inflaters.threads);
        outputs.add(new Output(bytes.whenComplete((_, _) -> inflaters.giveBack(stretch)), memberEnds, true));
    }

    private boolean decodeUpTo(long stop) {
        long start = decoder.position();
        decoder.readFrom(pieces.from(start / Byte.SIZE));
        decoder.follow(decodedBytes - memberStart);
        Stretch stretch = own != null
                ? own
                : new Stretch(Math.clamp(8 * (pieces.end() - start / Byte.SIZE), 1 << 10, OWN_STRETCH_BYTES));
        own = stretch;
        stretch.clear();
        decoder.fill(stretch, stop);
        if (stretch.bytes() > 0 || !stretch.memberEnds.isEmpty()) {
            outputs.add(new Output(completedFuture(stretch.resolve(legend)), pass(stretch, start), false));
        }
        return decoder.position() > start;
    }

    /** Moves past a stretch that the decoder has filled from that position on. */
    private List<MemberEnd> pass(Stretch stretch, long start) {
        legend = stretch.nextLegend(legend);
        if (!stretch.memberEnds.isEmpty()) {
            memberStart = decodedBytes + stretch.memberEnds.getLast().offset();
        }
        decodedBytes += stretch.bytes();
        if (stretch.bytes() >= OWN_STRETCH_BYTES) {
            swelling = Math.max(1, (double) Byte.SIZE * stretch.bytes() / (decoder.position() - start));
        }
        return List.copyOf(stretch.memberEnds);
    }

    private void drop(Range range) {
        range.guess()
                .thenAccept(guess -> guess.map(Guess::stretch).ifPresent(inflaters::giveBack))
                .whenComplete((_, _) -> inflaters.release());
    }

    /** The first output, up to the end of any member that fails its checksum. */
    private byte[] take() {
        byte[] bytes = outputs.getFirst().bytes().join();
        Output output = outputs.remove();
        if (output.isReserved()) {
            inflaters.release();
        }
        int from = 0;
        for (MemberEnd end : output.memberEnds()) {
            sum(bytes, from, end.offset());
            from = end.offset();
            if (end.trailer() != (summedBytes << 32 | checksum.getValue())) {
                failsChecksum = true;
                return Arrays.copyOf(bytes, from);
            }
            checksum.reset();
            summedBytes = 0;
        }
        sum(bytes, from, bytes.length);
        return bytes;
    }

    private void sum(byte[] bytes, int from, int to) {
        checksum.update(bytes, from, to - from);
        summedBytes += to - from;
    }
}
