/** What all commands share: finding the cluster, printing, and exit codes. */
@NullMarked
package almanac.cli.terminal;

import org.jspecify.annotations.NullMarked;
