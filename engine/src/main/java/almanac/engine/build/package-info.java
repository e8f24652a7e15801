/** How a builder makes files: whole ones, differences, merges and compacted runs. */
@NullMarked
package almanac.engine.build;

import org.jspecify.annotations.NullMarked;
