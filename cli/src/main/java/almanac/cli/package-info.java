/** The {@code almanac} command. */
@NullMarked
package almanac.cli;

import org.jspecify.annotations.NullMarked;
