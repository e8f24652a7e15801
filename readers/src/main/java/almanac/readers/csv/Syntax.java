package almanac.readers.csv;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.port.CsvLayout;

/**
 * How a file's cells are written.
 *
 * @param comment what comment lines start with, or empty if there are none
 */
record Syntax(String comment, boolean backslashes, boolean quotes, boolean trim) {
    static final Syntax RFC_4180 = new Syntax("", false, true, false);

    static Syntax of(CsvLayout layout) {
        String comment = layout.comment();
        if (comment != null && !comment.matches("[!#-~]{1,8}")) {
            throw ErrorCode.INVALID_REQUEST.because("A comment can't start with " + Problem.quote(comment)
                    + ". Give 1 to 8 ASCII characters, without spaces or quotes. In a URL, write # as %23.");
        }
        return new Syntax(
                comment == null ? "" : comment,
                Boolean.TRUE.equals(layout.backslashes()),
                !Boolean.FALSE.equals(layout.quotes()),
                Boolean.TRUE.equals(layout.trim()));
    }
}
