/** The nodes of a cluster: which are alive, which does what, and calls between them. */
@NullMarked
package almanac.engine.cluster;

import org.jspecify.annotations.NullMarked;
