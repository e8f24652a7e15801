/** Work that writes a table's file anew without an upload: folds and purges. */
@NullMarked
package almanac.engine.maintain;

import org.jspecify.annotations.NullMarked;
