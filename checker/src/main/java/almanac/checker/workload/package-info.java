/** Clients that use a cluster through all of its nodes and record every attempt. They judge nothing. */
@NullMarked
package almanac.checker.workload;

import org.jspecify.annotations.NullMarked;
