package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Words;
import almanac.format.keyed.FileRef;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * What the holder of some shards keeps of a {@link RowFile}: the catalog, and the blocks that reads of its stripes need. It is
 * read at the whole file's offsets, so rows keep their numbers and positions, and blocks their checks. Any thread.
 *
 * <pre>
 * pieces  stretches of the file, in order and end to end
 * table   for each piece, where it starts in the file and its length (ints)
 * end     the number of pieces (int)
 * </pre>
 *
 * The table needs no check of its own, since a block from another place fails the block's.
 */
public final class Excerpt implements Source {
    static final int ENTRY_BYTES = 2 * Integer.BYTES;

    private final Source kept;
    private final int fileBytes;

    /** From which a block can be loaded ahead. */
    private final long lastPlace;

    /** For each piece, where it starts in the file. */
    private final int[] starts;

    /** For each piece, and then the end, where it starts here. */
    private final int[] places;

    /** {@code kept} has what an {@link ExcerptWriter} wrote of that file. */
    public Excerpt(FileRef file, Source kept) {
        this.kept = kept;
        this.fileBytes = file.length();
        this.lastPlace = kept.size() - Blocks.BYTES;
        long end = kept.size() - Integer.BYTES;
        int count = end < 0 ? 0 : Words.getInt(read(end, Integer.BYTES), 0);
        if (count <= 0 || count > end / ENTRY_BYTES) {
            throw damage();
        }
        long tableAt = end - (long) count * ENTRY_BYTES;
        byte[] table = read(tableAt, count * ENTRY_BYTES);
        starts = new int[count];
        places = new int[count + 1];
        for (int piece = 0; piece < count; piece++) {
            starts[piece] = Words.getInt(table, piece * ENTRY_BYTES);
            int length = Words.getInt(table, piece * ENTRY_BYTES + Integer.BYTES);
            if (starts[piece] < 0 || length <= 0 || length > tableAt - places[piece]) {
                throw damage();
            }
            places[piece + 1] = places[piece] + length;
        }
    }

    @Override
    public long size() {
        return fileBytes;
    }

    /** What it lacks of the stretch is ignored. */
    @Override
    public int expect(long offset, int length) {
        int piece = pieceAt(offset);
        long place = places[piece] + offset - starts[piece];
        long held = Math.min(length, places[piece + 1] - place);
        return offset < starts[piece] || held <= 0 ? 0 : kept.expect(place, (int) held);
    }

    @Override
    public void copy(long offset, byte[] target, int at, int length) {
        int piece = pieceAt(offset);
        long place = places[piece] + offset - starts[piece];
        if (offset < starts[piece] || place + length > places[piece + 1]) {
            throw damage();
        }
        kept.copy(place, target, at, length);
    }

    @Override
    public long heldUntil(long offset) {
        int piece = pieceAt(offset);
        return offset < starts[piece] ? offset : starts[piece] + places[piece + 1] - places[piece];
    }

    @Override
    public long lackingUntil(long offset) {
        int piece = pieceAt(offset);
        int next = offset < starts[piece] ? piece : piece + 1;
        return heldUntil(offset) > offset ? offset : next < starts.length ? starts[next] : fileBytes;
    }

    @Override
    public @Nullable MemorySegment inMemory() {
        return lastPlace < 0 ? null : kept.inMemory();
    }

    /** For a byte that it lacks, any place. */
    @Override
    public long placeInMemory(long offset) {
        int piece = pieceAt(offset);
        return Math.max(0, Math.min(places[piece] + offset - starts[piece], lastPlace));
    }

    /** The last that starts at or before the offset, or else the first. No branch depends on the offset. */
    private int pieceAt(long offset) {
        int[] starts = this.starts;
        int piece = 0;
        for (int left = starts.length; left > 1; left -= left >>> 1) {
            int half = left >>> 1;
            piece += half & (int) ((starts[piece + half] - offset - 1) >> 63);
        }
        return piece;
    }

    private byte[] read(long place, int length) {
        byte[] bytes = new byte[length];
        kept.expect(place, length);
        kept.copy(place, bytes, 0, length);
        return bytes;
    }

    private static CorruptFileException damage() {
        return new CorruptFileException("a node's excerpt of a row file lacks bytes that it should have");
    }
}
