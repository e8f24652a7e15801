/** Reads a request's options strictly, so that a typo can't switch a guard off. */
@NullMarked
package almanac.readers.options;

import org.jspecify.annotations.NullMarked;
