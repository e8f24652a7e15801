package almanac.readers.csv;

import almanac.engine.port.SkippedLines;
import almanac.format.cells.Names;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the top of a file says about its rows.
 *
 * @param width the header's cells, counting the empty ones that a spreadsheet leaves after the last name
 * @param line the line that holds the names, or 0 if the client gave them
 * @param firstRowLine the line after them
 * @param padding null if the client has said what spaces around cells are
 * @param doubt why its line may be a title or a row instead
 * @param part which of an upload's parts it tops
 * @param above the lines above it that are left out
 * @param cut null unless the part was cut from a longer file
 */
public record Header(
        List<String> names,
        int width,
        byte separator,
        int line,
        int firstRowLine,
        Syntax syntax,
        ReportLines reportLines,
        @Nullable Padding padding,
        @Nullable CsvFault doubt,
        int part,
        SkippedLines above,
        @Nullable CutNote cut) {

    /** Its names. A file that is in doubt is refused, unless they name all of its table's columns, which are asked for only then. */
    public List<String> namesFor(Supplier<List<String>> tableColumns) {
        if (doubt != null) {
            List<String> columns = tableColumns.get();
            if (columns.isEmpty()
                    || columns.stream().mapToInt(Names.of(names)::find).anyMatch(at -> at < 0)) {
                throw doubt.locate(part, 1);
            }
        }
        return names;
    }

    /** The top of a file that holds some of these rows, as {@link RecordCutter} gives them. */
    public String topOfPart(SkippedLines leftOut) {
        return reportLines.top(separator, firstRowLine, leftOut);
    }

    /**
     * All that was left out of its file.
     *
     * @param amongRows counted from 0 at {@link #firstRowLine}
     * @param rowLines how many lines there are from there on
     */
    public SkippedLines.OfPart skipped(SkippedLines comments, SkippedLines amongRows, long rowLines) {
        return cut != null
                ? new SkippedLines.OfPart(cut.leftOut(), amongRows.after(cut.firstRowLine()), rowLines)
                : new SkippedLines.OfPart(
                        above.plus(comments).plus(amongRows.after(firstRowLine)), SkippedLines.NONE, 0);
    }

    /** The number by which the user knows its file. */
    int file() {
        return cut != null ? 1 : part;
    }
}
