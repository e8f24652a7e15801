package almanac.readers.csv;

import almanac.engine.port.CsvLayout;
import org.jspecify.annotations.Nullable;

/**
 * How a file's cells are written.
 *
 * @param comment what comment lines start with, or empty if there are none
 * @param skipsTrailing whether that mark starts a comment after a space too, if the client has said
 */
record Syntax(String comment, @Nullable Boolean skipsTrailing, boolean backslashes, boolean quotes, boolean trim) {
    static final Syntax RFC_4180 = new Syntax("", null, false, true, false);

    boolean doubtsTrailing() {
        return !comment.isEmpty() && skipsTrailing == null;
    }

    static Syntax of(CsvLayout layout) {
        String comment = layout.comment();
        return new Syntax(
                comment == null ? "" : comment,
                layout.skipTrailingComments(),
                Boolean.TRUE.equals(layout.backslashes()),
                !Boolean.FALSE.equals(layout.quotes()),
                Boolean.TRUE.equals(layout.trim()));
    }
}
