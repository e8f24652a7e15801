/** Reads the row files of release 0.2.0, which nothing writes any more. */
@NullMarked
package almanac.format.legacy;

import org.jspecify.annotations.NullMarked;
