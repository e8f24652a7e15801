package almanac.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.copy.Shape;
import almanac.format.bytes.Words;
import java.util.Arrays;

/**
 * Writes a row's version and stale flag for Redis's own commands. To those they are two more fields, unless the table has a column
 * of that name.
 */
final class Labels {
    static final String VERSION = "@version";
    static final String STALE = "@stale";

    private static final byte[] VERSION_FIELD = VERSION.getBytes(UTF_8);
    private static final byte[] STALE_FIELD = STALE.getBytes(UTF_8);
    private static final Literal VERSION_IN_JSON = Literal.of(",\"" + VERSION + "\":");
    private static final Literal STALE_IN_JSON = Literal.of(",\"" + STALE + "\":true}");
    private static final Literal FRESH_IN_JSON = Literal.of(",\"" + STALE + "\":false}");
    private static final Literal END_OF_JSON = Literal.of("}");
    static final int JSON_BYTES = 4 * Long.BYTES + Bytes.MOST_DIGITS;

    /** Text of up to two words. */
    private record Literal(long first, long second, int length) {
        static Literal of(String text) {
            byte[] bytes = Arrays.copyOf(text.getBytes(UTF_8), 2 * Long.BYTES);
            return new Literal(Words.get(bytes, 0), Words.get(bytes, Long.BYTES), text.length());
        }

        /** Returns where it ends. */
        int writeTo(byte[] target, int at) {
            Words.set(target, at, first);
            Words.set(target, at + Long.BYTES, second);
            return at + length;
        }
    }

    private Labels() {}

    /** How many fields they add to a row. */
    static int count(Shape shape) {
        return (shows(shape, VERSION) ? 1 : 0) + (shows(shape, STALE) ? 1 : 0);
    }

    static void endMap(RespWriter out, Shape shape, long version, boolean stale) {
        if (shows(shape, VERSION)) {
            out.bulk(VERSION_FIELD);
            out.bulkOfDigits(version);
        }
        if (shows(shape, STALE)) {
            out.bulk(STALE_FIELD);
            out.bulkOfDigits(stale ? 1 : 0);
        }
    }

    /** What {@link #endJson} usually writes. */
    static int jsonBytes(long version) {
        return VERSION_IN_JSON.length() + Bytes.digits(version) + FRESH_IN_JSON.length();
    }

    /** Into an array with room for {@link #JSON_BYTES}. Returns where the row ends. */
    static int endJson(byte[] target, int start, Shape shape, long version, boolean stale) {
        int at = shows(shape, VERSION)
                ? Bytes.putDigits(target, VERSION_IN_JSON.writeTo(target, start), version)
                : start;
        return (!shows(shape, STALE) ? END_OF_JSON : stale ? STALE_IN_JSON : FRESH_IN_JSON).writeTo(target, at);
    }

    static boolean isLabel(String field) {
        return field.equals(VERSION) || field.equals(STALE);
    }

    /** A field that is no column. */
    static void writeField(RespWriter out, String field, long version, boolean stale, boolean resp3) {
        switch (field) {
            case VERSION -> out.bulkOfDigits(version);
            case STALE -> out.bulkOfDigits(stale ? 1 : 0);
            default -> out.nil(resp3);
        }
    }

    private static boolean shows(Shape shape, String label) {
        return !shape.mayHideLabels || shape.positionOf(label) < 0;
    }
}
