/** Rewrites a table's edits: onto an uploaded file, or into fewer runs. */
@NullMarked
package almanac.engine.rewrite;

import org.jspecify.annotations.NullMarked;
