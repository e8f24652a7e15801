/** Keeps tenants out of each other's way: their limits, and their shares of what all use. */
@NullMarked
package almanac.engine.quota;

import org.jspecify.annotations.NullMarked;
