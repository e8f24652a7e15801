package almanac.readers.csv;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A cell near the top of a file, where its looks help to tell a header from a title or from data. */
record Cell(String text, boolean quoted) {
    /** Kinds of value that hardly ever name a column. */
    enum Kind {
        ADDRESS(
                "an address or a range",
                "(\\d{1,3}(\\.\\d{1,3}){3}([/:]\\d{1,5}|-[\\d.]+)?|(?=.*::|(.*:){5})[\\p{XDigit}:.]{2,45}(/\\d{1,3})?)"),
        DATE("a date", "(\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4})([ T][\\d:.+Z-]+)?"),
        HASH("a hash or an id", "\\p{XDigit}{32,128}|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"),
        NUMBER("a number", "[-+]?\\d+(\\.\\d+)?"),
        EMAIL("an email address", "[\\w.+-]+@[\\w-]+\\.[\\w.-]+"),
        URL("a URL", "(?i)(https?|ftp)://[^\\s,;|\"]+"),
        /** Only by common endings, since {@code user.name} and {@code host.id} name columns. */
        DOMAIN(
                "a domain",
                "(?i)[a-z0-9*][a-z0-9.-]*\\.(com|net|org|edu|gov|biz|xyz|example|co|uk|de|fr|nl|ru|cn|jp|br|eu|io)");

        final String description;
        private final Pattern pattern;

        Kind(String description, String pattern) {
            this.description = description;
            this.pattern = Pattern.compile(pattern);
        }
    }

    private static final int LONGEST_JUDGED = 300;
    private static final Pattern DOTTED = Pattern.compile("[\\w*-]+\\.[\\w.-]+");
    private static final Pattern ANY_DOMAIN = Pattern.compile("[a-z0-9*][a-z0-9.-]*\\.[a-z]{2,}");
    /** What hosts files, resolvers, proxies and ad blockers put around an entry ends a word. */
    private static final Pattern WORD = Pattern.compile("[^\\s=/\"^#;|$]+");

    @Nullable
    Kind kind() {
        for (Kind kind : Kind.values()) {
            if (text.length() <= LONGEST_JUDGED && kind.pattern.matcher(value()).matches()) {
                return kind;
            }
        }
        return null;
    }

    /** The first of them, if it is long. */
    List<Cell> words() {
        return WORD.matcher(text)
                .region(0, Math.min(text.length(), LONGEST_JUDGED))
                .results()
                .map(word -> new Cell(word.group(), false))
                .toList();
    }

    /** Whatever its ending. */
    boolean mayBeDomain() {
        return ANY_DOMAIN.matcher(value()).matches();
    }

    private String value() {
        return quoted ? text : text.strip();
    }

    /** Whether it could stand in a column of such values. */
    boolean fits(Kind kind) {
        return kind == kind() || (kind == Kind.DOMAIN && DOTTED.matcher(value()).matches());
    }

    /** Whether it could name a column, rather than being a value or a piece of a sentence. */
    boolean looksLikeName() {
        return !text.isBlank() && kind() == null && !paddedBefore() && text.contains("(") == text.contains(")");
    }

    boolean paddedBefore() {
        return !quoted && (text.startsWith(" ") || text.startsWith("\t"));
    }

    boolean paddedAfter() {
        return !quoted && (text.endsWith(" ") || text.endsWith("\t"));
    }

    boolean padded() {
        return paddedBefore() || paddedAfter();
    }
}
