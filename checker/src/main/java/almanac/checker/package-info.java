/** A black-box check of Almanac's promises: a workload and a nemesis write a record, which is verified offline. */
@NullMarked
package almanac.checker;

import org.jspecify.annotations.NullMarked;
