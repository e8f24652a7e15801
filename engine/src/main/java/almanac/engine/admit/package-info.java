/** Decides what work a node takes on, and when. It is the one place that says 429. */
@NullMarked
package almanac.engine.admit;

import org.jspecify.annotations.NullMarked;
