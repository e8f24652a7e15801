/** A replace under live edits and lookups, on a cluster of its own. */
@NullMarked
package almanac.cli.demo;

import org.jspecify.annotations.NullMarked;
