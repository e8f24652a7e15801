/** Decides which nodes hold each table. */
@NullMarked
package almanac.engine.place;

import org.jspecify.annotations.NullMarked;
