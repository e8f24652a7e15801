/**
 * A serving node's copies, and how they follow their tables. {@link almanac.engine.copy.PropagationWorkflow} tells
 * what happens to a commit.
 */
@NullMarked
package almanac.engine.copy;

import org.jspecify.annotations.NullMarked;
