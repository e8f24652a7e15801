/** What Almanac does, written against the ports in {@code almanac.engine.port}. */
@NullMarked
package almanac.engine;

import org.jspecify.annotations.NullMarked;
