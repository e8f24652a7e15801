package almanac.readers.csv;

import almanac.format.cells.Schema;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the top of a file says about its rows.
 *
 * @param width the header's cells, counting the empty ones that a spreadsheet leaves after the last name
 * @param line the line that holds the names, or 0 if the client gave them
 * @param firstRowLine the line after them
 * @param unfitKeys by column, why it can't be the key
 * @param doubt why its single name may be a title instead
 */
public record Header(
        List<String> names,
        int width,
        byte separator,
        int line,
        int firstRowLine,
        Syntax syntax,
        ReportLines reportLines,
        Map<Integer, CsvFault> unfitKeys,
        @Nullable CsvFault doubt) {

    /** Its names. A file that is in doubt is refused, unless its table has just that column, which is asked only then. */
    public List<String> namesFor(Supplier<List<String>> tableColumns, int part) {
        if (doubt != null) {
            List<String> columns = tableColumns.get();
            if (columns.size() != 1 || Schema.indexOf(columns, names.getFirst()) < 0) {
                throw doubt.locate(part, 1);
            }
        }
        return names;
    }

    public void checkKey(int column, int part) {
        CsvFault fault = unfitKeys.get(column);
        if (fault != null) {
            throw fault.locate(part, 1);
        }
    }

    /** The top of a file that holds some of these rows, as {@link RecordCutter} gives them. Its header is on line 2. */
    public String topOfPart() {
        return reportLines.top(separator);
    }
}
