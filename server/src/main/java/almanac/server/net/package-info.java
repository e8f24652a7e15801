/** How nodes reach and trust each other. */
@NullMarked
package almanac.server.net;

import org.jspecify.annotations.NullMarked;
