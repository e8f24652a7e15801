/** All that the engine knows of the outside world. The server implements these ports with threads, sockets and disks, and the simulation with seeded fakes. Ports never block, may be called from any thread, and complete every future within a bounded time unless they say otherwise. */
@NullMarked
package almanac.engine.port;

import org.jspecify.annotations.NullMarked;
