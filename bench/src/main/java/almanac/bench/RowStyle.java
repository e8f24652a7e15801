package almanac.bench;

import static almanac.bench.Dataset.mix;
import static almanac.bench.Row.NARROW_COLUMNS;
import static almanac.bench.Row.writeDigits;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How a table spells its keys, and its notes: the cells after the price and the team. The first note spells their seed out. */
enum RowStyle {
    /** Keys of 12 digits, and any notes as 24 hexadecimal digits. */
    DIGITS(0) {
        @Override
        int writeNote(long sku, long seed, int column, byte[] to, int at) {
            writeHex(column == NARROW_COLUMNS ? seed : mix(seed << 16 | column << 1), 8, to, at);
            return writeHex(mix(seed << 16 | column << 1 | 1), 16, to, at + 8);
        }
    },

    UUIDS(0) {
        @Override
        int writeKey(long sku, byte[] to, int at) {
            long unique = mix(sku);
            long other = mix(unique);
            to[writeHex(unique >>> 32, 8, to, at)] = '-';
            to[writeHex(unique >>> 16, 4, to, at + 9)] = '-';
            to[writeHex(0x4000 | (other & 0xFFF), 4, to, at + 14)] = '-';
            to[writeHex(0x8000 | (other >>> 12 & 0x3FFF), 4, to, at + 19)] = '-';
            return writeHex(unique << 32 | other >>> 32, 12, to, at + 24);
        }
    },

    /** Keys such as {@code cache-17.eu-west-1.prod.bako-line.net}, and an IP address. */
    HOSTS(1) {
        @Override
        int writeKey(long sku, byte[] to, int at) {
            long rest = sku / 250;
            int end = writeNumber(sku % 250, to, pick(ROLES, rest, to, at));
            end = pick(STAGES, rest >>> 8, to, pick(REGIONS, rest >>> 4, to, end));
            end = pick(WORDS, rest >>> 10, to, end);
            to[end] = '-';
            return pick(DOMAINS, mix(rest >>> 10), to, pick(WORDS, rest >>> 22, to, end + 1));
        }

        @Override
        int writeNote(long sku, long seed, int column, byte[] to, int at) {
            int end = writeNumber(seed >>> 24, to, at);
            for (int shift = 16; shift >= 0; shift -= 8) {
                to[end] = '.';
                end = writeNumber(seed >>> shift & 255, to, end + 1);
            }
            return end;
        }

        @Override
        long seedIn(byte[] text, int from, int length) {
            long seed = 0;
            for (int at = from; at < from + length; at++) {
                seed = text[at] == '.' ? seed << 8 : seed + (seed & 255) * 9 + text[at] - '0';
            }
            return seed;
        }
    },

    /** A revision, and 8 to 39 words with commas and quotes among them. The words are made up, and Zipf. */
    TEXT(2) {
        @Override
        int writeNote(long sku, long seed, int column, byte[] to, int at) {
            if (column == NARROW_COLUMNS) {
                return writeHex(seed, 8, to, at);
            }
            long bits = mix(seed);
            int end = at;
            for (long left = 8 + (bits >>> 59); left > 0; left--) {
                bits = mix(bits);
                end = pick(WORDS, skewed(bits, WORD_BITS), to, end);
                end = pick(left == 1 ? ENDS : GAPS, bits >>> 20, to, end);
            }
            return end;
        }
    },

    /** 50 columns: a revision, and flags, codes, counts, dates and mostly empty cells, which follow from the key alone. */
    WIDE(47) {
        @Override
        int writeNote(long sku, long seed, int column, byte[] to, int at) {
            long bits = mix(sku * 64 + column);
            return column == NARROW_COLUMNS
                    ? writeHex(seed, 8, to, at)
                    : switch (column % 6) {
                        case 0 -> pick(FLAGS, bits, to, at);
                        case 1 -> pick(WORDS, 64L * column + skewed(bits, 3), to, at);
                        case 2 -> writeNumber(skewed(bits, 20), to, at);
                        case 3 -> writeDate(bits >>> 1, to, at);
                        case 4 -> pick(WORDS, skewed(bits, WORD_BITS), to, at);
                        default -> bits >>> 61 == 0 ? writeHex(bits, 6, to, at) : at;
                    };
        }
    };

    static final int MOST_CELL_BYTES = 1024;

    private static final int WORD_BITS = 12;
    private static final byte[] HEX = "0123456789abcdef".getBytes(US_ASCII);
    private static final byte[][] ROLES =
            texts("web-|api-|db-|cache-|queue-|worker-|edge-|auth-|search-|mail-|build-|proxy-|log-|store-|batch-|gw-");
    private static final byte[][] REGIONS = texts(".us-east-1|.us-east-2|.us-west-1|.us-west-2|.eu-west-1|.eu-west-2"
            + "|.eu-central-1|.eu-north-1|.ap-south-1|.ap-northeast-1|.sa-east-1|.fra|.ams|.lon|.sin|.nyc");
    private static final byte[][] STAGES = texts(".prod.|.staging.|.dev.|.");
    private static final byte[][] DOMAINS = texts(".com|.com|.net|.internal");
    private static final byte[][] FLAGS = texts("false|false|false|true");
    private static final byte[][] GAPS = texts(" |".repeat(27) + ", |, |, | \"|\" ");
    private static final byte[][] ENDS = texts(".|.|.|!");
    private static final byte[][] WORDS =
            IntStream.range(0, 1 << WORD_BITS).mapToObj(RowStyle::word).toArray(byte[][]::new);

    final int notes;

    RowStyle(int notes) {
        this.notes = notes;
    }

    /** Different numbers give different keys. As each method here that writes, it returns where the text ends. */
    int writeKey(long sku, byte[] to, int at) {
        return writeDigits(sku, Row.KEY_BYTES, to, at);
    }

    int writeNote(long sku, long seed, int column, byte[] to, int at) {
        return DIGITS.writeNote(sku, seed, column, to, at);
    }

    /** Any number if the text is no first note. */
    long seedIn(byte[] text, int from, int length) {
        return Row.number(text, from, Math.min(8, length), 16);
    }

    /** A number of up to so many bits, whose chance falls about as 1 / n. */
    private static long skewed(long bits, int mostBits) {
        return bits & ((2L << ((bits >>> 40) * mostBits >>> 24)) - 1);
    }

    /** The choices are a power of two. */
    private static int pick(byte[][] choices, long bits, byte[] to, int at) {
        byte[] choice = choices[(int) bits & (choices.length - 1)];
        System.arraycopy(choice, 0, to, at, choice.length);
        return at + choice.length;
    }

    private static int writeNumber(long number, byte[] to, int at) {
        return writeDigits(number, Row.digitCount(number), to, at);
    }

    private static int writeDate(long bits, byte[] to, int at) {
        to[writeDigits(2015 + bits % 11, 4, to, at)] = '-';
        to[writeDigits(1 + bits / 11 % 12, 2, to, at + 5)] = '-';
        return writeDigits(1 + bits / 132 % 28, 2, to, at + 8);
    }

    private static int writeHex(long number, int count, byte[] to, int at) {
        for (int i = 0; i < count; i++) {
            to[at + i] = HEX[(int) (number >>> 4 * (count - 1 - i)) & 15];
        }
        return at + count;
    }

    /** A syllable for each hexadecimal digit, so that all differ and the commonest are the shortest. */
    private static byte[] word(int number) {
        StringBuilder word = new StringBuilder();
        for (int rest = number; rest > 0 || word.isEmpty(); rest >>>= 4) {
            long bits = mix(31L * number + rest);
            word.append("tnsrhldcmfpgwbvk".charAt(rest & 15)).append("eeaaoiuy".charAt((int) bits & 7));
            word.append(bits >>> 62 == 0 ? "e" : "");
        }
        return word.toString().getBytes(US_ASCII);
    }

    private static byte[][] texts(String choices) {
        return Stream.of(choices.split("\\|"))
                .map(text -> text.getBytes(US_ASCII))
                .toArray(byte[][]::new);
    }
}
