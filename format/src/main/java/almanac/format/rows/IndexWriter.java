package almanac.format.rows;

import almanac.format.bytes.Output;
import almanac.format.codec.Codec;
import almanac.format.codec.PackedKeys;
import almanac.format.codec.Stripes;

/**
 * Makes one partition of an index. The builder has sorted the rows into stripes, so nothing is sorted or spilled here, and the
 * only memory is the partition's lines.
 */
public final class IndexWriter {
    /** Until a line is sealed, the place of its check counts its filled slots. */
    private static final int FILLED = IndexLayout.CHECKED_BYTES;

    /** Their reads overlap, if the rows are on a disk. */
    private static final int FRAMES_AT_ONCE = 32;

    private final OpenRows rows;
    private final IndexLayout layout;
    private final byte[] lines;
    private final DuplicateList duplicates;
    private final FrameReader stripes = new FrameReader(0);
    private final PackedKeys keys;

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
        keys = new PackedKeys(rows.hash());
    }

    /** It checks every block that has rows of the partition. */
    public static void write(OpenRows rows, IndexLayout layout, int partition, Output output) {
        IndexWriter writer = new IndexWriter(rows, layout);
        int stripes = Stripes.COUNT >> layout.partitionBits;
        for (int frame = 0; frame < rows.frames(); frame += FRAMES_AT_ONCE) {
            writer.addFrames(frame, partition * stripes, (partition + 1) * stripes);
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

    private void addFrames(int first, int firstStripe, int endStripe) {
        int count = Math.min(FRAMES_AT_ONCE, rows.frames() - first);
        int[] from = new int[count];
        int[] to = new int[count];
        for (int frame = 0; frame < count; frame++) {
            OpenFrame in = rows.frame(first + frame);
            from[frame] = stripes.startOfStripe(in, firstStripe);
            to[frame] = stripes.startOfStripe(in, endStripe);
            loaded += from[frame] == to[frame] ? 0 : in.expect(from[frame], to[frame]);
        }
        for (int frame = 0; frame < count; frame++) {
            add(first + frame, from[frame], to[frame]);
        }
    }

    private void add(int number, int from, int to) {
        OpenFrame in = rows.frame(number);
        Frame frame = in.frame();
        int start = from == to ? 0 : stripes.load(in, from, to);
        for (int at = start, end = start + to - from; at < end; ) {
            long first = rows.firstPosition(number) + (from + at - start) / frame.unit();
            at = keys.read(frame.codec(), frame.isEven(), stripes.bytes(), at, end);
            place(first, frame.isEven());
            loadLines();
            for (int left = 0, count = insertPlain(); left < count; left++) {
                insert(frame.codec(), waiting[left]);
            }
        }
    }

    private void place(long first, boolean isEven) {
        long[] hashes = keys.hashes();
        int[] heads = keys.heads();
        for (int row = 0, count = keys.count(); row < count; row++) {
            offsets[row] = layout.line(hashes[row]) * IndexLayout.LINE_BYTES;
            positions[row] = first + (isEven ? row : heads[row] - heads[0]);
        }
    }

    /** The shorter this loop, the more cache misses are under way. */
    private void loadLines() {
        byte[] bytes = lines;
        int[] offsets = this.offsets;
        int sum = 0;
        for (int row = 0, count = keys.count(); row < count; row++) {
            sum += bytes[offsets[row]] + bytes[offsets[row] + FILLED];
        }
        loaded += sum;
    }

    /**
     * Inserts the rows whose line has room and lacks their tag, and returns how many are left waiting. Once a row waits, so
     * does every later one with its key, which keeps them in order.
     */
    private int insertPlain() {
        IndexLayout layout = this.layout;
        byte[] bytes = lines;
        long[] hashes = keys.hashes();
        long[] positions = this.positions;
        int[] offsets = this.offsets;
        int left = 0;
        for (int row = 0, count = keys.count(); row < count; row++) {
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

    private void insert(Codec codec, int row) {
        long hash = keys.hashes()[row];
        for (int line = layout.line(hash); ; line = layout.after(line)) {
            int at = line * IndexLayout.LINE_BYTES;
            for (int same = layout.matches(lines, at, hash); same != 0; same &= same - 1) {
                int slot = Integer.numberOfTrailingZeros(same);
                long position = layout.positionIn(lines, at, slot, hash);
                if (position >= 0 && repeats(position, codec, row)) {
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
    private boolean repeats(long position, Codec codec, int row) {
        rows.read(position, reader, earlier);
        codec.unpack(stripes.bytes(), keys.heads()[row], codec.fields(), later.cleared());
        return later.hasKeyOf(earlier);
    }
}
