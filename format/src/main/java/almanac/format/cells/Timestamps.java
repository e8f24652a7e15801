package almanac.format.cells;

/** Recognises the times of RFC 3339 in bytes. The JDK's parser needs a string, and throws on bad text. */
public final class Timestamps {
    private static final int DATE_BYTES = 10;
    private static final int SECONDS_END = 19;
    private static final int OFFSET_BYTES = 6;

    private static final byte[] DAYS = {31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};

    private Timestamps() {}

    /** A date, or a date and a time with its offset. A space may stand for the T. */
    public static boolean isValid(byte[] text, int from, int to) {
        if (to - from < DATE_BYTES || !isDate(text, from)) {
            return false;
        }
        if (to - from <= SECONDS_END) {
            return to - from == DATE_BYTES;
        }
        byte between = text[from + DATE_BYTES];
        int time = from + DATE_BYTES + 1;
        int at = from + SECONDS_END;
        if (text[at] == '.') {
            do {
                at++;
            } while (at < to && text[at] >= '0' && text[at] <= '9');
        }
        return (between == 'T' || between == 't' || between == ' ')
                && isHourAndMinute(text, time)
                && text[time + 5] == ':'
                && twoDigits(text, time + 6) <= 60
                && text[at - 1] != '.'
                && isOffset(text, at, to);
    }

    private static boolean isDate(byte[] text, int at) {
        int century = twoDigits(text, at);
        int year = twoDigits(text, at + 2);
        int month = twoDigits(text, at + 5);
        int day = twoDigits(text, at + 8);
        return century < 100
                && year < 100
                && text[at + 4] == '-'
                && text[at + 7] == '-'
                && month >= 1
                && month <= 12
                && day >= 1
                && day <= DAYS[month - 1] + (month == 2 && (year == 0 ? century : year) % 4 == 0 ? 1 : 0);
    }

    private static boolean isOffset(byte[] text, int at, int to) {
        return to - at == 1
                ? text[at] == 'Z' || text[at] == 'z'
                : to - at == OFFSET_BYTES && (text[at] == '+' || text[at] == '-') && isHourAndMinute(text, at + 1);
    }

    private static boolean isHourAndMinute(byte[] text, int at) {
        return twoDigits(text, at) < 24 && text[at + 2] == ':' && twoDigits(text, at + 3) < 60;
    }

    /** 100 if they are not digits. */
    private static int twoDigits(byte[] text, int at) {
        int tens = text[at] - '0';
        int ones = text[at + 1] - '0';
        return tens >= 0 && tens <= 9 && ones >= 0 && ones <= 9 ? 10 * tens + ones : 100;
    }
}
