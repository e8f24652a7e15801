/** What clients sent and got back, and the faults that were made meanwhile: one line of JSON each. */
@NullMarked
package almanac.checker.record;

import org.jspecify.annotations.NullMarked;
