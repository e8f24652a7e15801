/** Keeps tables current from buckets and URLs, through the public API alone. Start at {@link almanac.sync.Sync}. */
@NullMarked
package almanac.sync;

import org.jspecify.annotations.NullMarked;
