/**
 * Reads and writes CSV, on the caller's thread. {@link TextInput} turns a body into UTF-8, {@link HeaderSearch} finds
 * the header, {@link RecordCutter} cuts the rest into chunks of whole records, and {@link RowReader} checks each chunk.
 * {@link Preamble}, {@link Sample} and {@link ReportLines} hold what is known of the files that programs really write.
 */
@NullMarked
package almanac.readers.csv;

import org.jspecify.annotations.NullMarked;
