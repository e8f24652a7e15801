/** Parses uploads on many cores, within a bound on the text in memory. */
@NullMarked
package almanac.readers.parse;

import org.jspecify.annotations.NullMarked;
