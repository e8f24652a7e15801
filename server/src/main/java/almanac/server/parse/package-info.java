/** Parses uploads on many cores, within a bound on the text in memory. */
@NullMarked
package almanac.server.parse;

import org.jspecify.annotations.NullMarked;
