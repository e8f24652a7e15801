/** One node's process: the engine, wired to real threads, sockets and disks. */
@NullMarked
package almanac.server.node;

import org.jspecify.annotations.NullMarked;
