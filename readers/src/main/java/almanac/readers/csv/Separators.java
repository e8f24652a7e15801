package almanac.readers.csv;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The characters that may separate cells. */
final class Separators {
    /** Those that are recognised without being named. */
    static final String USUAL = ",;\t|";

    private Separators() {}

    /** The separators to expect, given the {@code delimiter} option. */
    static String allowedBy(@Nullable String option) {
        if (option == null) {
            return USUAL;
        }
        String separator = switch (option.toLowerCase(Locale.ROOT)) {
            case "comma" -> ",";
            case "semicolon" -> ";";
            case "tab", "\\t" -> "\t";
            case "bar", "pipe" -> "|";
            default -> option;
        };
        if (separator.length() != 1 || !isPossible(separator.charAt(0))) {
            throw ErrorCode.INVALID_REQUEST.because("delimiter=" + Problem.quote(option)
                    + " can't separate cells. Use comma, semicolon, tab, bar, or one ASCII character that is not a"
                    + " letter, a digit, a quote or a line break.");
        }
        return separator;
    }

    private static boolean isPossible(int character) {
        return character > 0
                && character < 0x80
                && !Character.isLetterOrDigit(character)
                && "\"\r\n".indexOf(character) < 0;
    }

    static String name(int separator) {
        return switch (separator) {
            case ',' -> "comma";
            case ';' -> "semicolon";
            case '\t' -> "tab";
            case '|' -> "bar";
            default -> "'" + (char) separator + "'";
        };
    }
}
