/** Reads tables and their past from the store. Everything here is for tasks only. */
@NullMarked
package almanac.engine.history;

import org.jspecify.annotations.NullMarked;
