/** Seeded faults on the processes and folders of a cluster on this machine. */
@NullMarked
package almanac.checker.nemesis;

import org.jspecify.annotations.NullMarked;
