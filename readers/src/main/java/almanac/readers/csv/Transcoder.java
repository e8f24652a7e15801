package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_32BE;
import static java.nio.charset.StandardCharsets.UTF_32LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Encoder;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns a file into UTF-8, from the charset that its byte-order mark names or else from the declared one. */
final class Transcoder {
    /** UTF-32LE precedes UTF-16LE, whose mark its own starts with. */
    private static final List<Charset> MARKED = List.of(UTF_8, UTF_32LE, UTF_32BE, UTF_16LE, UTF_16BE);

    private static final int LONGEST_MARK_BYTES = 4;
    /** Stands in for undecodable input. It is never UTF-8, so the row that holds it is refused with its line. */
    private static final byte[] NOT_TEXT = {(byte) 0xff};

    private final Charset declared;
    private @Nullable CharsetDecoder decoder;
    private Slice undecoded = Slice.EMPTY;
    private boolean flawed;
    private long lineBreaks;
    private boolean afterCarriageReturn;

    Transcoder(Charset declared) {
        this.declared = declared;
    }

    /** Whether the text was cut off at undecodable input. Nothing after that is worth converting. */
    boolean flawed() {
        return flawed;
    }

    boolean isUtf8() {
        return decoder != null && decoder.charset().equals(UTF_8);
    }

    /** Those before the flaw, if there is one. */
    long lineBreaks() {
        return lineBreaks;
    }

    Slice convert(Slice next, boolean last) {
        Slice input = undecoded.followedBy(next);
        undecoded = Slice.EMPTY;
        if (decoder == null) {
            if (input.length() < LONGEST_MARK_BYTES && !last) {
                undecoded = input;
                return Slice.EMPTY;
            }
            Charset charset = declared;
            for (Charset candidate : MARKED) {
                byte[] mark = "\uFEFF".getBytes(candidate);
                Slice start = input.first(mark.length);
                if (Arrays.equals(mark, 0, mark.length, start.array(), start.from(), start.to())) {
                    charset = candidate;
                    input = input.after(mark.length);
                    break;
                }
            }
            decoder = charset.newDecoder();
        }
        return decoder.charset().equals(UTF_8) ? input : decode(decoder, input, last);
    }

    private Slice decode(CharsetDecoder with, Slice input, boolean last) {
        ByteBuffer bytes = ByteBuffer.wrap(input.array(), input.from(), input.length());
        CharBuffer chars = CharBuffer.allocate((int) Math.ceil(with.maxCharsPerByte()) * input.length() + 2);
        Encoder text = new Encoder(input.length());
        for (boolean more = true; more; ) {
            more = with.decode(bytes, chars.clear(), last).isError();
            byte[] sound = chars.flip().toString().getBytes(UTF_8);
            text.raw(sound, 0, sound.length).raw(NOT_TEXT, 0, more ? 1 : 0);
            for (byte next : sound) {
                lineBreaks += next == '\r' || (next == '\n' && !afterCarriageReturn) ? 1 : 0;
                afterCarriageReturn = next == '\r';
            }
            if (more && !isOneByteEach(with.charset())) {
                flawed = true;
                break;
            }
            bytes.position(bytes.position() + (more ? 1 : 0));
        }
        undecoded = Slice.of(Arrays.copyOfRange(input.array(), bytes.position(), input.to()));
        return new Slice(text.array(), 0, text.size());
    }

    /** Only then is it sure where the text goes on after a flaw. Another decoder might swallow the next line break. */
    private static boolean isOneByteEach(Charset charset) {
        return charset.canEncode() && charset.newEncoder().maxBytesPerChar() == 1;
    }
}
