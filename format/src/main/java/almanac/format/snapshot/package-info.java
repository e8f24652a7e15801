/** What a pointer names: a table's file, edits and history at one version. */
@NullMarked
package almanac.format.snapshot;

import org.jspecify.annotations.NullMarked;
