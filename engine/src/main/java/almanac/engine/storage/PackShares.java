package almanac.engine.storage;

import almanac.engine.core.Sha256;
import almanac.format.bytes.Address;
import almanac.format.keyed.FileRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says whose the bytes of a pack or a segment are, so that one table's can be erased from among others' history. What one
 * commit adds is its <em>share</em>, and ends with {@code tag (8) | revision (8) | length (4) | mark (1)}. Erasing zeroes all
 * but that trailer.
 */
public final class PackShares {
    static final int TRAILER_BYTES = 21;
    private static final int REVISION_AT = 8;
    private static final int LENGTH_AT = 16;
    private static final byte MARK = (byte) 0xa5;

    /** Chooses shares by their table's tag, and by a revision that the map had reached when they were drafted. */
    public interface Choice {
        boolean includes(long tag, long revision);
    }

    record Share(int start, int end, long tag, long revision) {}

    /** Where a segment has no share. */
    public record Gap(int start, int end) {}

    private PackShares() {}

    /** The table's seed is secret, so no tenant can choose a name that has another table's tag. */
    public static long tagOf(String table, long seed) {
        return ByteBuffer.wrap(Sha256.of(seed + "/" + table)).getLong();
    }

    /** What follows a share of that length. */
    static FileRef trailer(long tag, long revision, int length) {
        ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES)
                .putLong(tag)
                .putLong(revision)
                .putInt(length)
                .put(MARK);
        return new FileRef(new Address.Inline(trailer.array()), TRAILER_BYTES, 0, 0, 0);
    }

    /** Erases shares in place, and returns whether that changed anything. */
    public static boolean erase(byte[] bytes, Choice choice) {
        boolean changed = false;
        for (Share share : of(bytes)) {
            if (isDue(bytes, share, choice)) {
                Arrays.fill(bytes, share.start(), share.end(), (byte) 0);
                changed = true;
            }
        }
        return changed;
    }

    /** Whether {@link #erase} would change anything. */
    public static boolean has(byte[] bytes, Choice choice) {
        return of(bytes).stream().anyMatch(share -> isDue(bytes, share, choice));
    }

    private static boolean isDue(byte[] bytes, Share share, Choice choice) {
        return choice.includes(share.tag(), share.revision()) && !isZero(bytes, share.start(), share.end());
    }

    /** A copy of a segment, with a pack in the gap that was left for it. */
    public static byte[] filled(byte[] segment, int position, byte[] pack) {
        byte[] filled = withSharesOf(segment, position, pack);
        if (!holds(filled, position, pack)) {
            throw new IllegalStateException("the segment has another pack at " + position);
        }
        return filled;
    }

    /** A segment, or a copy of it with what a pack or another of its forms has in its gaps, or in blocks that it gave up. */
    public static byte[] withSharesOf(byte[] segment, int position, byte[] form) {
        if (holds(segment, position, form)) {
            return segment;
        }
        byte[] both = Arrays.copyOf(segment, Math.max(segment.length, position + form.length));
        for (Share share : of(form)) {
            int end = share.end() + TRAILER_BYTES;
            boolean isErased = isZero(both, position + share.start(), position + share.end())
                    && !isZero(both, position + share.end(), position + end);
            if (!isErased) {
                fillZeros(both, position, form, share.start(), end);
            }
        }
        return both;
    }

    /** Copies a range of bytes that belong at a position over the segment's zeros there, and returns the segment. */
    public static byte[] fillZeros(byte[] segment, int position, byte[] bytes, int from, int to) {
        for (int at = from; at < to; at++) {
            if (segment[position + at] == 0) {
                segment[position + at] = bytes[at];
            }
        }
        return segment;
    }

    /** Whether a segment has these bytes at a position, apart from the shares that are erased in it, and from their zeros. */
    public static boolean holds(byte[] segment, int position, byte[] bytes) {
        if (position + bytes.length > segment.length) {
            return false;
        }
        if (isAt(segment, position, bytes, 0, bytes.length)) {
            return true;
        }
        int gapEnd = bytes.length;
        for (Share share : of(bytes)) {
            boolean isErased = isZero(segment, position + share.start(), position + share.end());
            if (!isAt(segment, position, bytes, share.end(), share.end() + TRAILER_BYTES)
                    || !(isErased || isAtButForZeros(segment, position, bytes, share.start(), share.end()))) {
                return false;
            }
            gapEnd = share.start();
        }
        return isZero(bytes, 0, gapEnd) || isAt(segment, position, bytes, 0, gapEnd);
    }

    /** Whether a segment has a pack at every position up to a length, so that no other form of it can have more there. */
    public static boolean hasNoGap(byte[] segment, long length) {
        return gaps(segment, Math.toIntExact(length)).isEmpty();
    }

    /** Up to a length, which may lie beyond the segment's end. */
    public static List<Gap> gaps(byte[] segment, int length) {
        List<Gap> gaps = new ArrayList<>();
        int start = 0;
        for (Share share : of(segment).reversed()) {
            gaps.add(new Gap(start, Math.min(length, share.start())));
            start = share.end() + TRAILER_BYTES;
        }
        gaps.add(new Gap(start, length));
        gaps.removeIf(gap -> gap.start() >= gap.end());
        return gaps;
    }

    /** Whether a segment has the pack of that place. A place is given out once, and erasing leaves the trailers. */
    public static boolean hasPack(byte[] segment, int position, long length) {
        return position + length <= segment.length && !isZero(segment, position, (int) (position + length));
    }

    private static boolean isAt(byte[] segment, int position, byte[] bytes, int from, int to) {
        return Arrays.equals(segment, position + from, position + to, bytes, from, to);
    }

    private static boolean isAtButForZeros(byte[] segment, int position, byte[] bytes, int from, int to) {
        return isAt(segment, position, bytes, from, to)
                || IntStream.range(from, to).allMatch(at -> bytes[at] == 0 || bytes[at] == segment[position + at]);
    }

    /** From the last. Zeros lie where a pack was never saved. What release 0.1.0 wrote has no trailers, and ends the walk. */
    static List<Share> of(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        List<Share> shares = new ArrayList<>();
        for (int position = bytes.length; position >= TRAILER_BYTES; ) {
            if (bytes[position - 1] == 0) {
                position--;
                continue;
            }
            int end = position - TRAILER_BYTES;
            int length = in.getInt(end + LENGTH_AT);
            if (bytes[position - 1] != MARK || length < 0 || length > end) {
                break;
            }

            shares.add(new Share(end - length, end, in.getLong(end), in.getLong(end + REVISION_AT)));
            position = end - length;
        }
        return shares;
    }

    private static boolean isZero(byte[] bytes, int from, int to) {
        int at = from;
        while (at < to && bytes[at] == 0) {
            at++;
        }
        return at == to;
    }
}
