/** A large table's rows in checked blocks, and the index that a copy builds over them. */
@NullMarked
package almanac.format.rows;

import org.jspecify.annotations.NullMarked;
