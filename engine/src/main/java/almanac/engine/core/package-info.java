/** Names, limits, settings and errors: the words that every other package uses. */
@NullMarked
package almanac.engine.core;

import org.jspecify.annotations.NullMarked;
