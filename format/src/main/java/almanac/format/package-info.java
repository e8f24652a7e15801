/** The stored formats and the rules that merge them. Nothing here does I/O. */
@NullMarked
package almanac.format;

import org.jspecify.annotations.NullMarked;
