/** Deletes the objects and records that nothing can name any more. */
@NullMarked
package almanac.engine.clean;

import org.jspecify.annotations.NullMarked;
