/** Reads and writes the files that users send and fetch: CSV, JSON Lines and Parquet. */
@NullMarked
package almanac.readers;

import org.jspecify.annotations.NullMarked;
