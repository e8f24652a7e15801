/** An {@link almanac.client.Enricher} as a step of a Kafka Streams topology. */
@NullMarked
package almanac.kafka;

import org.jspecify.annotations.NullMarked;
