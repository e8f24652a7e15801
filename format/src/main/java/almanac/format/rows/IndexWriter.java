package almanac.format.rows;

import almanac.format.bytes.Output;
import almanac.format.codec.PackedKeys;
import almanac.format.codec.Stripes;
import almanac.format.keyed.FileRef;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes one partition of an index. The builder has sorted the rows into stripes, so nothing is sorted or spilled here, and the
 * only memory is the partition's lines.
 */
public final class IndexWriter {
    /** Until a line is sealed, the place of its check counts its filled slots. */
    private static final int FILLED = IndexLayout.CHECKED_BYTES;

    private final OpenRows rows;
    private final IndexLayout layout;
    private final byte[] lines;
    private final DuplicateList duplicates;
    private final StripeKeys keys;

    private final FrameReader reader = new FrameReader(0);
    private final UnpackedRow earlier = new UnpackedRow();
    private final UnpackedRow later = new UnpackedRow();

    /** Of the rows in hand. */
    private final long[] positions = new long[PackedKeys.MAX_ROWS];

    /** Of each row's own line. */
    private final int[] offsets = new int[PackedKeys.MAX_ROWS];

    /** The rows that have no slot yet. */
    private final int[] waiting = new int[PackedKeys.MAX_ROWS];

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    private IndexWriter(OpenRows rows, IndexLayout layout) {
        this.rows = rows;
        this.layout = layout;
        lines = new byte[layout.linesBytes() + Long.BYTES];
        duplicates = new DuplicateList(layout);
        keys = new StripeKeys(rows.hash());
    }

    /**
     * Every block that has rows of the partition is checked.
     *
     * @param early what has been hashed of each file, if anything. It makes no difference to the bytes
     */
    public static void write(
            OpenRows rows,
            IndexLayout layout,
            int partition,
            Function<FileRef, @Nullable HashedKeys> early,
            Output output) {
        IndexWriter writer = new IndexWriter(rows, layout);
        int stripes = Stripes.COUNT >> layout.partitionBits;
        for (int file = 0; file < rows.set().files().size(); file++) {
            writer.addFile(
                    file, early.apply(rows.set().files().get(file)), partition * stripes, (partition + 1) * stripes);
        }
        Checks checks = new Checks();
        for (int line = 0; line < layout.lines; line++) {
            checks.seal(
                    writer.lines,
                    line * IndexLayout.LINE_BYTES,
                    IndexLayout.CHECKED_BYTES,
                    layout.salt(partition),
                    line);
        }
        output.write(writer.lines, layout.linesBytes());
        writer.duplicates.write(partition, writer.lines, output);
    }

    private void addFile(int file, @Nullable HashedKeys early, int firstStripe, int endStripe) {
        int first = rows.firstFrame(file);
        int count = rows.firstFrame(file + 1) - first;
        if (early != null && early.has(firstStripe, endStripe)) {
            for (int frame = 0; frame < count; frame++) {
                keys.replay(early.of(frame), firstStripe, endStripe, into(first + frame));
            }
            return;
        }
        // The frames' reads overlap, if the file is on a disk.
        int[] from = new int[count];
        int[] to = new int[count];
        for (int frame = 0; frame < count; frame++) {
            OpenFrame in = rows.frame(first + frame);
            from[frame] = keys.startOf(in, firstStripe);
            to[frame] = keys.startOf(in, endStripe);
            loaded += from[frame] == to[frame] ? 0 : in.expect(from[frame], to[frame]);
        }
        for (int frame = 0; frame < count; frame++) {
            keys.read(rows.frame(first + frame), from[frame], to[frame], into(first + frame));
        }
    }

    private StripeKeys.Batches into(int frame) {
        long first = rows.firstPosition(frame);
        return (hashes, places, count) -> add(first, hashes, places, count);
    }

    private void add(long first, long[] hashes, int[] places, int count) {
        int[] offsets = this.offsets;
        long[] positions = this.positions;
        IndexLayout layout = this.layout;
        for (int row = 0; row < count; row++) {
            offsets[row] = layout.line(hashes[row]) * IndexLayout.LINE_BYTES;
            positions[row] = first + places[row];
        }
        loadLines(count);
        for (int left = 0, all = insertPlain(hashes, count); left < all; left++) {
            insert(hashes[waiting[left]], waiting[left]);
        }
    }

    /** The shorter this loop, the more cache misses are under way. */
    private void loadLines(int count) {
        byte[] bytes = lines;
        int[] offsets = this.offsets;
        int sum = 0;
        for (int row = 0; row < count; row++) {
            sum += bytes[offsets[row]] + bytes[offsets[row] + FILLED];
        }
        loaded += sum;
    }

    /**
     * Inserts the rows whose line has room and lacks their tag, and returns how many are left waiting. Once a row waits, so
     * does every later one with its key, which keeps them in order.
     */
    private int insertPlain(long[] hashes, int count) {
        IndexLayout layout = this.layout;
        byte[] bytes = lines;
        long[] positions = this.positions;
        int[] offsets = this.offsets;
        int left = 0;
        for (int row = 0; row < count; row++) {
            int at = offsets[row];
            int slot = bytes[at + FILLED];
            if (slot == layout.slots || layout.matches(bytes, at, hashes[row]) != 0) {
                waiting[left++] = row;
            } else {
                bytes[at + FILLED] = (byte) (slot + 1);
                layout.put(bytes, at, slot, hashes[row], positions[row]);
            }
        }
        return left;
    }

    private void insert(long hash, int row) {
        for (int line = layout.line(hash); ; line = layout.after(line)) {
            int at = line * IndexLayout.LINE_BYTES;
            for (int same = layout.matches(lines, at, hash); same != 0; same &= same - 1) {
                int slot = Integer.numberOfTrailingZeros(same);
                long position = layout.positionIn(lines, at, slot, hash);
                if (position >= 0 && repeats(position, row)) {
                    duplicates.add(line * layout.slots + slot, hash, positions[row], !later.isLike(earlier));
                    return;
                }
            }
            if (lines[at + FILLED] < layout.slots) {
                layout.put(lines, at, lines[at + FILLED]++, hash, positions[row]);
                return;
            }
        }
    }

    /** Reads both rows, and returns whether they have one key. */
    private boolean repeats(long position, int row) {
        rows.read(position, reader, earlier);
        rows.read(positions[row], reader, later);
        return later.hasKeyOf(earlier);
    }
}
