package almanac.cli.upload;

import almanac.engine.core.Encoding;
import almanac.engine.core.FileFormat;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;

/**
 * Finds the apostrophes that an export for a spreadsheet puts before formulas. The web page's export starts with a byte-order
 * mark, and such a file is searched whole. Of any other, only the starts of cells in the first piece count, and only if no formula
 * there is bare, as it would be in an exact export.
 */
final class Apostrophes {
    private static final int PIECE_BYTES = 1 << 20;
    private static final byte[] MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

    private Apostrophes() {}

    /** Whether a pipe's start shows them, or a mark, so that it must be spooled for {@link #refuse}. Ask before reading. */
    static boolean mayBeIn(Source pipe, FileOptions options) throws IOException {
        if (!areRefused(pipe, options)) {
            return false;
        }
        // Twice a piece, since compression may also make a text longer.
        byte[] start = pipe.peek(2 * PIECE_BYTES);
        Encoding.Compression compression = pipe.compression();
        try (InputStream text = textOf(new ByteArrayInputStream(start), compression)) {
            byte[] piece = text.readNBytes(PIECE_BYTES);
            return hasMark(piece) || areIn(new ByteArrayInputStream(piece));
        } catch (IOException _) {
            // Sending it tells what is wrong with it.
            return false;
        }
    }

    private static boolean areRefused(Source file, FileOptions options) throws IOException {
        return !options.asEdits && !options.layout.keepsApostrophes && file.format() == FileFormat.CSV;
    }

    private static InputStream textOf(InputStream bytes, Encoding.Compression compression) throws IOException {
        return switch (compression) {
            case NONE -> bytes;
            case GZIP -> new GZIPInputStream(bytes, 1 << 16);
            case ZSTD -> new ZstdInputStream(bytes);
        };
    }

    private static boolean hasMark(byte[] start) {
        return start.length >= MARK.length && Arrays.equals(start, 0, MARK.length, MARK, 0, MARK.length);
    }

    /** @param file one that can be read again */
    static void refuse(Source file, FileOptions options) throws IOException {
        if (areRefused(file, options) && areIn(file)) {
            throw Transfer.refusal(
                    "invalid_csv",
                    file.name()
                            + " has apostrophes before =, +, - or @, as an export for a spreadsheet has, and they would be stored."
                            + "\nTo save what you changed in that export, pass --as-edits --base VERSION. To replace the table without them,"
                            + " upload it on the web page.\nIf they belong to the values, pass --keep-apostrophes");
        }
    }

    private static boolean areIn(Source file) {
        try (Source again = file.again();
                InputStream bytes = Files.newInputStream(file.path());
                InputStream text = textOf(bytes, again.compression())) {
            return areIn(text);
        } catch (IOException _) {
            // Sending it tells what is wrong with it.
            return false;
        }
    }

    private static boolean areIn(InputStream text) throws IOException {
        byte[] piece = text.readNBytes(PIECE_BYTES);
        boolean isMarked = hasMark(piece);
        String breaks = isMarked ? "\r\n,;\t|\" " : "\r\n,;\t|\"";
        boolean found = false;
        boolean isAfterGuard = false;
        byte previous = '\n';
        for (int from = isMarked ? MARK.length : 0; piece.length > 0; from = 0) {
            for (int at = from; at < piece.length; previous = piece[at++]) {
                byte next = piece[at];
                found |= isAfterGuard && "=+-@".indexOf(next) >= 0;
                isAfterGuard = next == '\'' && (isAfterGuard || breaks.indexOf(previous) >= 0);
                if (!isMarked && (next == '=' || next == '@') && breaks.indexOf(previous) >= 0) {
                    return false;
                }
            }
            piece = isMarked && !found ? text.readNBytes(PIECE_BYTES) : new byte[0];
        }
        return found;
    }
}
