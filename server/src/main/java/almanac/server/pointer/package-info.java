/**
 * The pointer service: a compare-and-swap map replicated by Apache Ratis ({@link almanac.server.pointer.PointerService})
 * and its client ({@link almanac.server.pointer.RemotePointerStore}). {@code Member} and {@code Census} say how a node
 * that cannot trust its own disk gets back into the group.
 */
@NullMarked
package almanac.server.pointer;

import org.jspecify.annotations.NullMarked;
