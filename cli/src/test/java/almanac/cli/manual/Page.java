package almanac.cli.manual;

import java.util.Arrays;
import java.util.stream.Collectors;

/** A page of Markdown. Each item has a line to itself and no padding, so that two people's changes merge. */
final class Page {
    private final StringBuilder text = new StringBuilder();

    Page(String title, String source) {
        text.append("<!-- Written by bin/reference from %s. Don't edit this file. -->\n".formatted(source));
        block("# " + title);
    }

    void block(String block) {
        if (!block.isBlank()) {
            text.append('\n').append(block.stripTrailing()).append('\n');
        }
    }

    void table(String... headings) {
        text.append('\n');
        row(headings);
        text.append("|---".repeat(headings.length)).append("|\n");
    }

    void row(String... cells) {
        text.append(Arrays.stream(cells)
                .map(cell -> cell.replace("|", "\\|").replace('\n', ' ').strip())
                .collect(Collectors.joining(" | ", "| ", " |\n")));
    }

    static String code(String text) {
        return "`" + text + "`";
    }

    String text() {
        return text.toString();
    }
}
