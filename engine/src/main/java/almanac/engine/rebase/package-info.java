/** Rewrites a table's edits onto an uploaded file, and compares two files. */
@NullMarked
package almanac.engine.rebase;

import org.jspecify.annotations.NullMarked;
