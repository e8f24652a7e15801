package almanac.readers.gzip;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The gzip data that has come and may still be read. Only the bytes around a seam are copied. One thread at a time. */
final class Pieces {
    /** More than a block's longest header. */
    private static final int SEAM_BYTES = 1 << 10;

    private final Deque<Piece> held = new ArrayDeque<>();
    private long end;

    void add(byte[] bytes) {
        held.add(new Piece(bytes, end, bytes.length));
        end += bytes.length;
    }

    long end() {
        return end;
    }

    /** The piece that has the byte at an offset. */
    @Nullable
    Piece at(long offset) {
        return held.stream().filter(piece -> piece.end() > offset).findFirst().orElse(null);
    }

    /** Forgets what is before an offset, and returns a piece in which a header from there on can be read, or else all that has come. */
    Piece from(long offset) {
        while (!held.isEmpty() && held.getFirst().end() <= offset) {
            held.removeFirst();
        }
        if (!held.isEmpty() && held.getFirst().end() - offset > SEAM_BYTES) {
            return held.getFirst();
        }
        int length = (int) Math.min(end - offset, 2 * SEAM_BYTES);
        Piece seam = new Piece(new byte[length + Long.BYTES], offset, length);
        for (Piece piece : held) {
            long first = Math.max(offset, piece.start());
            int count = (int) (Math.min(seam.end(), piece.end()) - first);
            if (count > 0) {
                System.arraycopy(
                        piece.bytes(), (int) (first - piece.start()), seam.bytes(), (int) (first - offset), count);
            }
        }
        if (seam.end() == end) {
            // Or a whole piece would be kept alive while the sender stalls.
            held.clear();
            held.add(seam);
        }
        return seam;
    }

    void clear() {
        held.clear();
    }
}
