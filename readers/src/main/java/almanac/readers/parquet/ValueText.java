package almanac.readers.parquet;

import org.apache.parquet.column.values.ValuesReader;

/** Reads a column's next value, and appends it as text. */
interface ValueText {
    void append(ValuesReader values, Spelling out);
}
