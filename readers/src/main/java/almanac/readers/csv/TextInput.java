package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.FileFormat;
import almanac.engine.core.Problem;
import almanac.engine.port.RowParser.Dialect;
import almanac.readers.gzip.Inflaters;
import java.nio.charset.Charset;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the pieces of a body and gives its text as UTF-8, not yet validated, or Parquet as it is. For one thread at a time. */
public final class TextInput implements AutoCloseable {
    private final @Nullable Unzipper unzipper;
    private final Transcoder transcoder;
    private final Consumer<Slice> onBytes;
    private final long limitBytes;
    private final FileFormat format;
    private Slice plain = Slice.EMPTY;
    /** The first bytes, until there are enough to tell what the file is. */
    private @Nullable Slice start = Slice.EMPTY;

    private long bytes;
    private boolean bodyEnded;
    private boolean ended;
    private boolean skipping;
    private boolean insideLine;

    /** @param onBytes sees the file's unzipped bytes, before they become text */
    public TextInput(Dialect dialect, long limitBytes, Inflaters inflaters, Consumer<Slice> onBytes) {
        this.onBytes = onBytes;
        this.limitBytes = limitBytes;
        format = dialect.encoding().format();
        transcoder = new Transcoder(charset(dialect.encoding().charset()));
        unzipper = switch (dialect.encoding().compression()) {
            case NONE -> null;
            case GZIP -> new Gunzip(inflaters);
            case ZSTD -> new Unzstd(inflaters);
        };
    }

    /** Whether a further piece would be worked on while the text before it is taken. */
    public boolean hasRoom() {
        return !bodyEnded && unzipper != null && unzipper.hasRoom();
    }

    /** Hands in the body's next piece, after {@link #poll} asked for one or while it {@link #hasRoom}. An empty piece ends the body. */
    public void feed(byte[] piece) {
        bodyEnded = piece.length == 0;
        if (unzipper == null) {
            plain = Slice.of(piece);
        } else {
            unzipper.feed(piece);
        }
    }

    /** The text of up to {@code maxBytes} more of the file, which may be none, or null if a piece is needed. */
    public @Nullable Slice poll(int maxBytes) {
        if (plain.length() == 0 && unzipper != null) {
            plain = unzipper.poll();
        }
        Slice next = plain.first(maxBytes);
        plain = plain.after(next.length());
        if (next.length() == 0) {
            if (!bodyEnded) {
                return null;
            }
            if (unzipper != null) {
                unzipper.end();
            }
            ended = true;
        }
        bytes += next.length();
        if (bytes > limitBytes) {
            throw ErrorCode.TOO_LARGE.because(
                    "The file is over the limit of " + (limitBytes >> 30) + " GiB, unzipped. Split the table.");
        }
        onBytes.accept(next);
        Slice text =
                skipping ? Slice.EMPTY : format == FileFormat.PARQUET ? next : transcoder.convert(checked(next), ended);
        if (text.length() > 0) {
            insideLine = !RecordCutter.isLineBreak(text.array()[text.to() - 1]);
        }
        return text;
    }

    /** Whether the text so far stops without a line break. */
    public boolean endsInsideLine() {
        return insideLine;
    }

    /** From here on the bytes become no text. */
    public void skipText() {
        skipping = true;
    }

    /** Whether all the text has been given out. That may be less than the file: see {@link #requireWhole}. */
    public boolean ended() {
        return ended || (transcoder.flawed() && !skipping);
    }

    /**
     * Refuses a file whose text stops at undecodable input. The text ends in a byte that no row may hold, so a reader of
     * rows usually finds that flaw first, but not in a line that it leaves out.
     */
    public void requireWhole(int part) {
        if (transcoder.flawed()) {
            throw new CsvFault(
                            transcoder.lineBreaks(),
                            "the line holds bytes that aren't text in the file's charset." + RecordScanner.CHARSET_CURE)
                    .locate(format, part, 1);
        }
    }

    /** Whether the text is the body's own bytes, but for a byte-order mark. It is known once there has been some text. */
    public boolean isVerbatim() {
        return unzipper == null && transcoder.isUtf8();
    }

    /** The unzipped bytes read so far. */
    public long bytes() {
        return bytes;
    }

    @Override
    public void close() {
        plain = Slice.EMPTY;
        if (unzipper != null) {
            unzipper.close();
        }
    }

    private Slice checked(Slice next) {
        if (start == null) {
            return next;
        }
        Slice gathered = start.followedBy(next);
        if (gathered.length() < OtherFormats.START_BYTES && !ended) {
            start = gathered;
            return Slice.EMPTY;
        }
        start = null;
        OtherFormats.refuseBinary(gathered);
        return gathered;
    }

    private static Charset charset(@Nullable String name) {
        try {
            return name == null ? UTF_8 : Charset.forName(name);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "The charset " + Problem.quote(name)
                            + ", from charset= or Content-Type, is not known. Use a name such as utf-8, utf-16le or windows-1252.");
        }
    }
}
