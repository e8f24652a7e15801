/** The serving copies: how they follow their tables, and how lookups reach them. */
@NullMarked
package almanac.engine.serve;

import org.jspecify.annotations.NullMarked;
