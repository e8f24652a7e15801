package almanac.readers.options;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.RowParser.Dialect;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the options of an upload that say how its CSV is laid out. */
public final class CsvOptions {
    private CsvOptions() {}

    /** How the cluster would read a file under these options, for a client that cuts it into parts. */
    public static Dialect dialect(Map<String, String> options, Encoding.Compression compression) {
        CsvLayout layout = layout(Fields.ofObject(options, "The options", List.copyOf(options.keySet())));
        return new Dialect(
                new Encoding(compression, options.get("charset")),
                options.get("delimiter"),
                requireNonNullElse(layout, CsvLayout.UNSTATED),
                false,
                options.containsKey("delete_column"));
    }

    /** Null if none of these options is given, which leaves such a request's fingerprint free of them. */
    public static @Nullable CsvLayout layout(Fields given) {
        CsvLayout layout = new CsvLayout(
                given.text("columns"),
                given.number("skip_lines"),
                given.text("comment"),
                choice(given, "escape", "backslash", "none"),
                choice(given, "quote", "double", "none"),
                given.flag("trim"),
                choice(given, "report_lines", "skip", "keep"),
                choice(given, "trailing_comments", "skip", "keep"),
                given.text("range_end"),
                given.text("range_prefix"));
        String comment = layout.comment();
        if (comment != null && !comment.matches("[!#-~]{1,8}")) {
            throw ErrorCode.INVALID_REQUEST.because("A comment can't start with " + Problem.quote(comment)
                    + ". Give 1 to 8 ASCII characters, without spaces or quotes. In a URL, write # as %23.");
        }
        if (comment == null && layout.skipTrailingComments() != null) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "trailing_comments= needs the comments' mark. Give that with comment=.");
        }
        if (layout.rangeEnd() != null && layout.rangePrefix() != null) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A range has its last address or its length. Leave out range_end= or range_prefix=.");
        }
        return layout.equals(CsvLayout.UNSTATED) ? null : layout;
    }

    private static @Nullable Boolean choice(Fields given, String name, String yes, String no) {
        String chosen = given.oneOf(name, yes, no);
        return chosen == null ? null : chosen.equals(yes);
    }
}
