/** A table's only writer. {@link almanac.engine.commit.TableWriter} tells what happens to an edit. */
@NullMarked
package almanac.engine.commit;

import org.jspecify.annotations.NullMarked;
