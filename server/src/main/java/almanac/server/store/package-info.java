/**
 * The replicated object store. {@link almanac.server.store.StoreService} keeps one node's objects and repairs them from
 * its peers; {@link almanac.server.store.ReplicatedObjectStore} is the client, which makes majorities out of the nodes.
 */
@NullMarked
package almanac.server.store;

import org.jspecify.annotations.NullMarked;
