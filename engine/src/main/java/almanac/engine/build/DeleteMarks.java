package almanac.engine.build;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.format.cells.Key;
import java.util.Locale;
import java.util.Set;

/** Reads a merge's delete column. It never guesses: a deletion that was taken for a row would blank that row's cells. */
public final class DeleteMarks {
    private static final Set<String> YES = Set.of("true", "t", "yes", "y", "on", "1", "1.0");
    private static final Set<String> NO =
            Set.of("false", "f", "no", "n", "off", "0", "0.0", "", "null", "\\n", "na", "nan");

    private DeleteMarks() {}

    public static boolean saysYes(String mark) {
        return YES.contains(wordOf(mark));
    }

    /** Throws the upload's refusal unless the mark says yes or no. */
    static boolean deletes(String mark, String column, Key key) {
        String word = wordOf(mark);
        if (!YES.contains(word) && !NO.contains(word)) {
            throw ErrorCode.INVALID_FILE
                    .because(
                            "The row " + Problem.quote(key.text()) + " has " + Problem.quote(mark)
                                    + " in the delete column " + Problem.quote(column)
                                    + ". To remove a row, write true, t, yes, y or 1 there. To put it in, write false, f, no, n, 0 or nothing.")
                    .with("key", key.text());
        }
        return YES.contains(word);
    }

    private static String wordOf(String mark) {
        return mark.strip().toLowerCase(Locale.ROOT);
    }
}
