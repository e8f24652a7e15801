package almanac.readers.options;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;

/** Decodes what clients send. Where a lenient decoder would change a user's text, these refuse it. */
public final class StrictText {
    private static final char REPLACEMENT = '\uFFFD';

    private StrictText() {}

    /** Each character of {@code raw} stands for one byte of the request. A plus sign stays one. */
    public static String percentDecoded(String raw) {
        byte[] bytes = raw.getBytes(ISO_8859_1);
        int length = 0;
        for (int at = 0; at < bytes.length; at++) {
            if (bytes[at] != '%') {
                bytes[length++] = bytes[at];
            } else if (at + 2 < bytes.length
                    && HexFormat.isHexDigit(raw.charAt(at + 1))
                    && HexFormat.isHexDigit(raw.charAt(at + 2))) {
                bytes[length++] = (byte) HexFormat.fromHexDigits(raw, at + 1, at + 3);
                at += 2;
            } else {
                throw ErrorCode.INVALID_REQUEST.because(
                        "The URL has a % without two hex digits after it. Write a percent sign as %25.");
            }
        }
        return utf8(bytes, length, "The URL");
    }

    private static String utf8(byte[] bytes, int length, String what) {
        String text = new String(bytes, 0, length, UTF_8);
        if (text.indexOf(REPLACEMENT) >= 0) {
            try {
                UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, 0, length));
            } catch (CharacterCodingException _) {
                throw notUtf8(what);
            }
        }
        return text;
    }

    public static RuntimeException notUtf8(String what) {
        return ErrorCode.INVALID_REQUEST.because(what + " holds bytes that aren't UTF-8. Encode it as UTF-8.");
    }

    /** A whole number in a range that starts at 0 or above, written in digits alone. */
    public static long number(String name, String text, long least, long most) {
        try {
            long value = Long.parseLong(text);
            if (text.charAt(0) != '+' && text.charAt(0) <= '9' && value >= least && value <= most) {
                return value;
            }
        } catch (NumberFormatException _) {
            // Refused below.
        }
        String range = most == Long.MAX_VALUE ? "of " + least + " or more" : "from " + least + " to " + most;
        throw ErrorCode.INVALID_REQUEST.because(
                name + " must be a whole number " + range + ", not " + Problem.quote(text) + ".");
    }
}
