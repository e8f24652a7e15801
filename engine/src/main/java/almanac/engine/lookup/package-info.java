/** How a lookup reaches a copy that can answer it, on this node or another. */
@NullMarked
package almanac.engine.lookup;

import org.jspecify.annotations.NullMarked;
