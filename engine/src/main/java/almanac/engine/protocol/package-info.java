/** What committers and builders ask of each other, and the records and outcomes that both read. */
@NullMarked
package almanac.engine.protocol;

import org.jspecify.annotations.NullMarked;
