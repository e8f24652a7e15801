/** A serving node's own files. */
@NullMarked
package almanac.server.copy;

import org.jspecify.annotations.NullMarked;
