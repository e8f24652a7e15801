package almanac.readers.zstd;

import static almanac.readers.zstd.Frame.require;

import almanac.format.bytes.Words;
import java.util.Arrays;

/**
 * A block as a list of moves, which any thread can work out. Making them is the one step that must be done in order, and has no branch.
 * A <em>move</em> appends up to a word from one array, which has the block's literals and then the ring. It is that word's offset above
 * four bits for the bytes that count.
 */
final class Moves {
    private static final int RING = Block.MOST_BYTES;

    private final Place place;
    private final int blockBytes;
    private int[] moves;
    private int count;

    /** Beyond those that the usual sequences take. */
    private int spareMoves;

    private int literal;
    private int position;

    Moves(Sequences block, Place place) {
        require(block.blockBytes <= place.windowBytes());
        this.place = place;
        blockBytes = block.blockBytes;
        position = place.position();
        // A run writes two, even if it is empty.
        moves = new int[block.words + 2];
        long[] sequences = block.following(place.lastOffsets());
        for (int next = 0; (next = addUsual(sequences, next)) < sequences.length; next++) {
            addAny(sequences[next]);
        }
        count = addRun(moves, count, literal, place.position() + blockBytes - position);
    }

    int blockBytes() {
        return blockBytes;
    }

    /** Returns the array for the next block, which may be a longer one. */
    byte[] make(byte[] before, byte[] literals, int firstLiteral, int literalBytes, byte[] out, int outAt) {
        int end = place.position() + blockBytes;
        byte[] all = RING + end + Long.BYTES <= before.length
                ? before
                : Arrays.copyOf(
                        before, RING + Math.min(2 * end, place.windowBytes() + Block.MOST_BYTES) + 2 * Long.BYTES);
        System.arraycopy(literals, firstLiteral, all, 0, literalBytes);
        make(moves, count, all, RING + place.position());
        System.arraycopy(all, RING + place.position(), out, outAt, blockBytes);
        return all;
    }

    private static void make(int[] moves, int count, byte[] all, int to) {
        for (int next = 0; next < count; next++) {
            int move = moves[next];
            Words.set(all, to, Words.get(all, move >>> 4));
            to += move & 15;
        }
    }

    /** Returns the first sequence that it leaves: one that is damaged, or whose match is very near or spans the ring's end. */
    private int addUsual(long[] sequences, int next) {
        int[] moves = this.moves;
        int windowBytes = place.windowBytes();
        int turnEnd = place.turnEnd();
        int at = count;
        int to = position;
        int from = literal;
        for (; next < sequences.length; next++) {
            int literalBytes = Sequences.literalBytes(sequences[next]);
            int matchBytes = Sequences.matchBytes(sequences[next]);
            int offset = Sequences.offset(sequences[next]);
            int back = to + literalBytes - offset;
            int match = back + (turnEnd & back >> 31);
            if (((offset - Long.BYTES) | (windowBytes - offset) | match | (back ^ (back + matchBytes))) < 0) {
                break;
            }
            at = addRun(moves, addRun(moves, at, from, literalBytes), RING + match, matchBytes);
            from += literalBytes;
            to += literalBytes + matchBytes;
        }
        count = at;
        position = to;
        literal = from;
        return next;
    }

    private void addAny(long sequence) {
        if (spareMoves < 4) {
            spareMoves += 4 + moves.length / 4;
            moves = Arrays.copyOf(moves, 4 + moves.length + moves.length / 4);
        }
        spareMoves -= 4;
        count = addRun(moves, count, literal, Sequences.literalBytes(sequence));
        literal += Sequences.literalBytes(sequence);
        position += Sequences.literalBytes(sequence);
        int offset = Sequences.offset(sequence);
        require(offset > 0 && offset <= Math.min(place.windowBytes(), place.turnEnd() + position));
        int end = position + Sequences.matchBytes(sequence);
        int match = position - offset;
        if (match < 0) {
            addMatch(place.turnEnd() + match, Math.min(-match, end - position));
            match = 0;
        }
        // A match that overlaps itself repeats, so each step doubles its distance, until that is a word.
        while (position < end) {
            addMatch(
                    match, position - match < Long.BYTES ? Math.min(position - match, end - position) : end - position);
        }
    }

    private void addMatch(int from, int bytes) {
        count = addRun(moves, count, RING + from, bytes);
        position += bytes;
    }

    /** Returns where its moves end. It writes two in any case, since no branch on a short length could be predicted. */
    private static int addRun(int[] moves, int at, int from, int bytes) {
        moves[at] = from << 4 | Math.min(bytes, Long.BYTES);
        moves[at + 1] = ((from + Long.BYTES) << 4) + bytes - Long.BYTES;
        if (bytes > 2 * Long.BYTES) {
            for (int done = Long.BYTES; done < bytes; done += Math.min(bytes - done, Long.BYTES)) {
                moves[at + (done >> 3)] = (from + done) << 4 | Math.min(bytes - done, Long.BYTES);
            }
        }
        return at + Sequences.wordsOf(bytes);
    }
}
