/** The adapters that connect the engine to sockets, disks and Raft, and the wiring of a node. */
@NullMarked
package almanac.server;

import org.jspecify.annotations.NullMarked;
