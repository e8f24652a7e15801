package almanac.readers.csv;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The text at the top of a file, from the start of some line on. {@code endsFile} says that no more follows. */
record Top(Slice text, int line, boolean endsFile) {
    /** How many rows are looked at to judge how a file is laid out. */
    static final int SAMPLE_ROWS = 32;

    /** The text from a later line on, which is empty if that line hasn't come. */
    Top from(long laterLine) {
        byte[] bytes = text.array();
        int at = text.from();
        int reached = line;
        while (reached < laterLine && at < text.to()) {
            byte next = bytes[at++];
            if (next == '\n' || (next == '\r' && (at == text.to() || bytes[at] != '\n'))) {
                reached++;
            }
        }
        return new Top(new Slice(bytes, at, text.to()), reached, endsFile);
    }

    /** The first rows that aren't blank, as RFC 4180. Null if more text is needed and {@code mayWait}. */
    @Nullable
    List<TopRow> sample(Syntax syntax, String separators, boolean mayWait) {
        return sample(syntax, separators, mayWait, SAMPLE_ROWS);
    }

    @Nullable
    List<TopRow> sample(Syntax syntax, String separators, boolean mayWait, int mostRows) {
        Slice rest = new Rewriter(syntax, separators, null).rewrite(text, endsFile);
        List<TopRow> rows = new ArrayList<>();
        int next = line;
        while (rows.size() < mostRows) {
            TopRow row = TopRow.read(rest, next, separators, endsFile);
            if (row == null) {
                return mayWait ? null : rows;
            }
            rest = rest.after(row.text().length());
            next = row.nextLine();
            if (row.filled() > 0) {
                rows.add(row);
            }
        }
        return rows;
    }
}
