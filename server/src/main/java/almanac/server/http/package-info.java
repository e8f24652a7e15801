/** The public HTTP API: routes, strict reading of requests, replies, and forwarding to a table's builder. */
@NullMarked
package almanac.server.http;

import org.jspecify.annotations.NullMarked;
