/** Changes who is in the cluster, who votes and who stores, one safe step at a time. See journal/members.md. */
@NullMarked
package almanac.engine.members;

import org.jspecify.annotations.NullMarked;
