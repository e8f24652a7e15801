/** Decides which nodes hold each table, and follows changes to the list of stores. */
@NullMarked
package almanac.engine.place;

import org.jspecify.annotations.NullMarked;
