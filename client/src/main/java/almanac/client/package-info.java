/** The Java client. It runs on Java 17 and depends on no other part of Almanac. */
@NullMarked
package almanac.client;

import org.jspecify.annotations.NullMarked;
