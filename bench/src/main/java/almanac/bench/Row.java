package almanac.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/**
 * A row's values packed into a long, so that the model can make and compare millions a second: a price, a team, and the
 * seed from which all the notes of a wide row follow. As text, a narrow row is {@code 123456789012,123.45,team67}.
 */
final class Row {
    static final long ABSENT = -1;

    /** An answer that no file or edit can have written. */
    static final long GARBLED = -2;

    static final long PRICE = (1L << 17) - 1;
    static final long TEAM = 127L << 17;
    static final long NOTES = 0xFFFF_FFFFL << 24;

    static final int KEY_BYTES = 12;
    static final int NOTE_BYTES = 24;
    static final int PRICE_COLUMN = 1;
    static final int TEAM_COLUMN = 2;
    static final int NARROW_COLUMNS = 3;

    private static final int PRICES = 90_000;
    private static final long PRICE_STEP = 7919;
    private static final int TEAMS = 90;
    private static final byte[] TEAM_PREFIX = "team".getBytes(US_ASCII);
    private static final byte[] HEX = "0123456789abcdef".getBytes(US_ASCII);

    private Row() {}

    static long of(long randomBits, boolean wide) {
        long price = (randomBits & 0xFFFFF) % PRICES;
        long team = (randomBits >>> 20 & 0xFFF) % TEAMS;
        return price | team << 17 | (wide ? randomBits >>> 32 << 24 : 0);
    }

    /** {@code row} with the columns in {@code mask} taken from {@code other}. */
    static long with(long row, long mask, long other) {
        return row & ~mask | other & mask;
    }

    /** The row after so many changes, each of which gives it a price, and notes if it has any, that it has not had. */
    static long changed(long row, int changes) {
        long price = ((row & PRICE) + changes * PRICE_STEP) % PRICES;
        long notes = (row & NOTES) == 0 ? 0 : row + ((long) changes << 24) & NOTES;
        return price | row & TEAM | notes;
    }

    static boolean shareACell(long row, long other) {
        long differing = row ^ other;
        return (differing & PRICE) == 0 || (differing & TEAM) == 0 || ((differing & NOTES) == 0 && (row & NOTES) != 0);
    }

    /** The cells that an edit writes: {@code mask} is that of the price, the team or the whole row. */
    static String json(long row, long mask, int columns) {
        int first = mask == TEAM ? TEAM_COLUMN : PRICE_COLUMN;
        int end = mask == KeyHistory.WHOLE_ROW ? columns : first + 1;
        StringBuilder body = new StringBuilder(48);
        for (int column = first; column < end; column++) {
            body.append(column == first ? "{\"" : ",\"").append(columnName(column));
            body.append("\":\"").append(cell(row, column)).append('"');
        }
        return body.append('}').toString();
    }

    static String columnName(int column) {
        return switch (column) {
            case 0 -> "sku";
            case PRICE_COLUMN -> "price";
            case TEAM_COLUMN -> "team";
            default -> "note" + (column - TEAM_COLUMN);
        };
    }

    /** The length of a CSV line, its line break included. */
    static int lineBytes(int columns) {
        return 27 + (columns - NARROW_COLUMNS) * (NOTE_BYTES + 1);
    }

    /** Writes a CSV line, and returns where it ends. */
    static int writeLine(long sku, long row, int columns, byte[] to, int at) {
        int end = writeDigits(sku, KEY_BYTES, to, at);
        for (int column = 1; column < columns; column++) {
            to[end] = ',';
            end = writeCell(row, column, to, end + 1);
        }
        to[end] = '\n';
        return end + 1;
    }

    static String cell(long row, int column) {
        byte[] text = new byte[NOTE_BYTES];
        return new String(text, 0, writeCell(row, column, text, 0), US_ASCII);
    }

    private static int writeCell(long row, int column, byte[] to, int at) {
        if (column == PRICE_COLUMN) {
            long cents = 10_000 + (row & PRICE);
            to[writeDigits(cents / 100, 3, to, at)] = '.';
            return writeDigits(cents % 100, 2, to, at + 4);
        }
        if (column == TEAM_COLUMN) {
            System.arraycopy(TEAM_PREFIX, 0, to, at, TEAM_PREFIX.length);
            return writeDigits(10 + ((row & TEAM) >>> 17), 2, to, at + TEAM_PREFIX.length);
        }
        // Only the first note spells out the seed, so that wide rows don't repeat themselves and compress unduly well.
        long seed = row >>> 24;
        long head = column == NARROW_COLUMNS ? seed : Dataset.mix(seed << 16 | column << 1);
        writeHex(head, 8, to, at);
        return writeHex(Dataset.mix(seed << 16 | column << 1 | 1), 16, to, at + 8);
    }

    static int writeDigits(long number, int count, byte[] to, int at) {
        long rest = number;
        for (int i = at + count - 1; i >= at; i--, rest /= 10) {
            to[i] = (byte) ('0' + rest % 10);
        }
        return at + count;
    }

    private static int writeHex(long number, int count, byte[] to, int at) {
        for (int i = 0; i < count; i++) {
            to[at + i] = HEX[(int) (number >>> 4 * (count - 1 - i)) & 15];
        }
        return at + count;
    }

    static String describe(long row) {
        if (row < 0) {
            return row == ABSENT ? "no row" : "a garbled row";
        }
        String narrow = cell(row, PRICE_COLUMN) + "," + cell(row, TEAM_COLUMN);
        return (row & NOTES) == 0 ? narrow : narrow + "," + cell(row, NARROW_COLUMNS) + ",...";
    }

    /** Packs an answer's cells into a row again. Any byte that is out of place makes it {@link #GARBLED}. */
    static final class Parser {
        private final byte[] scratch = new byte[NOTE_BYTES];
        private long sku;
        private long row;
        private int column;
        private boolean garbled;

        void start(long sku) {
            this.sku = sku;
            row = 0;
            column = 0;
            garbled = false;
        }

        void cell(byte[] text, int from, int length) {
            if (column == 0) {
                garbled |= length != KEY_BYTES || number(text, from, KEY_BYTES, 10) != sku;
            } else {
                if (column == PRICE_COLUMN && length == 6) {
                    row |= (number(text, from, 3, 10) * 100 + number(text, from + 4, 2, 10) - 10_000) & PRICE;
                } else if (column == TEAM_COLUMN && length == 6) {
                    row |= (number(text, from + 4, 2, 10) - 10) << 17 & TEAM;
                } else if (column == NARROW_COLUMNS && length == NOTE_BYTES) {
                    row |= number(text, from, 8, 16) << 24 & NOTES;
                }
                garbled |= !Arrays.equals(scratch, 0, writeCell(row, column, scratch, 0), text, from, from + length);
            }
            column++;
        }

        long finish(int columns) {
            return garbled || column != columns ? GARBLED : row;
        }

        private long number(byte[] text, int from, int count, int radix) {
            long number = 0;
            for (int i = from; i < from + count; i++) {
                int digit = text[i] >= 'a' ? text[i] - 'a' + 10 : text[i] - '0';
                garbled |= digit < 0 || digit >= radix;
                number = number * radix + digit;
            }
            return number;
        }
    }
}
