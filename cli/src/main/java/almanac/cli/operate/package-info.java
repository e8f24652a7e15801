/** The commands that run a cluster, and manage its tenants and tokens. */
@NullMarked
package almanac.cli.operate;

import org.jspecify.annotations.NullMarked;
