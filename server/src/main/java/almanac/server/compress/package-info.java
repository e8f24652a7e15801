/** Keeps data files compressed in the store and on the links. Readers see only the plain bytes. */
@NullMarked
package almanac.server.compress;

import org.jspecify.annotations.NullMarked;
