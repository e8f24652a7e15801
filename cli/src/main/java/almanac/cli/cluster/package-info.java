/** Lays out clusters, and starts and stops their nodes' processes. */
@NullMarked
package almanac.cli.cluster;

import org.jspecify.annotations.NullMarked;
