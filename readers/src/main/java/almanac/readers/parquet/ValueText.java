package almanac.readers.parquet;

import almanac.readers.csv.RowText;
import org.apache.parquet.column.values.ValuesReader;

/** Reads a column's next value, and appends it to a row as text. */
public interface ValueText {
    void append(ValuesReader values, RowText row);
}
