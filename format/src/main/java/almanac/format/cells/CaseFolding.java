package almanac.format.cells;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Encoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** Unicode's full case folding. The table is frozen, since a later Java that knew more letters would lose stored keys. */
final class CaseFolding {
    private static final Map<Integer, String> BEYOND_ASCII = load();

    private CaseFolding() {}

    /** Folds the UTF-8 that has been written from a position on. */
    static void fold(Encoder text, int from) {
        byte[] bytes = text.array();
        int all = 0;
        for (int at = from; at < text.size(); at++) {
            byte next = bytes[at];
            all |= next;
            bytes[at] = next >= 'A' && next <= 'Z' ? (byte) (next | 0x20) : next;
        }
        if (all < 0) {
            StringBuilder folded = new StringBuilder();
            new String(bytes, from, text.size() - from, UTF_8).codePoints().forEach(letter -> {
                String other = BEYOND_ASCII.get(letter);
                folded.append(other != null ? other : Character.toString(letter));
            });
            byte[] result = folded.toString().getBytes(UTF_8);
            text.truncate(from).raw(result, 0, result.length);
        }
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
