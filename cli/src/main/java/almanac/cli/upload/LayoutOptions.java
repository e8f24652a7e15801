package almanac.cli.upload;

import java.util.Map;
import java.util.Stack;
import java.util.TreeMap;
import picocli.CommandLine.IParameterConsumer;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The API's options for a file that is not plain RFC 4180 with a header. A refusal names the one that it needs. */
final class LayoutOptions {
    private final Map<String, String> query = new TreeMap<>();

    @Option(
            names = "--keep-apostrophes",
            description =
                    "Apostrophes before =, +, - and @ belong to the values, and no export for a spreadsheet has added them.")
    boolean keepsApostrophes;

    @Option(
            names = "--columns",
            paramLabel = "A,B,C",
            description = "The file has no header, and these are its columns.")
    void columns(String names) {
        query.put("columns", names);
    }

    @Option(names = "--skip-lines", paramLabel = "N", description = "The number of lines above the header.")
    void skipLines(long lines) {
        query.put("skip_lines", Long.toString(lines));
    }

    @Option(
            names = "--comment",
            paramLabel = "MARK",
            parameterConsumer = AnyWord.class,
            description = "Leave out lines that start with this, such as '#'.")
    void comment(String mark) {
        query.put("comment", mark);
    }

    @Option(
            names = "--trailing-comments",
            paramLabel = "skip|keep",
            description = "Whether that mark, after a space and outside quotes, starts a comment or is text.")
    void trailingComments(String choice) {
        query.put("trailing_comments", choice);
    }

    @Option(names = "--escape", paramLabel = "backslash", description = "The file writes a quote as \\\".")
    void escape(String choice) {
        query.put("escape", choice);
    }

    @Option(names = "--quote", paramLabel = "none", description = "Quotes are plain text.")
    void quote(String choice) {
        query.put("quote", choice);
    }

    @Option(
            names = "--trim",
            description = "Spaces around cells are padding. With --trim=false, they belong to the values.")
    void trim(boolean trim) {
        query.put("trim", Boolean.toString(trim));
    }

    @Option(
            names = "--report-lines",
            paramLabel = "skip|keep",
            description = "What to do with a repeated header, dashes under it, totals and a count of rows.")
    void reportLines(String choice) {
        query.put("report_lines", choice);
    }

    @Option(
            names = "--range-end",
            paramLabel = "COLUMN",
            description =
                    "With --match cidr: the key is a range's first address, and this column has its last. With none, keys are single addresses. The table remembers the answer of a replace.")
    void rangeEnd(String column) {
        query.put("range_end", column);
    }

    @Option(
            names = "--range-prefix",
            paramLabel = "COLUMN",
            description = "With --match cidr: this column has each key's length or netmask.")
    void rangePrefix(String column) {
        query.put("range_prefix", column);
    }

    /** Those that were given, by their names in the API. */
    Map<String, String> query() {
        return query;
    }

    /** Takes SQL's {@code --} too, which would otherwise end the options. */
    static final class AnyWord implements IParameterConsumer {
        @Override
        public void consumeParameters(Stack<String> words, ArgSpec option, CommandSpec command) {
            if (words.isEmpty()) {
                throw new ParameterException(command.commandLine(), "--comment needs a mark");
            }
            option.setValue(words.pop());
        }
    }
}
