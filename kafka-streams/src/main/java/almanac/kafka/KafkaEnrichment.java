package almanac.kafka;

import almanac.client.Enriched;
import almanac.client.Enricher;
import java.util.function.Function;
import org.apache.kafka.streams.processor.api.ContextualFixedKeyProcessor;
import org.apache.kafka.streams.processor.api.FixedKeyProcessorSupplier;
import org.apache.kafka.streams.processor.api.FixedKeyRecord;

/**
 * Enriches a stream's values: {@code events.processValues(KafkaEnrichment.ofValues(enricher, Event::withRows))}.
 *
 * <p>Records keep their keys, times, headers and order, and those without a value pass as they are. None is held back, so it needs no
 * store and keeps either processing guarantee. The price is that a table which isn't local costs a round trip for each record.
 */
public final class KafkaEnrichment {
    private KafkaEnrichment() {}

    /** @param join makes the new value. What it throws goes to the topology's handler of processing exceptions */
    public static <K, V, R> FixedKeyProcessorSupplier<K, V, R> ofValues(
            Enricher<V> enricher, Function<Enriched<V>, R> join) {
        return () -> new Step<>(event -> join.apply(enricher.enrich(event.value())));
    }

    /** For a plan that also reads a record's key or headers, as when those name the tenant. */
    public static <K, V, R> FixedKeyProcessorSupplier<K, V, R> ofRecords(
            Enricher<FixedKeyRecord<K, V>> enricher, Function<Enriched<FixedKeyRecord<K, V>>, R> join) {
        return () -> new Step<>(event -> join.apply(enricher.enrich(event)));
    }

    private static final class Step<K, V, R> extends ContextualFixedKeyProcessor<K, V, R> {
        private final Function<FixedKeyRecord<K, V>, R> newValue;

        Step(Function<FixedKeyRecord<K, V>, R> newValue) {
            this.newValue = newValue;
        }

        @Override
        public void process(FixedKeyRecord<K, V> event) {
            context().forward(event.withValue(event.value() == null ? null : newValue.apply(event)));
        }
    }
}
