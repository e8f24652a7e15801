package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.format.cells.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Checks the names that a header or the {@code columns} option gives. */
public final class ColumnNames {
    private static final String TOO_MANY =
            "the header is over the limit of " + Limits.COLUMNS + " columns. Remove some.";

    private ColumnNames() {}

    static List<String> of(TopRow header, List<Cell> cells, int most) {
        List<String> names =
                new ArrayList<>(cells.stream().map(cell -> cell.text().strip()).toList());
        while (names.size() > 1 && names.getLast().isEmpty()) {
            names.removeLast();
        }
        if (cells.size() > TopRow.CELLS) {
            throw header.fault(TOO_MANY);
        }
        return checked(names, most, header::fault);
    }

    /** The names have no spaces around them. */
    public static List<String> checked(List<String> names, int most, Function<String, CsvFault> fault) {
        if (names.size() > most) {
            throw fault.apply(TOO_MANY);
        }
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            String column = "column " + (seen.size() + 1) + " of the header";
            if (name.isEmpty()) {
                throw fault.apply(column + " has no name. Name it or remove it.");
            }
            if (name.getBytes(UTF_8).length > Limits.COLUMN_NAME_BYTES) {
                throw fault.apply("the name of " + column + " is over the limit of " + Limits.COLUMN_NAME_BYTES
                        + " bytes. Shorten it.");
            }
            if (!seen.add(Schema.fold(name))) {
                throw fault.apply(column + " repeats the name \"" + name + "\". Rename one of them.");
            }
        }
        return List.copyOf(names);
    }

    public static List<String> ofOption(String columns, int most) {
        Slice text = Slice.of(columns.getBytes(UTF_8));
        try {
            TopRow row = TopRow.read(text, 1, ",", true);
            if (row == null || row.text().length() < text.length()) {
                throw new CsvFault(0, "it is not one line. Give names between commas, as in columns=ip,reason.");
            }
            return of(row, row.checkedCells((byte) ','), most);
        } catch (CsvFault fault) {
            throw ErrorCode.INVALID_REQUEST.because("The option columns= can't be a header: " + fault.getMessage());
        }
    }
}
