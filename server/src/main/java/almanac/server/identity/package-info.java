/**
 * Ties data to one cluster and one line of its history. Every node, and the store, keeps the latest {@link
 * almanac.server.identity.Point} that it has seen. A pointer group starts only from a map that leads on from all of them
 * ({@link almanac.server.identity.Inquest}), and a node follows a map only once the store has taken its mark ({@link
 * almanac.server.identity.VettedMap}).
 */
@NullMarked
package almanac.server.identity;

import org.jspecify.annotations.NullMarked;
