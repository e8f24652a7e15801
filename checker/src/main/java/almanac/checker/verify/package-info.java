/** Checks a record against each promise, with a model written from the API's description alone. */
@NullMarked
package almanac.checker.verify;

import org.jspecify.annotations.NullMarked;
