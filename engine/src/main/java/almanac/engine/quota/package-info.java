/** The limits that an operator sets for tenants, and their quotas. */
@NullMarked
package almanac.engine.quota;

import org.jspecify.annotations.NullMarked;
