/** Local files and threads: durable writes, sealed objects and the kernel's page cache. */
@NullMarked
package almanac.server.disk;

import org.jspecify.annotations.NullMarked;
