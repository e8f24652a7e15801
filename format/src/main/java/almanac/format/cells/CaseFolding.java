package almanac.format.cells;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Unicode's full case folding. The table is frozen, since a later Java that knew more letters would lose stored keys. */
final class CaseFolding {
    private static final long TOP_BITS = Words.ONES << 7;
    private static final Map<Integer, String> BEYOND_ASCII = load();

    /** The chars of a text that folding may change: also halves of a pair, and what stands for malformed bytes. */
    private static final BitSet MAY_CHANGE = new BitSet();

    private static final byte[] @Nullable [] OF_TWO_BYTES = new byte[0x800][];

    static {
        BEYOND_ASCII.keySet().forEach(MAY_CHANGE::set);
        MAY_CHANGE.set(Character.MIN_SURROGATE, Character.MAX_SURROGATE + 1);
        MAY_CHANGE.set(0xFFFD);
        for (int letter = 0x80; letter < OF_TWO_BYTES.length; letter++) {
            OF_TWO_BYTES[letter] = foldOrNull(Character.toString(letter));
        }
    }

    private CaseFolding() {}

    /** Folds the UTF-8 that has been written from a position on. */
    static void fold(Encoder text, int from) {
        byte[] bytes = text.array();
        long all = 0;
        int at = from;
        for (; at + Long.BYTES <= text.size(); at += Long.BYTES) {
            long word = Words.get(bytes, at);
            all |= word;
            // Each sum carries into a byte's top bit from that letter on.
            long low = word & ~TOP_BITS;
            long capitals = (low + (0x80 - 'A') * Words.ONES) & ~(low + (0x7F - 'Z') * Words.ONES) & ~word & TOP_BITS;
            Words.set(bytes, at, word | capitals >>> 2);
        }
        for (; at < text.size(); at++) {
            byte next = bytes[at];
            all |= next;
            bytes[at] = next >= 'A' && next <= 'Z' ? (byte) (next | 0x20) : next;
        }
        if ((all & TOP_BITS) != 0) {
            foldBeyondAscii(text, from);
        }
    }

    /** Decodes only the stretches that it has to, since most letters beyond ASCII have two bytes. */
    private static void foldBeyondAscii(Encoder text, int from) {
        byte[] bytes = Arrays.copyOfRange(text.array(), from, text.size());
        text.truncate(from);
        int copied = 0;
        for (int at = 0; at < bytes.length; at++) {
            if (bytes[at] >= 0) {
                continue;
            }
            int end = at + 1;
            byte[] folded;
            if (bytes[at] >= (byte) 0xC2 && bytes[at] < (byte) 0xE0 && end < bytes.length && bytes[end] < (byte) 0xC0) {
                folded = OF_TWO_BYTES[(bytes[at] & 0x1F) << 6 | (bytes[end++] & 0x3F)];
            } else {
                while (end < bytes.length && bytes[end] < 0) {
                    end++;
                }
                folded = foldOrNull(new String(bytes, at, end - at, UTF_8));
            }
            if (folded != null) {
                text.raw(bytes, copied, at - copied).raw(folded, 0, folded.length);
                copied = end;
            }
            at = end - 1;
        }
        text.raw(bytes, copied, bytes.length - copied);
    }

    /** Null if nothing changes. */
    private static byte @Nullable [] foldOrNull(String letters) {
        for (int at = 0; at < letters.length(); at++) {
            if (MAY_CHANGE.get(letters.charAt(at))) {
                return letters.codePoints()
                        .mapToObj(letter -> BEYOND_ASCII.getOrDefault(letter, Character.toString(letter)))
                        .collect(Collectors.joining())
                        .getBytes(UTF_8);
            }
        }
        return null;
    }

    private static Map<Integer, String> load() {
        try (InputStream in = requireNonNull(CaseFolding.class.getResourceAsStream("case-folding.txt"))) {
            return new String(in.readAllBytes(), US_ASCII)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .flatMap(line -> Arrays.stream(line.split(" ")))
                    .map(pair -> Arrays.stream(pair.split("[:,]"))
                            .mapToInt(hex -> Integer.parseInt(hex, 16))
                            .toArray())
                    .collect(Collectors.toUnmodifiableMap(
                            points -> points[0], points -> new String(points, 1, points.length - 1)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
