/** The typed records in the pointer store, and each node's mirror of them. */
@NullMarked
package almanac.engine.catalog;

import org.jspecify.annotations.NullMarked;
