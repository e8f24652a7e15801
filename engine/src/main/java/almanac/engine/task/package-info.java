/** Ways for a scheduler's tasks to wait for each other. Everything here is for tasks only. */
@NullMarked
package almanac.engine.task;

import org.jspecify.annotations.NullMarked;
