/** Unzips one long zstd frame on many cores. */
@NullMarked
package almanac.readers.zstd;

import org.jspecify.annotations.NullMarked;
