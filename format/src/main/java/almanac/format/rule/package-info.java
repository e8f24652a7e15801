/** The rule by which an upload meets the edits of its table. */
@NullMarked
package almanac.format.rule;

import org.jspecify.annotations.NullMarked;
