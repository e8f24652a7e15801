/** An {@link almanac.client.Enricher} as an operator of a Flink job. */
@NullMarked
package almanac.flink;

import org.jspecify.annotations.NullMarked;
