/** Tenants, the tokens that say who may do what, and their limits and quotas. */
@NullMarked
package almanac.engine.tenant;

import org.jspecify.annotations.NullMarked;
