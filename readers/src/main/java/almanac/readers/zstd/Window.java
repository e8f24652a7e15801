package almanac.readers.zstd;

import static almanac.readers.zstd.Frame.require;

import almanac.format.bytes.Words;
import java.util.Arrays;

/** The last bytes of a frame, in a ring, and the one step that must be done in order: copying from them. One thread at a time. */
final class Window {
    /** A short copy reads and writes so much, whatever its length. */
    static final int SLACK_BYTES = 2 * Long.BYTES;

    private byte[] ring = {};
    private int windowBytes;
    private int position;

    /** Where the ring's last turn ended, or 0 in its first. */
    private int turnEnd;

    private int[] lastOffsets = {};
    private int literal;

    void startFrame(int bytes) {
        windowBytes = bytes;
        position = 0;
        turnEnd = 0;
        lastOffsets = new int[] {1, 4, 8};
    }

    /** Unzips the next block. Its literals start at an offset, and have slack. */
    void add(Sequences block, byte[] literals, int firstLiteral, byte[] out, int outAt) {
        require(block.blockBytes <= windowBytes);
        lastOffsets = block.follow(lastOffsets);
        if (position >= windowBytes + SLACK_BYTES) {
            turnEnd = position;
            position = 0;
        }
        int start = position;
        int end = start + block.blockBytes;
        if (end + SLACK_BYTES > ring.length) {
            ring = Arrays.copyOf(ring, Math.min(2 * end, windowBytes + Block.MOST_BYTES) + 2 * SLACK_BYTES);
        }
        literal = firstLiteral;
        for (int next = 0; (next = copyUsual(block.all, next, literals)) < block.all.length; next++) {
            copyAny(block.all[next], literals);
        }
        System.arraycopy(literals, literal, ring, position, end - position);
        position = end;
        System.arraycopy(ring, start, out, outAt, block.blockBytes);
    }

    /** Returns the first sequence that it leaves: one that is long or damaged, or whose match is very near or spans the ring's end. */
    private int copyUsual(long[] sequences, int next, byte[] literals) {
        byte[] ring = this.ring;
        int to = position;
        int from = literal;
        for (; next < sequences.length; next++) {
            long sequence = sequences[next];
            int literalBytes = Sequences.literalBytes(sequence);
            int matchBytes = Sequences.matchBytes(sequence);
            int offset = Sequences.offset(sequence);
            int back = to + literalBytes - offset;
            int match = back + (turnEnd & back >> 31);
            if (((offset - Long.BYTES) | (windowBytes - offset) | match | (back ^ (back + matchBytes))) < 0) {
                break;
            }
            Words.set(ring, to, Words.get(literals, from));
            if (literalBytes > Long.BYTES) {
                copy(literals, from, ring, to, literalBytes);
            }
            from += literalBytes;
            to += literalBytes;
            copy(ring, match, ring, to, matchBytes);
            to += matchBytes;
        }
        position = to;
        literal = from;
        return next;
    }

    private static void copy(byte[] source, int from, byte[] target, int to, int length) {
        int end = to + length;
        do {
            Words.set(target, to, Words.get(source, from));
            Words.set(target, to + Long.BYTES, Words.get(source, from + Long.BYTES));
            from += SLACK_BYTES;
            to += SLACK_BYTES;
            // So the compiler doesn't take it for a counted loop, which would take longer to set up than to run.
        } while ((to - end) >>> 31 != 0);
    }

    private void copyAny(long sequence, byte[] literals) {
        System.arraycopy(literals, literal, ring, position, Sequences.literalBytes(sequence));
        literal += Sequences.literalBytes(sequence);
        position += Sequences.literalBytes(sequence);
        int offset = Sequences.offset(sequence);
        require(offset > 0 && offset <= Math.min(windowBytes, turnEnd + position));
        int end = position + Sequences.matchBytes(sequence);
        int match = position - offset;
        if (match < 0) {
            copyMatch(turnEnd + match, Math.min(-match, end - position));
            match = 0;
        }
        // A match that overlaps itself repeats, so each step may take twice as much.
        while (position < end) {
            copyMatch(match, Math.min(position - match, end - position));
        }
    }

    private void copyMatch(int from, int length) {
        System.arraycopy(ring, from, ring, position, length);
        position += length;
    }
}
