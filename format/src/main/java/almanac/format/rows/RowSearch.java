package almanac.format.rows;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Misses;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import almanac.format.codec.Codec;
import almanac.format.keyed.Found;
import java.lang.foreign.MemorySegment;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds keys' first rows through an index, whether that is in memory or on a disk. One thread at a time. */
public final class RowSearch {
    private static final int NONE = -1;
    /** The processor follows a longer read by itself. */
    private static final int MOST_AHEAD_BYTES = 2 * Blocks.PAYLOAD_BYTES;

    private final OpenRows rows;
    private final IndexLayout layout;
    private final IndexPartition[] index;
    private final Misses misses;
    private final Checks checks = new Checks();
    private final FrameReader reader = new FrameReader(0);
    private final UnpackedRow row = new UnpackedRow();
    private final byte[] line = new byte[IndexLayout.LINE_BYTES + Long.BYTES];

    /** For each expected key, where the first row is that may be its own: the frame, or {@link #NONE}, and the offset. */
    private final int[] frames;

    private final int[] offsets;

    /** Of the row that was read last. */
    private int frame;

    private int offset;
    private int nextOffset;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private int loaded;

    RowSearch(OpenRows rows, IndexLayout layout, IndexPartition[] index, int mostKeys) {
        this.rows = rows;
        this.layout = layout;
        this.index = index;
        frames = new int[mostKeys];
        offsets = new int[mostKeys];
        misses = new Misses(mostKeys + 1);
    }

    /**
     * Gets ready for the keys with these hashes, which are then numbered from 0. It goes over them in passes, so that the waits
     * of different keys overlap.
     */
    public void expect(long[] hashes, int from, int to) {
        loadLines(hashes, from, to);
        for (int key = 0; key < to - from; key++) {
            long position = candidate(hashes[from + key], 0);
            frames[key] = position == NONE ? NONE : rows.frameOf(position);
            offsets[key] = position == NONE ? 0 : rows.offsetOf(position, frames[key]);
        }
        loadRows(to - from);
    }

    /** As {@link #find}, for the expected key with that number. */
    public boolean findExpected(int key, long hash, byte[] keys, int from, int to) {
        return frames[key] != NONE
                && (read(frames[key], offsets[key]).hasKey(keys, from, to) || find(hash, keys, from, to, 1));
    }

    /** Of the first row that may be that expected key's, or null if there is none. */
    public @Nullable Codec codecOfExpected(int key) {
        return frames[key] == NONE ? null : rows.frame(frames[key]).frame().codec();
    }

    /** Finds that row if it has the bytes of one that is packed by the same codec. It is not unpacked, so {@link #row} lacks it. */
    public boolean findExpectedCopy(int key, byte[] packed, int from, int length) {
        OpenFrame in = rows.frame(frames[key]);
        frame = frames[key];
        offset = offsets[key];
        nextOffset = reader.after(in, offset);
        int own = reader.load(in, offset, nextOffset);
        return nextOffset - offset == length && Words.areEqual(reader.bytes(), own, packed, from, length);
    }

    /** Unpacks the cells of the expected key with that number behind what has been found, and returns their span there. */
    public long cellsOfExpected(int key, long hash, byte[] keys, int from, int to, Found found) {
        if (frames[key] == NONE) {
            return Span.ABSENT;
        }
        Buffer out = found.behind();
        // Few rows have another key, and a comparison right after the key is written would wait for those writes.
        reader.read(rows.frame(frames[key]), offsets[key], row.cleared(), out);
        if (row.hasKey(keys, from, to)) {
            return Span.of(found.size(), out.size - found.size());
        }
        return find(hash, keys, from, to, 1) ? row.copyCells(found) : Span.ABSENT;
    }

    /** Whether there is a {@link #row} with the key. */
    public boolean find(long hash, byte[] keys, int from, int to) {
        return find(hash, keys, from, to, 0);
    }

    /** The row that was found last. */
    public UnpackedRow row() {
        return row;
    }

    /** Its number. */
    public long number() {
        return rows.firstRowOfFrame(frame) + reader.rowAt(rows.frame(frame), offset);
    }

    /** Sets a cursor on it. */
    public void place(StripeCursor cursor) {
        cursor.set(rows.frame(frame), rows.firstPosition(frame), number(), offset, nextOffset);
    }

    /** Of the first row that may be that expected key's, or else 0. */
    long positionOfExpected(int key) {
        return frames[key] == NONE
                ? 0
                : rows.firstPosition(frames[key])
                        + offsets[key] / rows.frame(frames[key]).frame().unit();
    }

    /** Gives the position of each of the first so many hashes' rows, and of a few other rows. It reads only the index. */
    void candidates(long[] hashes, int count, LongConsumer positions) {
        loadLines(hashes, 0, count);
        for (int key = 0; key < count; key++) {
            candidate(hashes[key], Integer.MAX_VALUE, positions);
        }
    }

    /** Each with the next line, in which a full one goes on. */
    private void loadLines(long[] hashes, int from, int to) {
        for (int key = from; key < to; key++) {
            IndexPartition partition = index[layout.partition(hashes[key])];
            long first = partition.offsetOfLine(layout.line(hashes[key], partition));
            Source lines = partition.source();
            MemorySegment bytes = lines.inMemory();
            if (bytes == null) {
                loaded += lines.expect(first, 2 * IndexLayout.LINE_BYTES);
            } else {
                misses.add(bytes, first);
            }
        }
        misses.load();
    }

    private void loadRows(int keys) {
        for (int key = 0; key < keys; key++) {
            if (frames[key] != NONE) {
                OpenFrame in = rows.frame(frames[key]);
                Frame of = in.frame();
                MemorySegment bytes = in.source().inMemory();
                if (bytes == null) {
                    loaded += in.expect(offsets[key], Math.min(of.rowBytes(), offsets[key] + of.longestRow()));
                    continue;
                }
                // A miss costs as much as unpacking a row, so only the blocks that a usual row reaches are loaded.
                int usualBytes = Math.min(MOST_AHEAD_BYTES, of.isEven() ? of.longestRow() : of.rowBytes() / of.rows());
                int last = Blocks.of(Math.min(of.rowBytes(), offsets[key] + usualBytes) - 1);
                for (int block = Blocks.of(offsets[key]); block <= last; block++) {
                    misses.add(bytes, in.source().placeInMemory(in.offsetOf(block)));
                }
            }
        }
        misses.load();
    }

    private boolean find(long hash, byte[] keys, int from, int to, int misled) {
        for (long position = candidate(hash, misled); position != NONE; position = candidate(hash, ++misled)) {
            int in = rows.frameOf(position);
            if (read(in, rows.offsetOf(position, in)).hasKey(keys, from, to)) {
                return true;
            }
        }
        return false;
    }

    private UnpackedRow read(int inFrame, int atOffset) {
        OpenFrame in = rows.frame(inFrame);
        frame = inFrame;
        offset = atOffset;
        nextOffset = reader.read(in, atOffset, in.frame().codec().fields(), row.cleared());
        return row;
    }

    /** The position that the index has for a hash after so many others. */
    private long candidate(long hash, int skipped) {
        return candidate(hash, skipped, null);
    }

    private long candidate(long hash, int skipped, @Nullable LongConsumer others) {
        int partition = layout.partition(hash);
        for (int number = layout.line(hash, index[partition]); ; number++) {
            index[partition].source().copy(index[partition].offsetOfLine(number), line, 0, IndexLayout.LINE_BYTES);
            checks.verify(line, 0, IndexLayout.CHECKED_BYTES, layout.salt(partition), number);
            for (int same = layout.matches(line, 0, hash); same != 0; same &= same - 1) {
                long position = layout.positionIn(line, 0, Integer.numberOfTrailingZeros(same), hash);
                if (position >= 0 && skipped-- == 0) {
                    return position;
                }
                if (others != null && position >= 0) {
                    others.accept(position);
                }
            }
            if (!layout.isFull(line, 0)) {
                return NONE;
            }
        }
    }
}
