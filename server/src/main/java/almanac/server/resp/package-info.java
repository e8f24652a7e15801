/** Lookups over the Redis protocol, parsed and encoded straight on the connection's buffers. */
@NullMarked
package almanac.server.resp;

import org.jspecify.annotations.NullMarked;
