/** The commands that read and edit tables. */
@NullMarked
package almanac.cli.table;

import org.jspecify.annotations.NullMarked;
