/** What keeps a cluster fast and its disks level: compaction and cleaning. */
@NullMarked
package almanac.engine.upkeep;

import org.jspecify.annotations.NullMarked;
