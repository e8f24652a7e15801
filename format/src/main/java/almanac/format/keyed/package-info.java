/** Files whose records are in the order of their hashes, and the runs of edits that are made of them. */
@NullMarked
package almanac.format.keyed;

import org.jspecify.annotations.NullMarked;
