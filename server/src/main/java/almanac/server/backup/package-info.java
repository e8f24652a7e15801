/**
 * Copies a running cluster into a folder, and fills a new cluster from one. This code runs in the operator's process,
 * and reaches the pointer service and the store as a node would.
 */
@NullMarked
package almanac.server.backup;

import org.jspecify.annotations.NullMarked;
