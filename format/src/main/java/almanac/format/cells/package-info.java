/** Keys, rows and columns, apart from any file. */
@NullMarked
package almanac.format.cells;

import org.jspecify.annotations.NullMarked;
