package almanac.cli.upload;

import static java.util.Objects.requireNonNull;

import almanac.readers.csv.Slice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some whole rows of a file, under the header that makes them a file of their own. Numbers count from 1.
 *
 * @param rows null if they are to be read from the file, at {@code offset}
 * @param release may be run once, when the rows are no longer needed. They are then overwritten
 */
record Part(int number, byte[] top, @Nullable List<Slice> rows, long offset, long rowBytes, Runnable release) {

    List<Slice> text() {
        List<Slice> text = new ArrayList<>(requireNonNull(rows));
        text.addFirst(Slice.of(top));
        return text;
    }

    static long countLines(Path file, long from, long bytes) {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer piece = ByteBuffer.allocate(1 << 20);
            long lines = 0;
            byte previous = 0;
            for (long done = 0;
                    done < bytes
                            && channel.read(
                                            piece.clear().limit((int) Math.min(piece.capacity(), bytes - done)),
                                            from + done)
                                    > 0;
                    done += piece.position()) {
                lines += countLines(previous, new Slice(piece.array(), 0, piece.position()));
                previous = piece.get(piece.position() - 1);
            }
            return lines;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A line ends with LF, CRLF or CR, as on the server. */
    static long countLines(List<Slice> text) {
        long lines = 0;
        byte previous = 0;
        for (Slice slice : text) {
            if (slice.length() > 0) {
                lines += countLines(previous, slice);
                previous = slice.array()[slice.to() - 1];
            }
        }
        return lines;
    }

    private static long countLines(byte previous, Slice text) {
        return text.lineBreaks() - (previous == '\r' && text.array()[text.from()] == '\n' ? 1 : 0);
    }
}
