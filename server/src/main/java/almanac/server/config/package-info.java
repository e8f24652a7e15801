/** The files that describe a cluster to its nodes. */
@NullMarked
package almanac.server.config;

import org.jspecify.annotations.NullMarked;
