/** Inflates gzip on many cores, also within one member. {@link almanac.readers.gzip.GzipStream} says how. */
@NullMarked
package almanac.readers.gzip;

import org.jspecify.annotations.NullMarked;
