/** Reads and writes the format's files in the object store. Everything here is for tasks only. */
@NullMarked
package almanac.engine.storage;

import org.jspecify.annotations.NullMarked;
