/** Tenants, and the tokens that say who may do what. */
@NullMarked
package almanac.engine.access;

import org.jspecify.annotations.NullMarked;
